package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"gossipmap/snapshot"
)

const (
	pollInterval = 250 * time.Millisecond
	// outageTimeout is how long FollowSweep continues without an answer.
	outageTimeout = 5 * time.Minute
)

// StartSweep requests a sweep. A sweep that is refused immediately is returned
// with that outcome and a nil error. If a coordinator fails after it saved the
// request, the next one answers 409 because the sweep is running.
func (c *Client) StartSweep(ctx context.Context, overrides SweepRequest) (Sweep, error) {
	return fetchJSON[Sweep](ctx, c, request{method: http.MethodPost, path: "/v1/sweeps", body: overrides})
}

// GetSweep returns a sweep's record and, while the leader runs it, its progress.
func (c *Client) GetSweep(ctx context.Context, id snapshot.SweepID) (Sweep, error) {
	return fetchJSON[Sweep](ctx, c, request{path: fmt.Sprintf("/v1/sweeps/%d", id)})
}

// ListSweeps returns the record of every sweep, oldest first.
func (c *Client) ListSweeps(ctx context.Context) ([]SweepRecord, error) {
	list, err := fetchJSON[map[string][]SweepRecord](ctx, c, request{path: "/v1/sweeps"})
	return list["sweeps"], err
}

// CancelSweep ends a running sweep.
func (c *Client) CancelSweep(ctx context.Context, id snapshot.SweepID) error {
	return c.send(ctx, request{method: http.MethodPost, path: fmt.Sprintf("/v1/sweeps/%d/cancel", id)}, io.Discard)
}

// FollowSweep polls a sweep until it ends and returns its final record. It passes
// each running state to report, which may be nil. After the first answer it
// tolerates an outage of up to five minutes.
func (c *Client) FollowSweep(ctx context.Context, id snapshot.SweepID, report func(Sweep)) (Sweep, error) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var answeredAt time.Time
	for {
		sweep, err := c.GetSweep(ctx, id)
		switch {
		case IsRetryable(err) && time.Since(answeredAt) < outageTimeout:
		case err != nil || sweep.Outcome != OutcomeRunning:
			return sweep, err
		default:
			answeredAt = time.Now()
			if report != nil {
				report(sweep)
			}
		}
		select {
		case <-ctx.Done():
			return sweep, context.Cause(ctx)
		case <-ticker.C:
		}
	}
}
