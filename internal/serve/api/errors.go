package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"gossipmap/internal/platform/security"
	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/export"
	"gossipmap/internal/serve/query"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica"
)

// statusError is an error that originates in this package.
type statusError struct {
	error
	statusCode int
}

func newStatusError(statusCode int, format string, arguments ...any) error {
	return &statusError{fmt.Errorf(format, arguments...), statusCode}
}

func isNotLeader(err error) bool {
	_, exists := errors.AsType[*status.NotLeaderError](err)
	return exists
}

func getStatusCode(err error) int {
	if typed, exists := errors.AsType[*statusError](err); exists {
		return typed.statusCode
	}
	isAny := func(targets ...error) bool {
		return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
	}
	switch {
	case isAny(status.ErrInvalidRequest, export.ErrInvalidOptions, query.ErrSamePeer, analysis.ErrInvalidOptions, replica.ErrInvalidMember,
		query.ErrNoMatchingID, query.ErrDifferentNetworks, archive.ErrInvalidReason):
		return http.StatusBadRequest
	case isAny(security.ErrUnauthenticated):
		return http.StatusUnauthorized
	case isAny(security.ErrForbidden):
		return http.StatusForbidden
	case isAny(archive.ErrNotFound, query.ErrUnknownPeer, status.ErrUnknownProber, replica.ErrUnknownMember):
		return http.StatusNotFound
	case isAny(status.ErrSweepRunning, status.ErrSweepNotRunning, archive.ErrSweepEnded, status.ErrOptOutListed):
		return http.StatusConflict
	case isAny(export.ErrUnrepresentable):
		return http.StatusUnprocessableEntity
	case isNotLeader(err), isAny(archive.ErrUnavailable, status.ErrWriteSuperseded, context.DeadlineExceeded, context.Canceled):
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

func (s *server) writeError(w http.ResponseWriter, r *http.Request, err error) {
	statusCode := getStatusCode(err)
	if stale, isStale := errors.AsType[*status.StaleRevisionError](err); isStale {
		statusCode = http.StatusPreconditionFailed
		w.Header().Set(status.RevisionHeader, stale.CurrentRevision)
	}
	switch statusCode {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	case http.StatusInternalServerError:
		s.Logger.Error("request failed", "method", r.Method, "path", r.URL.Path, "error", err)
	}
	w.Header().Del("Content-Disposition")
	w.Header().Del("Trailer")
	_ = writeJSON(w, statusCode, map[string]string{"error": err.Error()}) // It fails only if the client has disconnected.
}
