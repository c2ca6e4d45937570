package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"

	"gossipmap/snapshot"
)

// escapeSegment makes text one path segment, even if it is "." or "..".
func escapeSegment(text string) string { return strings.ReplaceAll(url.PathEscape(text), ".", "%2E") }

// CheckReady returns nil if a coordinator has caught up and is part of a quorum.
func (c *Client) CheckReady(ctx context.Context) error {
	return c.send(ctx, request{path: "/readyz"}, io.Discard)
}

// GetCluster returns the leader's view of the cluster.
func (c *Client) GetCluster(ctx context.Context) (Cluster, error) {
	return fetchJSON[Cluster](ctx, c, request{path: "/v1/cluster"})
}

// GetNode returns the local view of the coordinator that answers. It needs no quorum.
func (c *Client) GetNode(ctx context.Context) (Node, error) {
	return fetchJSON[Node](ctx, c, request{path: "/v1/node"})
}

// SetMemberAddress makes all coordinators connect to the named one at a new Raft address.
func (c *Client) SetMemberAddress(ctx context.Context, name, address string) error {
	body := map[string]string{"address": address}
	return c.send(ctx, request{method: http.MethodPut, path: "/v1/members/" + escapeSegment(name), body: body}, io.Discard)
}

// SetProberDrained moves all peers away from a prober, or allows them back.
func (c *Client) SetProberDrained(ctx context.Context, name string, drained bool) error {
	method := http.MethodDelete
	if drained {
		method = http.MethodPut
	}
	return c.send(ctx, request{method: method, path: "/v1/probers/" + escapeSegment(name) + "/drain"}, io.Discard)
}

// ListOptOuts returns the cluster's opt-out list. It needs the admin token.
func (c *Client) ListOptOuts(ctx context.Context) (OptOutList, error) {
	return fetchJSON[OptOutList](ctx, c, request{path: "/v1/opt-outs"})
}

// RemoveOptOut removes an entry of ListOptOuts. It fails with status 409 while a coordinator's file has the entry.
func (c *Client) RemoveOptOut(ctx context.Context, entry string) error {
	return c.send(ctx, request{method: http.MethodDelete, path: "/v1/opt-outs/" + escapeSegment(entry)}, io.Discard)
}

// GetObservation returns a saved observation.
func (c *Client) GetObservation(ctx context.Context, id snapshot.ObservationID) (*Observation, error) {
	return fetchJSON[*Observation](ctx, c, request{path: "/v1/observations/" + escapeSegment(string(id))})
}

// DownloadBackup streams a backup to w. After an error, discard what was written.
func (c *Client) DownloadBackup(ctx context.Context, w io.Writer) error {
	return c.DownloadIncrementalBackup(ctx, w, nil)
}

// DownloadIncrementalBackup is DownloadBackup without the unchanged segments of base, which describes an earlier backup.
func (c *Client) DownloadIncrementalBackup(ctx context.Context, w io.Writer, base []BackupSegment) error {
	backup := request{path: "/v1/backup", minTimeout: computationTimeout, hasDigest: true}
	if len(base) > 0 {
		backup.method, backup.body = http.MethodPost, map[string]any{"segments": base}
	}
	if err := c.CheckReady(ctx); err != nil {
		return err
	}
	return c.send(ctx, backup, w)
}
