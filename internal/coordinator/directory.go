package coordinator

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"gossipmap/gossip"
)

const (
	directoryTimeout      = 10 * time.Second
	maxDirectorySize      = 64 << 20
	maxDirectoryFieldSize = 512
	// maxPeerCount bounds the pair matrix to about 2 GB.
	maxPeerCount = 125_000
)

// directoryReader downloads the directory when it has changed.
type directoryReader struct {
	url, etag string
}

// pollChanges sends each changed directory to output until ctx ends.
func (d *directoryReader) pollChanges(ctx context.Context, output chan<- gossip.Directory, logger *slog.Logger) {
	for sleep(ctx, DirectoryPollInterval) == nil {
		directory, changed, err := d.fetchListing(ctx)
		if err != nil && ctx.Err() == nil {
			logger.Warn("directory is not readable", "error", err)
		}
		if changed {
			select {
			case output <- directory:
			case <-ctx.Done():
			}
		}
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
