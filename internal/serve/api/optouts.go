package api

import (
	"errors"
	"net/http"
	"time"

	"gossipmap/internal/platform/security"
	"gossipmap/internal/status"
	"gossipmap/internal/timing"
)

func (s *server) listOptOuts(w http.ResponseWriter, r *http.Request) error {
	list, err := s.Archive.ListOptOuts(r.Context())
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, list)
}

// getOptOutSummary names entries only to an administrator.
func (s *server) getOptOutSummary(r *http.Request) (status.OptOutSummary, error) {
	list, err := s.Archive.ListLocalOptOuts()
	summary := list.GetSummary()
	if s.Access.Authorize(r, security.PermissionAdmin) != nil {
		summary.UnmatchedEntries = nil
	}
	return summary, err
}

// removeOptOut gives the coordinators the time to read a file that was edited just before the request.
func (s *server) removeOptOut(r *http.Request, _ []byte) (any, error) {
	err := s.Archive.RemoveOptOut(r.Context(), r.PathValue("entry"))
	if errors.Is(err, status.ErrOptOutListed) {
		time.Sleep(3 * timing.OptOutPollInterval)
		err = s.Archive.RemoveOptOut(r.Context(), r.PathValue("entry"))
	}
	return nil, err
}
