// Package directory reads the list of peers from a URL or a file, in the formats of
// docs/directory.md.
package directory

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"gossipmap/gossip"
	"gossipmap/internal/directory/table"
	"gossipmap/protocol"
)

// pagedReadInterval is the least time between two readings of a directory with several pages.
const pagedReadInterval = 30 * time.Second

// maxEmptyPageCount consecutive empty pages end a directory, because some servers give every page a successor.
const maxEmptyPageCount = 16

// Reader reads one directory repeatedly. It is not safe for concurrent use.
type Reader struct {
	// Location is an http, https or file URL, or a path.
	Location string
	// EntriesPath, if not empty, is the field of a JSON document that has the entries.
	EntriesPath string
	// Fields maps id, address, port, region and the names of attributes to their paths in an entry.
	Fields map[string]string
	// IsComplete is the operator's statement that the document, with the pages that it links to, is the whole directory.
	IsComplete   bool
	Capabilities protocol.Capabilities

	// optOutEntries are those of the last reading.
	optOutEntries []string
	// etag and digest identify the document of the last directory returned, if it had one page.
	etag       string
	digest     [sha256.Size]byte
	nextReadAt time.Time
	// etagExpiresAt limits the use of etag, which does not cover the headers that can show a new second page.
	etagExpiresAt time.Time
}

// Validate checks the syntax of Location and Fields.
func (r *Reader) Validate() error {
	if _, err := parseLocation(r.Location); err != nil {
		return err
	}
	_, err := newFieldMapping(r.Fields)
	return err
}

// ReadListing returns the directory without the peers that optOutEntries match, or nil if both are as in the last result.
// The text of an error is valid UTF-8 and has no credential of Location, so that it can be stored and published.
func (r *Reader) ReadListing(ctx context.Context, optOutEntries []string) (*gossip.Directory, error) {
	if !slices.Equal(optOutEntries, r.optOutEntries) {
		r.optOutEntries, r.etag, r.digest, r.nextReadAt = optOutEntries, "", [sha256.Size]byte{}, time.Time{}
	}
	location, err := parseLocation(r.Location)
	if err != nil || time.Now().Before(r.nextReadAt) {
		return nil, err
	}
	listing, err := r.readChangedListing(ctx, location)
	if err != nil {
		return nil, errors.New(strings.ToValidUTF8(removeCredentials(err.Error(), location), string(utf8.RuneError)))
	}
	return listing, nil
}

func (r *Reader) readChangedListing(ctx context.Context, location *url.URL) (*gossip.Directory, error) {
	etag := r.etag
	if !time.Now().Before(r.etagExpiresAt) {
		etag = ""
	}
	first, err := readPage(ctx, location, etag)
	if err != nil || first == nil {
		return nil, err
	}
	r.etagExpiresAt = time.Now().Add(pagedReadInterval)
	digest := sha256.Sum256(fmt.Append(nil, sha256.Sum256(first.content), first.listPagingHeaders()))
	if digest == r.digest {
		return nil, nil
	}
	builder, err := r.newListingBuilder()
	if err != nil {
		return nil, err
	}
	pageCount, err := builder.addPages(ctx, first)
	if r.etag, r.digest = "", [sha256.Size]byte{}; pageCount > 1 {
		r.nextReadAt = time.Now().Add(pagedReadInterval)
	}
	if err != nil {
		return nil, err
	}
	listing, err := builder.buildListing()
	if err == nil && pageCount == 1 {
		r.etag, r.digest = first.header.Get("ETag"), digest
	}
	return listing, err
}

// addPages adds current and the pages after it.
func (b *listingBuilder) addPages(ctx context.Context, current *page) (pageCount int, err error) {
	var pages []*page
	isVisited, size, emptyCount := map[string]bool{}, 0, 0
	for {
		pages, isVisited[current.location.String()], size = append(pages, current), true, size+len(current.content)
		if err := table.CheckSize(size, maxDocumentSize); err != nil {
			return len(pages), err
		}
		previousCount := b.entryCount
		if current.envelope, err = b.addDocument(current.content); err != nil {
			return len(pages), err
		}
		if emptyCount++; b.entryCount > previousCount {
			emptyCount = 0
		}
		next, err := current.findNextPage(b.getEntriesPath())
		if err != nil {
			return len(pages), err
		}
		if next == nil || emptyCount == maxEmptyPageCount || emptyCount > 0 && isVisited[next.String()] {
			break
		}
		if isVisited[next.String()] {
			return len(pages), fmt.Errorf("page %d links to an earlier page", len(pages))
		}
		if current, err = readPage(ctx, next, ""); err != nil {
			return 1 + len(pages), fmt.Errorf("page %d: %w", 1+len(pages), err)
		}
	}
	if b.IsComplete {
		return len(pages), nil
	}
	return len(pages), checkComplete(pages, b.getEntriesPath(), b.entryCount)
}
