package directory

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"time"

	"gossipmap/internal/directory/table"
)

const (
	readTimeout         = 10 * time.Second
	maxRedirectCount    = 10
	maxDocumentSize     = 64 << 20
	maxUncompressedSize = 256 << 20
	// minCredentialLength keeps common words of a URL, such as "json", in error messages.
	minCredentialLength = 6
)

var httpClient = &http.Client{CheckRedirect: func(request *http.Request, earlier []*http.Request) error {
	if request.Header.Del("Referer"); len(earlier) > maxRedirectCount { // the header has the query of the previous URL
		return fmt.Errorf("more than %d redirects", maxRedirectCount)
	}
	return nil
}}

// page is a file or the answer to one request.
type page struct {
	location *url.URL
	header   http.Header
	content  []byte
	// envelope holds the fields around the entries of a JSON document.
	envelope []field
}

func parseLocation(location string) (*url.URL, error) {
	if location != "" && !strings.Contains(location, "://") {
		return &url.URL{Scheme: "file", Path: location}, nil
	}
	parsed, err := url.Parse(location)
	if err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https" || parsed.Scheme == "file" && parsed.Host == "") {
		return parsed, nil
	}
	return nil, errors.New("directory-url is invalid, expected an http or https URL, a file:/// URL or a path")
}

// removeCredentials replaces in message each part of location that can be a credential. A server
// can repeat one in its answer, and a URL without a scheme counts as a path.
func removeCredentials(message string, location *url.URL) string {
	password, _ := location.User.Password()
	query, _ := url.QueryUnescape(location.RawQuery) // an invalid query has no other form
	parts := strings.Join([]string{location.User.Username(), password, location.Path, location.RawQuery, query}, "/")
	if location.Scheme == "file" {
		_, parts, _ = strings.Cut(location.Path, "?")
	}
	for part := range strings.FieldsFuncSeq(parts, func(r rune) bool { return strings.ContainsRune("/&=;", r) }) {
		if len(part) >= minCredentialLength && strings.Trim(part, "abcdefghijklmnopqrstuvwxyz") != "" || len(part) >= 2*minCredentialLength {
			message = strings.ReplaceAll(message, part, "xxxxx")
		}
	}
	return message
}

// readPage returns nil if the server reports that the page still has etag. Errors name only the host of location.
func readPage(ctx context.Context, location *url.URL, etag string) (*page, error) {
	if location.Scheme == "file" {
		content, err := table.ReadFile(location.Path, maxDocumentSize)
		if pathError, hasPath := errors.AsType[*fs.PathError](err); hasPath { // the path can be a URL without its scheme
			err = fmt.Errorf("directory-url does not start with http:// or https://, so it names a file: %w", pathError.Err)
		}
		return &page{location: location, content: content}, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	request := (&http.Request{URL: location, Header: http.Header{}}).WithContext(ctx)
	if etag != "" {
		request.Header.Set("If-None-Match", etag)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("GET from %s: %w", location.Host, errors.Unwrap(err)) // err is a url.Error
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusNotModified && etag != "" {
		return nil, nil
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET from %s returned %d %s", location.Host, response.StatusCode, http.StatusText(response.StatusCode))
	}
	content, err := table.ReadLimited(response.Body, maxDocumentSize)
	return &page{location: response.Request.URL, header: response.Header, content: content}, err
}
