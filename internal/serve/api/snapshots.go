package api

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"gossipmap/internal/serve/export/evidence"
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
		manifest, err := s.findManifest(r.Context(), r.PathValue("number"))
		if err != nil {
			return err
		}
		if r.PathValue("number") == latestReference && r.Header.Get("If-Range") == "" {
			r.Header.Del("Range") // The client's earlier bytes may be from another snapshot.
		}
		w.Header().Set(snapshotHeader, strconv.FormatUint(manifest.Number, 10))
		return handle(w, r, manifest)
	}
}

func (s *server) findManifest(ctx context.Context, reference string) (snapshot.Manifest, error) {
	if reference == latestReference {
		return s.Archive.GetLatestManifest(ctx)
	}
	number, err := strconv.ParseUint(reference, 10, 64)
	if err != nil {
		return snapshot.Manifest{}, newStatusError(http.StatusBadRequest, "snapshot %q is not a positive integer or latest", reference)
	}
	return s.Archive.GetManifest(ctx, number)
}

func (s *server) listSnapshots(w http.ResponseWriter, r *http.Request) error {
	manifests, err := s.Archive.ListManifests(r.Context())
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, map[string]any{"snapshots": append([]snapshot.Manifest{}, manifests...)})
}

func getManifest(w http.ResponseWriter, _ *http.Request, manifest snapshot.Manifest) error {
	return writeJSON(w, http.StatusOK, manifest)
}

// scanEvidence calls read with a snapshot's document and its sweep's events.
func (s *server) scanEvidence(ctx context.Context, manifest snapshot.Manifest, read func([]byte, evidence.Events) error) error {
	return s.scans.run(ctx, func() error {
		content, err := s.Archive.ReadSnapshot(ctx, manifest.Number)
		if err != nil {
			return err
		}
		return read(content, s.Archive.ReadEncodedEvents(ctx, manifest.Sweep))
	})
}

func (s *server) getEvidence(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	return streamFile(w, r, evidence.GetFileName(manifest.Number), func(output io.Writer) error {
		return s.scanEvidence(r.Context(), manifest, func(content []byte, events evidence.Events) error {
			return evidence.WriteArchive(output, manifest, content, events)
		})
	})
}

// verifySnapshot uses no cache, so that it checks what is on this replica's disk now.
func (s *server) verifySnapshot(w http.ResponseWriter, r *http.Request, manifest snapshot.Manifest) error {
	return s.scanEvidence(r.Context(), manifest, func(content []byte, events evidence.Events) error {
		report, err := evidence.VerifyEvents(manifest, content, events)
		if err != nil {
			return err
		}
		return writeJSON(w, http.StatusOK, report)
	})
}
