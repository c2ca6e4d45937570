package api

import (
	"context"
	"net/http"
	"strconv"

	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
)

func parseSweepID(r *http.Request) (measurement.SweepID, error) {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
	if err != nil {
		return 0, newStatusError(http.StatusBadRequest, "sweep id %q is not a positive integer", r.PathValue("id"))
	}
	return measurement.SweepID(id), nil
}

func (s *server) startSweep(r *http.Request, body []byte) (any, error) {
	var request status.SweepRequest
	if err := decodeBody(body, &request); err != nil {
		return nil, err
	}
	record, err := s.Controller.StartSweep(r.Context(), request)
	return status.Sweep{Sweep: record}, err
}

func (s *server) findSweep(r *http.Request) (measurement.Sweep, error) {
	id, err := parseSweepID(r)
	if err != nil {
		return measurement.Sweep{}, err
	}
	record, err := s.Archive.GetSweep(r.Context(), id)
	record.Reason = redactReason(record.Reason)
	return record, err
}

func (s *server) cancelSweep(r *http.Request, _ []byte) (any, error) {
	record, err := s.findSweep(r)
	if err != nil {
		return nil, err
	}
	return nil, s.Controller.CancelSweep(r.Context(), record.ID)
}

func (s *server) listSweeps(w http.ResponseWriter, r *http.Request) error {
	page, err := parsePage(r)
	if err != nil {
		return err
	}
	records, nextAfter, err := s.Archive.ListSweeps(r.Context(), page)
	if err != nil {
		return err
	}
	for index := range records {
		records[index].Reason = redactReason(records[index].Reason)
	}
	return writePage(w, "sweeps", records, nextAfter)
}

// getSweep omits the progress of a running sweep if the leader does not supply it.
func (s *server) getSweep(w http.ResponseWriter, r *http.Request) error {
	record, err := s.findSweep(r)
	if err != nil {
		return err
	}
	sweep := status.Sweep{Sweep: record}
	if record.Outcome != measurement.OutcomeRunning {
		return writeJSON(w, http.StatusOK, sweep)
	}
	ctx, cancel := context.WithTimeout(r.Context(), progressTimeout)
	defer cancel()
	withProgress, err := s.callLeader(r.WithContext(ctx), nil, func(*http.Request, []byte) (any, error) {
		cluster, err := s.Controller.GetCluster(ctx)
		if cluster.Sweep != nil && cluster.Sweep.ID == record.ID {
			return cluster.Sweep, err
		}
		return sweep, err
	})
	if err != nil {
		return writeJSON(w, http.StatusOK, sweep)
	}
	return writeJSON(w, http.StatusOK, withProgress)
}

func (s *server) getObservation(w http.ResponseWriter, r *http.Request) error {
	id := measurement.ObservationID(r.PathValue("id"))
	observation, err := s.Archive.GetKeptObservation(r.Context(), id)
	if err != nil {
		return err
	}
	observation.SavedID = id
	return writeJSON(w, http.StatusOK, observation)
}
