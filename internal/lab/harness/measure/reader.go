package measure

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"sync"
	"time"

	"gossipmap/client"
	"gossipmap/internal/lab/history"
)

const (
	readInterval = 250 * time.Millisecond
	// comparisonTimeout bounds the wait for a coordinator that is under a fault.
	comparisonTimeout = 3 * time.Second
)

// reader is a client of one coordinator whose answers are recorded.
type reader struct {
	coordinator
	id      int
	session *Session
}

func (s *Session) newReader(c coordinator) reader {
	return reader{coordinator: c, id: int(s.readerCount.Add(1)), session: s}
}

// StartReaders reads from every coordinator until ctx ends or stop is called.
func (s *Session) StartReaders(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	for _, c := range s.coordinators {
		readers.Go(func() { s.newReader(c).readContinuously(ctx) })
	}
	return func() {
		cancel()
		readers.Wait()
	}
}

// ReadLatestFromAll reads once from every coordinator, and waits up to
// comparisonTimeout for the answers.
func (s *Session) ReadLatestFromAll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	var readers sync.WaitGroup
	for _, c := range s.coordinators {
		readers.Go(func() { s.newReader(c).readLatest(ctx) })
	}
	readers.Wait()
}

// readContinuously polls the latest number. On a new one it immediately asks all
// coordinators, when a stale answer is most likely, and downloads the snapshot. It
// does so again after a failed request, because the coordinator can have restarted.
func (r reader) readContinuously(ctx context.Context) {
	var previous uint64
	for waitForInterval(ctx, readInterval) {
		latest := r.readLatest(ctx)
		if latest != previous && latest != 0 {
			r.session.ReadLatestFromAll(ctx)
			_, _ = r.readDocument(ctx, latest) // only the recorded checksum is needed
		}
		previous = latest
	}
}

// readLatest returns 0 if there is no snapshot or no answer.
func (r reader) readLatest(ctx context.Context) uint64 {
	calledAt := time.Now()
	manifest, err := r.GetManifest(ctx, client.Latest)
	if err == nil || isNotFound(err) {
		r.recordRead(history.ReadLatest, manifest.Number, manifest.SHA256, calledAt)
	}
	return manifest.Number
}

func (r reader) readDocument(ctx context.Context, number uint64) ([]byte, error) {
	calledAt := time.Now()
	document, err := r.DownloadSnapshot(ctx, number)
	if isNotFound(err) {
		r.recordRead(history.ReadDocument, number, history.ChecksumNotFound, calledAt)
	} else if err == nil {
		checksum := sha256.Sum256(document)
		r.recordRead(history.ReadDocument, number, hex.EncodeToString(checksum[:]), calledAt)
	}
	return document, err
}

func (r reader) recordRead(kind history.ReadKind, number uint64, checksum string, calledAt time.Time) {
	r.session.Recorder.AddRead(history.Read{Reader: r.id, Coordinator: r.url, Kind: kind, Number: number, SHA256: checksum}, calledAt)
}

func isNotFound(err error) bool { return client.GetStatusCode(err) == http.StatusNotFound }
