package client

import (
	"context"
	"strconv"

	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

// pageLength keeps each request of a long list well within the timeout.
const pageLength = 5000

// Period is an interval of time. The zero value has all times.
type Period = query.Period

// ParsePeriod takes RFC 3339 times, dates in UTC, or empty texts for open ends. The period includes the whole of a date.
func ParsePeriod(since, until string) (Period, error) { return query.ParsePeriod(since, until) }

// ListOptions select sweeps or snapshots. The zero value selects all, oldest first.
type ListOptions struct {
	// Period applies to the start of a sweep, and to the instant of a snapshot.
	Period        Period
	IsNewestFirst bool
	// After, unless 0, is the sweep ID or snapshot number that precedes the result in its order.
	After uint64
	// Limit, unless 0, is the largest length of the result.
	Limit int
}

type listPage struct {
	Sweeps    []SweepRecord       `json:"sweeps"`
	Snapshots []snapshot.Manifest `json:"snapshots"`
	NextAfter uint64              `json:"next_after"`
}

// fetchList joins the pages of the list at path.
func fetchList[Record any](ctx context.Context, c *Client, path string, options ListOptions, getRecords func(listPage) []Record) ([]Record, error) {
	parameters, records := options.Period.FormatParameters(), []Record{}
	if options.IsNewestFirst {
		parameters.Set("order", "newest")
	}
	for after := options.After; ; {
		limit := pageLength
		if options.Limit > 0 {
			limit = min(limit, options.Limit-len(records))
		}
		parameters.Set("limit", strconv.Itoa(limit))
		parameters.Set("after", strconv.FormatUint(after, 10))
		page, err := fetchJSON[listPage](ctx, c, request{path: path + "?" + parameters.Encode()})
		if err != nil {
			return nil, err
		}
		records, after = append(records, getRecords(page)...), page.NextAfter
		if after == 0 || options.Limit > 0 && len(records) >= options.Limit {
			return records, nil
		}
	}
}

// ListSweeps returns the record of every sweep, oldest first.
func (c *Client) ListSweeps(ctx context.Context) ([]SweepRecord, error) {
	return c.SelectSweeps(ctx, ListOptions{})
}

// SelectSweeps returns the records that options select.
func (c *Client) SelectSweeps(ctx context.Context, options ListOptions) ([]SweepRecord, error) {
	return fetchList(ctx, c, "/v1/sweeps", options, func(page listPage) []SweepRecord { return page.Sweeps })
}

// ListSnapshots returns the manifest of every snapshot, oldest first.
func (c *Client) ListSnapshots(ctx context.Context) ([]snapshot.Manifest, error) {
	return c.SelectSnapshots(ctx, ListOptions{})
}

// SelectSnapshots returns the manifests that options select.
func (c *Client) SelectSnapshots(ctx context.Context, options ListOptions) ([]snapshot.Manifest, error) {
	return fetchList(ctx, c, "/v1/snapshots", options, func(page listPage) []snapshot.Manifest { return page.Snapshots })
}
