// Package history holds what clients, probers and peers saw of a run, and checks
// it against the mapper's promises. It trusts nothing that a coordinator says
// about itself.
package history

import (
	"time"

	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// History is the record of one run.
type History struct {
	// Sweeps are the final records of the run's sweeps, in order.
	Sweeps []measurement.Sweep
	// Maps has one entry for each published sweep.
	Maps  []Map
	Reads []Read
	// Acknowledged lists the observations that a prober saw acknowledged.
	Acknowledged []Acknowledgement
	// Saved holds the acknowledged or cited observations that were read back.
	Saved map[measurement.ObservationID]*measurement.Observation
	// Counters describe what the peers received.
	Counters truth.Counters
	// HasIncompleteCounters is true if an emulator host failed before its last report.
	HasIncompleteCounters bool
	// Budget and MaxFalseLinks are the settings that the operator gave the mapper.
	Budget        int
	MaxFalseLinks float64
}

// Map is a published snapshot and its comparison with the truth.
type Map struct {
	Snapshot *snapshot.Snapshot
	Score    *score.Report
	// VerificationFailure is empty if the snapshot follows from its evidence archive.
	VerificationFailure string
}

// ReadKind is the request of a Read.
type ReadKind string

// The kinds of read.
const (
	// ReadLatest requests the latest manifest. Number is 0 if there is none.
	ReadLatest ReadKind = "latest"
	// ReadDocument downloads a snapshot whose number has been seen. SHA256 is
	// ChecksumNotFound if the coordinator denied that it exists.
	ReadDocument ReadKind = "document"
	// ReadSweep learns Number from a sweep's record. SHA256 is empty.
	ReadSweep ReadKind = "sweep"
)

// ChecksumNotFound is the Read.SHA256 of an HTTP 404 response.
const ChecksumNotFound = "not found"

// Read is one answered request. A request that failed has no effect and is not recorded.
type Read struct {
	// Reader identifies a client that sends one request at a time.
	Reader      int      `json:"reader"`
	Coordinator string   `json:"coordinator"`
	Kind        ReadKind `json:"kind"`
	Number      uint64   `json:"number"`
	SHA256      string   `json:"sha256,omitempty"`
	// CalledAt and ReturnedAt are readings of one monotonic clock.
	CalledAt   time.Duration `json:"called_at_ns"`
	ReturnedAt time.Duration `json:"returned_at_ns"`
}

// ListLostObservations returns the acknowledged observations that are not saved.
func (h *History) ListLostObservations() []measurement.ObservationID {
	var lost []measurement.ObservationID
	for _, acknowledgement := range h.Acknowledged {
		if !acknowledgement.matchesObservation(h.Saved[acknowledgement.ID]) {
			lost = append(lost, acknowledgement.ID)
		}
	}
	return lost
}
