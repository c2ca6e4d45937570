package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"gossipmap/internal/evidence"
	"gossipmap/internal/status"
	"gossipmap/snapshot"
)

// snapshotHeader states the number to which "latest" was resolved.
const snapshotHeader = "Gossipmap-Snapshot"

const latestReference = "latest"

type snapshotHandler func(http.ResponseWriter, *http.Request, snapshot.Manifest) error

// bindManifest resolves {number} once, so that a response describes one snapshot
// even if another is published meanwhile. The meaning of "latest" is never cached.
func (s *server) bindManifest(handle snapshotHandler) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) error {
		manifest, err := s.findManifest(w, r, "number")
		if err != nil {
			return err
		}
		if mayHaveChanged(r, manifest) && r.Header.Get("If-Range") == "" {
			r.Header.Del("Range") // The client's earlier bytes may be from another response.
		}
		w.Header().Set(snapshotHeader, strconv.FormatUint(manifest.Number, 10))
		return handle(w, r, manifest)
	}
}

// mayHaveChanged reports whether an earlier response to r can have had other bytes.
func mayHaveChanged(r *http.Request, manifest snapshot.Manifest) bool {
	isStoredDocument := strings.HasSuffix(r.Pattern, "{number}") && cmp.Or(r.URL.Query().Get("format"), "json") == "json"
	return r.PathValue("number") == latestReference || r.PathValue("other") != "" || manifest.Withdrawal.Reason != "" && !isStoredDocument
}

// findManifest returns the manifest that a path parameter names, and states its withdrawal in the response.
func (s *server) findManifest(w http.ResponseWriter, r *http.Request, parameterName string) (snapshot.Manifest, error) {
	manifest, isConfirmed, err := s.resolveReference(r.Context(), r.PathValue(parameterName))
	if err == nil && !isConfirmed {
		w.Header().Add(status.UnconfirmedHeader, strconv.FormatUint(manifest.Number, 10))
	}
	if manifest.Withdrawal.Reason != "" {
		w.Header().Add(status.WithdrawalHeader, status.FormatWithdrawal(manifest.Number, manifest.Withdrawal))
	}
	return manifest, err
}

// withdrawSnapshot takes no "latest", which a repeated request could resolve to a newer snapshot.
func (s *server) withdrawSnapshot(r *http.Request, body []byte) (any, error) {
	number, err := strconv.ParseUint(r.PathValue("number"), 10, 64)
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "snapshot %q is not a positive integer", r.PathValue("number"))
	}
	var request struct {
		Reason string `json:"reason"`
	}
	if err := decodeBody(body, &request); err != nil {
		return nil, err
	}
	withdrawal := snapshot.Withdrawal{Reason: request.Reason, At: snapshot.NewTime(time.Now())}
	return nil, s.Archive.WithdrawSnapshot(r.Context(), number, withdrawal)
}

func (s *server) resolveReference(ctx context.Context, reference string) (manifest snapshot.Manifest, isConfirmed bool, err error) {
	if reference == latestReference {
		manifest, err = s.Archive.GetLatestManifest(ctx)
		return manifest, true, err
	}
	number, err := strconv.ParseUint(reference, 10, 64)
	if err != nil {
		return manifest, false, newStatusError(http.StatusBadRequest, "snapshot %q is not a positive integer or latest", reference)
	}
	return s.Archive.GetManifest(ctx, number)
}

func getManifest(w http.ResponseWriter, _ *http.Request, manifest snapshot.Manifest) error {
	return writeJSON(w, http.StatusOK, struct {
		snapshot.Manifest
		IsUnconfirmed bool `json:"withdrawal_unconfirmed,omitempty"`
	}{manifest, w.Header().Get(status.UnconfirmedHeader) != ""})
}

// scanEvidence calls read with a snapshot's document and its sweep's events, once slots has a free one.
func (s *server) scanEvidence(ctx context.Context, slots limiter, manifest snapshot.Manifest, read func([]byte, evidence.Events) error) error {
	return slots.run(ctx, func() error {
		content, err := s.Archive.ReadSnapshot(ctx, manifest.Number)
		if err != nil {
			return err
		}
		return read(content, s.Archive.ReadEncodedEvents(ctx, manifest.Sweep))
	})
}

func (s *server) getEvidence(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	return streamFile(w, r, evidence.GetFileName(manifest.Number), func(output io.Writer) error {
		return s.scanEvidence(r.Context(), s.evidenceDownloads, manifest, func(content []byte, events evidence.Events) error {
			return evidence.WriteArchive(output, manifest, content, events)
		})
	})
}

// verifySnapshot uses no cache, so that it checks what is on this replica's disk now.
func (s *server) verifySnapshot(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	return s.scanEvidence(r.Context(), s.verifications, manifest, func(content []byte, events evidence.Events) error {
		report, err := evidence.VerifyEvents(manifest, content, events)
		if err != nil {
			return err
		}
		return writeJSON(w, http.StatusOK, report)
	})
}
