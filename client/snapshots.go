package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/url"

	"github.com/klauspost/compress/zstd"

	"gossipmap/snapshot"
)

func formatNumber(number uint64) string {
	if number == Latest {
		return "latest"
	}
	return fmt.Sprint(number)
}

func getSnapshotPath(number uint64) string { return "/v1/snapshots/" + formatNumber(number) }

// GetManifest describes one snapshot. Here and below, number may be Latest.
func (c *Client) GetManifest(ctx context.Context, number uint64) (snapshot.Manifest, error) {
	return fetchJSON[snapshot.Manifest](ctx, c, request{path: getSnapshotPath(number) + "/manifest"})
}

// prepareSlowRequest first reads the manifest with the short timeout, so that the
// slow request goes to a responsive coordinator.
func (c *Client) prepareSlowRequest(ctx context.Context, number uint64, suffix string) (request, error) {
	manifest, err := c.GetManifest(ctx, number)
	return request{path: getSnapshotPath(manifest.Number) + suffix, minTimeout: computationTimeout, hasDigest: true}, err
}

func fetchComputed[Value any](ctx context.Context, c *Client, number uint64, suffix string) (value Value, err error) {
	r, err := c.prepareSlowRequest(ctx, number, suffix)
	if err != nil {
		return value, err
	}
	return fetchJSON[Value](ctx, c, r)
}

// DownloadSnapshot returns a snapshot's JSON document, with a single request.
func (c *Client) DownloadSnapshot(ctx context.Context, number uint64) ([]byte, error) {
	var document bytes.Buffer
	if err := c.fetchFile(ctx, request{path: getSnapshotPath(number) + "?compression=zstd", hasDigest: true}, &document); err != nil {
		return nil, err
	}
	return document.Bytes(), nil
}

// DownloadExport writes a snapshot to w in any format. It starts to write once the
// transfer is complete and matches its checksum.
func (c *Client) DownloadExport(ctx context.Context, number uint64, options ExportOptions, w io.Writer) error {
	parameters := url.Values{"format": {string(options.Format)}, "table": {string(options.Table)}}
	if options.Format != FormatParquet { // Parquet compresses its own pages.
		parameters.Set("compression", "zstd")
	}
	r, err := c.prepareSlowRequest(ctx, number, "?"+parameters.Encode())
	if err != nil {
		return err
	}
	return c.fetchFile(ctx, r, w)
}

// fetchFile writes the response to w, decompressed if it is a Zstandard stream.
func (c *Client) fetchFile(ctx context.Context, r request, w io.Writer) error {
	const zstdMagicNumber, usualCompressionRatio = "\x28\xb5\x2f\xfd", 12
	var body bytes.Buffer
	if err := c.send(ctx, r, &body); err != nil {
		return err
	}
	if !bytes.HasPrefix(body.Bytes(), []byte(zstdMagicNumber)) {
		_, err := body.WriteTo(w)
		return err
	}
	if buffer, isBuffer := w.(*bytes.Buffer); isBuffer {
		buffer.Grow(usualCompressionRatio * body.Len())
	}
	decompressor, err := zstd.NewReader(&body)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	_, err = decompressor.WriteTo(w)
	return err
}

// DownloadEvidence streams a snapshot's evidence archive to w. After an error,
// discard what was written.
func (c *Client) DownloadEvidence(ctx context.Context, number uint64, w io.Writer) error {
	r, err := c.prepareSlowRequest(ctx, number, "/evidence")
	if err != nil {
		return err
	}
	return c.send(ctx, r, w)
}

// GetNeighborhood returns a peer and its neighbors.
func (c *Client) GetNeighborhood(ctx context.Context, number uint64, id string) (Neighborhood, error) {
	return fetchJSON[Neighborhood](ctx, c, request{path: getSnapshotPath(number) + "/peers/" + escapeSegment(id), hasDigest: true})
}

// GetPair returns the state of two peers.
func (c *Client) GetPair(ctx context.Context, number uint64, a, b string) (Pair, error) {
	return fetchJSON[Pair](ctx, c, request{path: getSnapshotPath(number) + "/pairs/" + escapeSegment(a) + "/" + escapeSegment(b), hasDigest: true})
}

// ListUndecided returns the undecided pairs of mapped peers.
func (c *Client) ListUndecided(ctx context.Context, number uint64) (Undecided, error) {
	return fetchComputed[Undecided](ctx, c, number, "/undecided")
}

// GetDiff returns the changes from one snapshot to another.
func (c *Client) GetDiff(ctx context.Context, from, to uint64) (Diff, error) {
	return fetchComputed[Diff](ctx, c, from, "/diff/"+formatNumber(to))
}

// VerifySnapshot makes a coordinator check the snapshot against its saved observations.
func (c *Client) VerifySnapshot(ctx context.Context, number uint64) (Verification, error) {
	return fetchComputed[Verification](ctx, c, number, "/verify")
}
