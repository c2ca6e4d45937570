package coordinator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader"
)

const (
	directoryTimeout      = 10 * time.Second
	maxDirectorySize      = 64 << 20
	maxDirectoryFieldSize = 512
)

// directoryReader downloads the directory when it has changed.
type directoryReader struct {
	url, etag string
}

// OpenDirectory returns a reader of the directory at url.
func OpenDirectory(url string) leader.DirectoryReader {
	reader := &directoryReader{url: url}
	return func(ctx context.Context) (*gossip.Directory, error) {
		listing, changed, err := reader.fetchListing(ctx)
		if !changed {
			return nil, err
		}
		return &listing, nil
	}
}

func (d *directoryReader) fetchListing(ctx context.Context) (directory gossip.Directory, changed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, d.url, nil)
	if err != nil {
		return directory, false, err
	}
	request.Header.Set("If-None-Match", d.etag)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return directory, false, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusNotModified {
		return directory, false, nil
	}
	if response.StatusCode != http.StatusOK {
		return directory, false, fmt.Errorf("GET %s returned %s", request.URL.Redacted(), response.Status)
	}
	if err := json.NewDecoder(http.MaxBytesReader(nil, response.Body, maxDirectorySize)).Decode(&directory); err != nil {
		return directory, false, fmt.Errorf("decode the directory (limit: %d bytes): %w", maxDirectorySize, err)
	}
	for index, peer := range directory.Peers {
		if peer.ID == "" || peer.Address == "" || max(len(peer.ID), len(peer.Address), len(peer.Region)) > maxDirectoryFieldSize {
			return directory, false, fmt.Errorf("directory entry %d lacks an id or an address, or has a field over %d bytes", index, maxDirectoryFieldSize)
		}
	}
	d.etag = response.Header.Get("ETag")
	return directory, true, nil
}
