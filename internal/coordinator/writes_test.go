package coordinator

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/api"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot/snapshottest"
)

// writeFixture is one coordinator with snapshot 1, the probers p0 and p1, and its API.
type writeFixture struct {
	*testCoordinator
	handler http.Handler
	url     string
}

func startAPIServer(t *testing.T, handler http.Handler) string {
	server := httptest.NewUnstartedServer(nil)
	server.Config = api.NewServer(handler, nil)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func newAPIClient(t *testing.T, urls ...string) *client.Client {
	c, err := client.New(client.Config{URLs: urls})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func startWriteFixture(t *testing.T) *writeFixture {
	member, term := replicatest.NewCluster(t, 1).Start().AwaitLeader()
	writer := archive.New(member.GetNode()).NewWriter(term)
	record, err := writer.CreateSweep(t.Context(), measurement.Sweep{})
	require.NoError(t, err)
	_, err = writer.Publish(t.Context(), record, snapshottest.NewRandom(5, 7, 1))
	require.NoError(t, err)
	c := startCoordinator(t, newConfig(t), member)
	startProber(t, newProberConfig(t, "p0", c))
	startProber(t, newProberConfig(t, "p1", c))
	c.awaitWorkingProbers(t, 2)
	handler := api.NewHandler(api.Config{Archive: c.archive, Node: c.node, Controller: c, Metrics: prometheus.NewRegistry()})
	return &writeFixture{c, handler, startAPIServer(t, handler)}
}

func (f *writeFixture) getWithdrawalReason(t *testing.T) string {
	manifest, err := f.archive.GetLatestManifest(t.Context())
	require.NoError(t, err)
	return manifest.Withdrawal.Reason
}

// startDelayingProxy passes passCount requests to handler, and answers the next one with 503.
// deliver passes that request to handler, if there was one.
func startDelayingProxy(t *testing.T, handler http.Handler, passCount int) (url string, deliver func()) {
	delayed := make(chan *http.Request, 1)
	url = startAPIServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if passCount--; passCount >= 0 {
			handler.ServeHTTP(w, r)
			return
		}
		body, err := io.ReadAll(r.Body)
		assert.NoError(t, err)
		clone := httptest.NewRequestWithContext(t.Context(), r.Method, "http://localhost"+r.RequestURI, bytes.NewReader(body))
		clone.Header = r.Header.Clone()
		delayed <- clone
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	return url, func() {
		if len(delayed) > 0 {
			handler.ServeHTTP(httptest.NewRecorder(), <-delayed)
		}
	}
}

func TestDelayedWriteDoesNotUndoLaterWrite(t *testing.T) {
	t.Parallel()
	f, ctx := startWriteFixture(t), t.Context()
	direct := newAPIClient(t, f.url)
	for passCount := range 2 {
		url, deliver := startDelayingProxy(t, f.handler, passCount)
		require.NoError(t, newAPIClient(t, url, f.url).WithdrawSnapshot(ctx, 1, "first"))
		require.NoError(t, direct.WithdrawSnapshot(ctx, 1, "second"))
		deliver()
		assert.Equal(t, "second", f.getWithdrawalReason(t))

		url, deliver = startDelayingProxy(t, f.handler, passCount)
		sweep, err := newAPIClient(t, url, f.url).StartSweep(ctx, client.SweepRequest{})
		require.NoError(t, err)
		require.NoError(t, direct.CancelSweep(ctx, sweep.ID))
		deliver()
		latest, err := f.archive.GetLatestSweep(ctx)
		require.NoError(t, err)
		assert.Equal(t, sweep.ID, latest.ID)

		url, deliver = startDelayingProxy(t, f.handler, passCount)
		require.Error(t, newAPIClient(t, url).SetProberDrained(ctx, "p0", true))
		require.NoError(t, direct.SetProberDrained(ctx, "p0", false))
		deliver()
		cluster, err := direct.GetCluster(ctx)
		require.NoError(t, err)
		require.NotEqual(t, status.ProberDrained, cluster.Probers[0].State)
	}
}

func TestWriteWithLostResponseIsRepeatedOnlyWithoutLaterWrite(t *testing.T) {
	t.Parallel()
	f := startWriteFixture(t)
	direct := newAPIClient(t, f.url)
	withdrawWithLostResponse := func(reason string, handleLoss func()) error {
		url := startAPIServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if f.handler.ServeHTTP(w, r); f.getWithdrawalReason(t) == reason {
				handleLoss()
				panic(http.ErrAbortHandler)
			}
		}))
		return newAPIClient(t, url, f.url).WithdrawSnapshot(t.Context(), 1, reason)
	}
	require.NoError(t, withdrawWithLostResponse("first", func() {}))

	err := withdrawWithLostResponse("second", func() { assert.NoError(t, direct.WithdrawSnapshot(t.Context(), 1, "third")) })
	require.Equal(t, "third", f.getWithdrawalReason(t))
	require.ErrorContains(t, err, "may have taken effect")
}

