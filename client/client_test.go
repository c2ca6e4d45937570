package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
)

const testContent = "complete content"

func newTestClient(t *testing.T, handlers ...http.HandlerFunc) *Client {
	t.Helper()
	var config Config
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		config.URLs = append(config.URLs, server.URL)
	}
	c, err := New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// newContentHandler announces testContent and sends body.
func newContentHandler(body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		checksum := sha256.Sum256([]byte(testContent))
		w.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(checksum[:])+":")
		w.Header().Set("Content-Length", strconv.Itoa(len(testContent)))
		_, _ = io.WriteString(w, body)
		_ = http.NewResponseController(w).Flush()
	}
}

func newStatusHandler(statusCode int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { http.Error(w, `{"error":"the reason"}`, statusCode) }
}

func TestDownloadDetectsFailureAndFailsOver(t *testing.T) {
	for expected, handler := range map[string]http.HandlerFunc{
		"interrupted after 8 bytes": newContentHandler(testContent[:8]),
		"truncated or corrupt":      newContentHandler(strings.ToUpper(testContent)),
		`Repr-Digest is ""`:         newStatusHandler(http.StatusOK),
		"the reason (HTTP 503)":     newStatusHandler(http.StatusServiceUnavailable),
	} {
		_, err := newTestClient(t, handler).DownloadSnapshot(t.Context(), 1)
		require.ErrorContains(t, err, expected)

		content, err := newTestClient(t, handler, newContentHandler(testContent)).DownloadSnapshot(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, testContent, string(content))
	}
}

func TestSilentCoordinatorTimesOut(t *testing.T) {
	for _, sendPrefix := range []http.HandlerFunc{func(http.ResponseWriter, *http.Request) {}, newContentHandler("c")} {
		c := newTestClient(t, func(w http.ResponseWriter, r *http.Request) {
			sendPrefix(w, r)
			<-r.Context().Done()
		})
		c.timeout = 50 * time.Millisecond
		_, err := c.DownloadSnapshot(t.Context(), Latest)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
}

func TestClientErrorDoesNotFailOver(t *testing.T) {
	_, err := newTestClient(t, newStatusHandler(http.StatusNotFound), newContentHandler(testContent)).DownloadSnapshot(t.Context(), 1)
	require.Equal(t, http.StatusNotFound, GetStatusCode(err))
}

func TestStartedStreamDoesNotFailOver(t *testing.T) {
	var output strings.Builder
	c := newTestClient(t, newContentHandler(testContent[:8]), newContentHandler(testContent))
	require.ErrorIs(t, c.send(t.Context(), request{path: "/"}, &output), io.ErrUnexpectedEOF)
	require.Equal(t, testContent[:8], output.String())
}

func TestFollowSweepSurvivesOutage(t *testing.T) {
	var requestCount atomic.Int32
	c := newTestClient(t, func(w http.ResponseWriter, r *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			_, _ = io.WriteString(w, `{"outcome":"running"}`)
		case 2:
			newStatusHandler(http.StatusServiceUnavailable)(w, r)
		default:
			_, _ = io.WriteString(w, `{"outcome":"published"}`)
		}
	})
	reportCount := 0
	sweep, err := c.FollowSweep(t.Context(), 1, func(status.Sweep) { reportCount++ })
	require.NoError(t, err)
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome)
	require.Equal(t, 1, reportCount)
}

func TestNewRejectsInvalidConfig(t *testing.T) {
	for expected, config := range map[string]Config{
		"no coordinator URL": {},
		"http or https":      {URLs: []string{"ftp://localhost"}},
		"use https":          {URLs: []string{"http://localhost:7400"}, Token: "secret", TLS: new(tls.Config)},
		"plaintext":          {URLs: []string{"c0.example.org:7400"}, Token: "secret"},
	} {
		_, err := New(config)
		require.ErrorContains(t, err, expected)
	}
}

// client-55
func TestFailoverKeepsTheEarlierContentOfABuffer(t *testing.T) {
	c := newTestClient(t, newContentHandler(testContent[:8]), newContentHandler(testContent))
	buffer := bytes.NewBufferString("first ")
	require.NoError(t, c.send(t.Context(), request{path: "/v1/backup"}, buffer))
	require.Equal(t, "first "+testContent, buffer.String())
}
