package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"gossipmap/internal/lab/score"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// maxListedViolations is the number of violations that one error describes.
const maxListedViolations = 5

// One error for each promise. Check wraps them.
var (
	ErrLostObservation      = errors.New("an acknowledged observation was lost")
	ErrInvalidEvidence      = errors.New("a link lacks two independent saved probes")
	ErrInconsistentSnapshot = errors.New("readers saw inconsistent snapshots")
	ErrBudgetExceeded       = errors.New("a peer received more than its budget")
	ErrGuess                = errors.New("the mapper stated what it had not measured")
)

// Verdict is the result of checking one promise.
type Verdict struct {
	Promise string
	// Err is nil if the promise was not seen broken.
	Err error
	// IsUnchecked is true if the history lacks the records that could show a violation.
	IsUnchecked bool
}

// Check returns one verdict for each promise.
func (h *History) Check() []Verdict {
	budget := newVerdict("budget", ErrBudgetExceeded, score.ListOperatorBudgetViolations(h.Counters, h.Budget))
	budget.IsUnchecked = h.HasIncompleteCounters
	return []Verdict{
		h.CheckDurability(),
		newVerdict("two probes", ErrInvalidEvidence, checkEvidence(h)),
		newVerdict("snapshots", ErrInconsistentSnapshot, checkSnapshots(h)),
		budget,
		newVerdict("never guess", ErrGuess, checkStatements(h)),
	}
}

func newVerdict(promise string, sentinel error, violations []string) Verdict {
	if len(violations) == 0 {
		return Verdict{Promise: promise}
	}
	if omittedCount := len(violations) - maxListedViolations; omittedCount > 0 {
		violations = append(violations[:maxListedViolations], fmt.Sprintf("and %d more", omittedCount))
	}
	return Verdict{Promise: promise, Err: fmt.Errorf("%w: %s", sentinel, strings.Join(violations, "; "))}
}

// CheckDurability is the part of Check that needs only Acknowledged and Saved.
func (h *History) CheckDurability() Verdict {
	var violations []string
	for _, id := range h.ListLostObservations() {
		violations = append(violations, string(id))
	}
	verdict := newVerdict("saved", ErrLostObservation, violations)
	verdict.IsUnchecked = len(h.Acknowledged) == 0
	return verdict
}

func checkEvidence(h *History) []string {
	var violations []string
	for _, published := range h.Maps {
		violations = append(violations, published.describeViolations("links with invalid evidence", published.Score.InvalidEvidence)...)
		for _, link := range published.Snapshot.Links {
			for _, proof := range link.Evidence {
				if !containsProof(h.Saved[proof.ObservationID], published.Snapshot.Peers, &link, &proof) {
					violations = append(violations, fmt.Sprintf("link %q-%q of snapshot %d cites %s, which is not saved or lacks the echo",
						link.A, link.B, published.Snapshot.Number, proof.ObservationID))
				}
			}
		}
	}
	return violations
}

// containsProof reports whether observation holds the sink's echo of the source's marker.
func containsProof(observation *measurement.Observation, peers []snapshot.Peer, link *snapshot.Link, proof *snapshot.Evidence) bool {
	if observation == nil || observation.Batch != proof.BatchID || observation.Prober != proof.Prober {
		return false
	}
	sink := link.A
	if proof.Source == link.A {
		sink = link.B
	}
	hasID := func(index measurement.PeerIndex, id string) bool {
		return index >= 0 && int(index) < len(peers) && peers[index].ID == id
	}
	return slices.ContainsFunc(observation.Hits, func(hit measurement.Hit) bool {
		return int(hit.Layer) == proof.Layer && hasID(hit.Peer, sink) && hasID(hit.Source, proof.Source)
	})
}

// checkStatements permits false links only if the operator's max_false_links does.
func checkStatements(h *History) []string {
	var violations []string
	for _, published := range h.Maps {
		if published.VerificationFailure != "" {
			violations = append(violations, fmt.Sprintf("verify snapshot %d: %s", published.Snapshot.Number, published.VerificationFailure))
		}
		if float64(published.Score.FalseLinks.Count) > h.MaxFalseLinks {
			violations = append(violations, published.describeViolations("false links", published.Score.FalseLinks)...)
		}
		violations = append(violations, published.describeViolations("false absences", published.Score.FalseAbsences)...)
		violations = append(violations, published.describeViolations("misreported peers", published.Score.MisreportedPeers)...)
		violations = append(violations, published.describeViolations("window errors", published.Score.WindowErrors)...)
	}
	for _, sweep := range h.Sweeps {
		if sweep.Outcome == measurement.OutcomeRefused && sweep.Reason == "" {
			violations = append(violations, fmt.Sprintf("sweep %d was refused without a reason", sweep.ID))
		}
	}
	return violations
}

func (m Map) describeViolations(name string, violations score.Violations) []string {
	if violations.Count == 0 {
		return nil
	}
	return []string{fmt.Sprintf("snapshot %d has %d %s (%s)", m.Snapshot.Number, violations.Count, name, strings.Join(violations.Examples, ", "))}
}
