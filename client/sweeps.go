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
	// outageTimeout is how long RetryDuringOutage continues without an answer.
	outageTimeout = 5 * time.Minute
)

// StartSweep requests a sweep. A sweep that is refused immediately is returned
// with that outcome and a nil error. If a coordinator fails after it saved the
// request, the next one returns the current record of that sweep.
func (c *Client) StartSweep(ctx context.Context, overrides SweepRequest) (Sweep, error) {
	return fetchJSON[Sweep](ctx, c, request{method: http.MethodPost, path: "/v1/sweeps", body: overrides})
}

// GetSweep returns a sweep's record and, while the leader runs it, its progress.
func (c *Client) GetSweep(ctx context.Context, id snapshot.SweepID) (Sweep, error) {
	return fetchJSON[Sweep](ctx, c, request{path: fmt.Sprintf("/v1/sweeps/%d", id)})
}

// CancelSweep ends a running sweep.
func (c *Client) CancelSweep(ctx context.Context, id snapshot.SweepID) error {
	return c.send(ctx, request{method: http.MethodPost, path: fmt.Sprintf("/v1/sweeps/%d/cancel", id)}, io.Discard)
}

// FollowSweep polls a sweep until it ends and returns its final record. It passes
// each running state to report, which may be nil. Each poll uses RetryDuringOutage.
func (c *Client) FollowSweep(ctx context.Context, id snapshot.SweepID, report func(Sweep)) (Sweep, error) {
	for {
		var sweep Sweep
		err := c.RetryDuringOutage(ctx, func() (err error) {
			sweep, err = c.GetSweep(ctx, id)
			return err
		})
		if err != nil || sweep.Outcome != OutcomeRunning {
			return sweep, err
		}
		if report != nil {
			report(sweep)
		}
		if err := awaitNextPoll(ctx); err != nil {
			return sweep, err
		}
	}
}

// RetryDuringOutage repeats read for up to five minutes while IsRetryable accepts its error.
// It passes the first such error to Config.HandleWarning.
func (c *Client) RetryDuringOutage(ctx context.Context, read func() error) error {
	deadline := time.Now().Add(outageTimeout)
	for isFirstAttempt := true; ; isFirstAttempt = false {
		err := read()
		if !IsRetryable(err) || time.Now().After(deadline) {
			return err
		}
		if isFirstAttempt && ctx.Err() == nil {
			c.handleWarning(fmt.Sprintf("retrying for up to %s: %v", outageTimeout, err))
		}
		if err := awaitNextPoll(ctx); err != nil {
			return err
		}
	}
}

func awaitNextPoll(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(pollInterval):
		return nil
	}
}
