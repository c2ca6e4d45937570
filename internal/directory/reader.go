// Package directory reads the list of peers from a URL or a file, in the formats of
// docs/directory.md.
package directory

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"gossipmap/gossip"
)

const (
	readTimeout     = 10 * time.Second
	maxDocumentSize = 64 << 20
)

var errTooLarge = fmt.Errorf("the size exceeds the limit of %d bytes", maxDocumentSize)

// Reader reads one directory repeatedly. It is not safe for concurrent use.
type Reader struct {
	// Location is an http, https or file URL, or a path.
	Location string
	// OptOutPath, if not empty, is the file that names the peers to leave out.
	OptOutPath string

	// etag and digest identify the document of the last directory returned.
	etag   string
	digest [sha256.Size]byte
}

// Validate checks the syntax of Location and the content of the opt-out list.
func (r *Reader) Validate() error {
	if _, err := parseLocation(r.Location); err != nil {
		return fmt.Errorf("directory-url is %q, %w", r.Location, err)
	}
	if _, err := readOptOutList(r.OptOutPath); err != nil {
		return fmt.Errorf("opt-out-file: %w", err)
	}
	return nil
}

func parseLocation(location string) (*url.URL, error) {
	if location != "" && !strings.Contains(location, "://") {
		return &url.URL{Scheme: "file", Path: location}, nil
	}
	parsed, err := url.Parse(location)
	if err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https" || parsed.Scheme == "file" && parsed.Host == "") {
		return parsed, nil
	}
	return nil, errors.New("expected an http or https URL, a file:/// URL or a path")
}

// ReadListing returns the directory, or nil if it equals the last one returned.
// The text of an error is valid UTF-8, so that it can be stored.
func (r *Reader) ReadListing(ctx context.Context) (*gossip.Directory, error) {
	listing, err := r.readChangedListing(ctx)
	if err != nil {
		return nil, errors.New(strings.ToValidUTF8(err.Error(), string(utf8.RuneError)))
	}
	return listing, nil
}

func (r *Reader) readChangedListing(ctx context.Context) (*gossip.Directory, error) {
	document, etag, err := r.readDocument(ctx)
	if err != nil || document == nil {
		return nil, err
	}
	digest := sha256.Sum256(document)
	if digest == r.digest {
		return nil, nil
	}
	optOut, err := readOptOutList(r.OptOutPath)
	if err != nil {
		return nil, fmt.Errorf("opt-out list: %w", err)
	}
	listing, err := parseListing(document, optOut)
	if err == nil {
		r.etag, r.digest = etag, digest
	}
	return &listing, err
}

// readDocument returns a nil document if the server reports that it has not changed.
func (r *Reader) readDocument(ctx context.Context) (document []byte, etag string, err error) {
	location, err := parseLocation(r.Location)
	if err != nil {
		return nil, "", err
	}
	if location.Scheme == "file" {
		document, err = readFile(location.Path)
		return document, "", err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.Location, nil)
	if err != nil {
		return nil, "", err
	}
	if r.etag != "" {
		request.Header.Set("If-None-Match", r.etag)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusNotModified && r.etag != "" {
		return nil, "", nil
	}
	if response.StatusCode != http.StatusOK {
		return nil, "", fmt.Errorf("GET %s returned %.100s", location.Redacted(), response.Status)
	}
	document, err = readLimited(response.Body, response.ContentLength)
	return document, response.Header.Get("ETag"), err
}

func readFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() { // opening a pipe would block
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return readLimited(file, info.Size())
}

func readLimited(source io.Reader, declaredSize int64) ([]byte, error) {
	if declaredSize > maxDocumentSize {
		return nil, errTooLarge
	}
	document, err := io.ReadAll(io.LimitReader(source, maxDocumentSize+1))
	if len(document) > maxDocumentSize {
		return nil, errTooLarge
	}
	return document, err
}

// normalizeText removes a byte order mark, converts UTF-16 and makes every line end a line feed.
func normalizeText(document []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), document)
	if err != nil {
		return nil, err
	}
	return bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n")), nil
}