func TestPlainWriteNeedsConnectedClient(t *testing.T) {
	t.Parallel()
	const requestCount = 50
	f := startWriteFixture(t)
	sendWithdrawal := func(address, reason string) net.Conn {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		body := fmt.Sprintf(`{"reason": %q}`, reason)
		_, err = fmt.Fprintf(connection, "PUT /v1/snapshots/1/withdrawal HTTP/1.0\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		require.NoError(t, err)
		return connection
	}
	// The kernel queues the requests until the server starts, as it does for a paused process.
	paused, closures := httptest.NewUnstartedServer(nil), make(chan struct{}, requestCount+1)
	paused.Config = api.NewServer(f.handler, nil)
	paused.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			closures <- struct{}{}
		}
	}
	for range requestCount {
		require.NoError(t, sendWithdrawal(paused.Listener.Addr().String(), "abandoned").Close())
	}
	paused.Start()
	defer paused.Close()
	for range requestCount {
		<-closures
	}
	require.Empty(t, f.getWithdrawalReason(t))

	connection := sendWithdrawal(paused.Listener.Addr().String(), "awaited")
	defer connection.Close()
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "204 No Content")
	require.Equal(t, "awaited", f.getWithdrawalReason(t))
}

func TestQueuedWriteNamesEarlierWritesAtItsTimeout(t *testing.T) {
	t.Parallel()
	f := startWriteFixture(t)
	_, err := f.RunWrite(t.Context(), status.WriteAttempt{RequestID: "first", Revision: "0"}, func(ctx context.Context) (any, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		return f.RunWrite(ctx, status.WriteAttempt{RequestID: "second"}, nil)
	})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "had no effect")
}

func TestRepeatedSweepRequestReturnsFirstResult(t *testing.T) {
	t.Parallel()
	f, ctx := startWriteFixture(t), t.Context()
	// newLossyClient loses the responses to two admitted attempts, and calls handleLoss after each.
	newLossyClient := func(handleLoss func()) *client.Client {
		handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if f.handler.ServeHTTP(w, r); w.Header().Get(status.RevisionHeader) == "" {
				handleLoss()
				panic(http.ErrAbortHandler)
			}
		})
		return newAPIClient(t, startAPIServer(t, handler), startAPIServer(t, handler), f.url)
	}
	sweep, err := newLossyClient(func() {}).StartSweep(ctx, client.SweepRequest{})
	assert.NoError(t, err)
	assert.EqualValues(t, 2, sweep.ID)
	_, err = newLossyClient(func() {}).StartSweep(ctx, client.SweepRequest{})
	assert.ErrorContains(t, err, status.ErrSweepRunning.Error(), "another request started sweep 2")
	assert.NoError(t, newLossyClient(func() {}).CancelSweep(ctx, 2))
	assert.ErrorContains(t, newLossyClient(func() {}).CancelSweep(ctx, 2), status.ErrSweepNotRunning.Error(), "another request cancelled sweep 2")

	endSweep := sync.OnceFunc(func() { assert.NoError(t, f.CancelSweep(ctx, 3)) }) // without an admitted write
	sweep, err = newLossyClient(endSweep).StartSweep(ctx, client.SweepRequest{})
	require.NoError(t, err)
	assert.Equal(t, measurement.OutcomeCancelled, sweep.Outcome)
	latest, err := f.archive.GetLatestSweep(ctx)
	require.NoError(t, err)
	assert.Equal(t, []measurement.SweepID{3, 3}, []measurement.SweepID{sweep.ID, latest.ID})
}
