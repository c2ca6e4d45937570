package api

import (
	"context"
	"net/http"
	"time"
)

// The limits of a request. docs/api.md states them.
const (
	maxBodyBytes = 16 << 10
	// maxSegmentListBytes holds the segments of a backup of about 2 TB.
	maxSegmentListBytes = 32 << 20
	maxHeaderBytes      = 16 << 10
	// readTimeout bounds the arrival of a request's header and body.
	readTimeout = 10 * time.Second
	// writeTimeout bounds each write, so that a stalled client releases its download slot.
	writeTimeout = 30 * time.Second
	idleTimeout  = 2 * time.Minute
	// leaderTimeout bounds a call to the leader. It is below client.DefaultTimeout.
	leaderTimeout = 8 * time.Second
	// progressTimeout bounds the wait for a running sweep's progress, which is optional.
	progressTimeout = time.Second
	// queueTimeout bounds the wait for a limiter's slot.
	queueTimeout = time.Minute
)

// The bounds on readers' memory. At 130,000 links an index or a file takes up to
// about 80 MB, and a report up to 4 MB.
const (
	// indexCacheSize keeps the latest snapshot while two others are compared.
	indexCacheSize  = 3
	fileCacheSize   = 2
	reportCacheSize = 8
	// maxRetainedFiles bounds the evicted files that responses still refer to. Each
	// further download holds only downloadPieceBytes, so slow readers delay no other.
	maxRetainedFiles       = 8
	downloadPieceBytes     = 2 << 20
	maxConcurrentDownloads = 256
	// maxConcurrentStreams applies separately to evidence archives, backups and uploaded attributes.
	maxConcurrentStreams = 4
)

// limiter bounds the number of concurrent operations. Waiters are served in order.
type limiter chan struct{}

func newLimiter(slotCount int) limiter { return make(limiter, slotCount) }

// run calls operation once a slot is free.
func (l limiter) run(ctx context.Context, operation func() error) error {
	select {
	case l <- struct{}{}:
		defer func() { <-l }()
		return operation()
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(queueTimeout):
		return newStatusError(http.StatusServiceUnavailable, "the coordinator is busy: the request was queued for %s", queueTimeout)
	}
}

// deadlineWriter gives each write writeTimeout.
type deadlineWriter struct {
	http.ResponseWriter
	hasWritten bool
}

// Unwrap gives http.ResponseController access to the connection.
func (w *deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *deadlineWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	// Only a closed connection or a recorder rejects a deadline, and neither blocks.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout))
	return w.ResponseWriter.Write(data)
}
