// Package directory reads the list of peers from a URL or a file, in the formats of
// docs/directory.md.
package directory

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"gossipmap/gossip"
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
	// OptOutPath, if not empty, is the file that names the peers to leave out.
	OptOutPath string
	// ResolveAddress is that of protocol.Capabilities.
	ResolveAddress func(address string) (string, error)

	// etag and digest identify the document of the last directory returned, if it had one page.
	etag       string
	digest     [sha256.Size]byte
	nextReadAt time.Time
	// etagExpiresAt limits the use of etag, which does not cover the headers that can show a new second page.
	etagExpiresAt time.Time
}

// Validate checks the syntax of Location and Fields, and that OptOutPath is readable.
// An invalid line of that file fails only ReadListing, so that it keeps no coordinator from starting.
func (r *Reader) Validate() error {
	if _, err := parseLocation(r.Location); err != nil {
		return err
	}
	if r.OptOutPath != "" {
		if _, err := readFile(r.OptOutPath); err != nil {
			return fmt.Errorf("opt-out list: %w", err)
		}
	}
	_, err := newFieldMapping(r.Fields)
	return err
}

// ReadListing returns the directory, or nil if it equals the last one returned. The text of an
// error is valid UTF-8 and has no credential of Location, so that it can be stored and published.
func (r *Reader) ReadListing(ctx context.Context) (*gossip.Directory, error) {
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
	digest := sha256.Sum256(fmt.Append(nil, sha256.Sum256(first.content), listPagingHeaders(first.header), first.header.Get("Content-Range")))
	if digest == r.digest && !nextLinkPattern.MatchString(first.header.Get("Link")) {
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
	isVisited, size, emptyCount := map[string]bool{}, 0, 0
	var firstPageError error
	for {
		if isVisited[current.location.String()], size = true, size+len(current.content); size > maxDocumentSize {
			return len(isVisited), newSizeError(maxDocumentSize)
		}
		previousCount := b.entryCount
		envelope, err := b.addDocument(current.content)
		if err != nil {
			return len(isVisited), err
		}
		if emptyCount++; b.entryCount > previousCount {
			emptyCount = 0
		}
		next, err := findNextPage(current.location, current.header, envelope)
		if err != nil {
			return len(isVisited), err
		}
		if len(isVisited) == 1 {
			firstPageError = checkFirstPage(current, next, envelope, b.getEntriesPath(), b.entryCount)
		}
		if next == nil || emptyCount == maxEmptyPageCount || emptyCount > 0 && isVisited[next.String()] {
			return len(isVisited), checkLastPage(current, envelope, b.getEntriesPath(), len(isVisited), b.entryCount, firstPageError)
		}
		if isVisited[next.String()] {
			return len(isVisited), fmt.Errorf("page %d links to an earlier page", len(isVisited))
		}
		if current, err = readPage(ctx, next, ""); err != nil {
			return 1 + len(isVisited), fmt.Errorf("page %d: %w", 1+len(isVisited), err)
		}
	}
}
