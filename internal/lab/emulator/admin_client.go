package emulator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"gossipmap/internal/lab/network"
)

// clockSampleCount is the number of requests from which WriteTruth estimates the clock offset.
const clockSampleCount = 8

// AdminClient calls the admin API of a Directory. It is safe for concurrent use.
type AdminClient struct {
	address string
}

// NewAdminClient returns a client for the admin address HOST:PORT.
func NewAdminClient(address string) *AdminClient { return &AdminClient{address: address} }

// GetStatus returns the phase and the host counts.
func (c *AdminClient) GetStatus(ctx context.Context) (Status, error) {
	return getJSON[Status](ctx, c, "/v1/status")
}

// WaitUntilRunning polls until the network runs, also while the directory is not yet listening.
func (c *AdminClient) WaitUntilRunning(ctx context.Context) error {
	lastState := "no response"
	err := waitUntil(ctx, func() bool {
		status, err := c.GetStatus(ctx)
		if err == nil {
			lastState = describeStartup(status)
		} else if ctx.Err() == nil {
			lastState = err.Error()
		}
		return status.Phase == PhaseRunning
	})
	if err != nil {
		return fmt.Errorf("wait for the emulator at %s (%s): %w", c.address, lastState, err)
	}
	return nil
}

// StartNetwork starts the network with the hosts that have joined, unless it has started.
func (c *AdminClient) StartNetwork(ctx context.Context) error {
	return c.sendRequest(ctx, http.MethodPost, "/v1/start", nil, io.Discard)
}

// StallProbers holds back all frames to and from the named probers, on new
// connections too. It returns when every host has applied the stall.
func (c *AdminClient) StallProbers(ctx context.Context, names ...string) error {
	return c.sendRequest(ctx, http.MethodPut, "/v1/stalls", url.Values{"prober": names}, io.Discard)
}

// ResumeProbers ends a stall. The backlog of each connection arrives at once.
func (c *AdminClient) ResumeProbers(ctx context.Context, names ...string) error {
	return c.sendRequest(ctx, http.MethodDelete, "/v1/stalls", url.Values{"prober": names}, io.Discard)
}

// BeginSweep renews the exempt seconds that truth.Counters describes.
func (c *AdminClient) BeginSweep(ctx context.Context) error {
	return c.sendRequest(ctx, http.MethodPost, "/v1/sweeps", nil, io.Discard)
}

// GetReport returns counters that include every frame delivered before the call.
func (c *AdminClient) GetReport(ctx context.Context) (Report, error) {
	return getJSON[Report](ctx, c, "/v1/report")
}

// WriteTruth writes truth.jsonl up to now, with times on the caller's wall clock.
func (c *AdminClient) WriteTruth(ctx context.Context, writer io.Writer) error {
	var start time.Time
	bestRoundTrip := network.Never
	for range clockSampleCount {
		sentAt := time.Now()
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		if roundTrip := time.Since(sentAt); roundTrip < bestRoundTrip {
			bestRoundTrip, start = roundTrip, sentAt.Add(roundTrip/2-status.Elapsed)
		}
	}
	return c.sendRequest(ctx, http.MethodGet, "/v1/truth", url.Values{"start": {start.Format(time.RFC3339Nano)}}, writer)
}

func getJSON[T any](ctx context.Context, c *AdminClient, path string) (T, error) {
	var value T
	var body bytes.Buffer
	err := c.sendRequest(ctx, http.MethodGet, path, nil, &body)
	if err == nil {
		err = json.Unmarshal(body.Bytes(), &value)
	}
	return value, err
}

func (c *AdminClient) sendRequest(ctx context.Context, method, path string, query url.Values, body io.Writer) error {
	target := url.URL{Scheme: "http", Host: c.address, Path: path, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, method, target.String(), nil)
	if err != nil {
		return fmt.Errorf("admin address %q must be HOST:PORT: %w", c.address, err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return fmt.Errorf("%s %s: %s: %s", method, &target, response.Status, bytes.TrimSpace(reason))
	}
	_, err = io.Copy(body, response.Body)
	return err
}
