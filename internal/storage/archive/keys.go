package archive

import (
	"fmt"
	"strconv"
	"strings"

	"gossipmap/internal/measurement"
)

// The key space. A NUMBER has 20 decimal digits, so that keys sort numerically.
const (
	keyLeader           = "leader"             // leaderRecord
	keyAdmission        = "admission"          // admissionRecord
	keyShortage         = "shortage"           // Shortage
	keyResumedRestore   = "resumed"            // time of the last restore that a requested sweep has followed
	keyUnmatchedOptOuts = "unmatched-opt-outs" // sorted entries
	prefixOptOut        = "opt-out/"           // coordinator NAME -> optOutRecord
	prefixState         = "state/"             // NAME -> bytes
	prefixSweep         = "sweep/"             // NUMBER -> measurement.Sweep
	prefixManifest      = "manifest/"          // NUMBER -> manifestRecord
	prefixIndex         = "index/"             // prefixSweep or prefixManifest, NUMBER -> indexBlock
	prefixWithdrawal    = "withdrawal/"        // NUMBER -> snapshot.Withdrawal
	prefixPart          = "part/"              // sweep NUMBER, "/", SHA-256 of a value, "/", index NUMBER -> part of that value
	prefixEvent         = "event/"             // sweep NUMBER, "/", sequence NUMBER -> eventRecord
	prefixEvidence      = "evidence/"          // sweep NUMBER, "/", sequence NUMBER -> result of evidence.EncodeEvent
	prefixEvidencePart  = "evidence-part/"     // as prefixPart, for the values of prefixEvidence
	prefixEvidenceBatch = "evidence-batch/"    // sweep NUMBER, "/", batch NUMBER -> key of the evidence of its result
	prefixChunk         = "chunk/"             // sweep NUMBER, "/", byte offset NUMBER -> part of the JSON document
	prefixObservation   = "observation/"       // sweep NUMBER, "/", observation ID -> measurement.Observation
)

func makeKey[N ~uint64](prefix string, number N) string {
	return fmt.Sprintf("%s%020d", prefix, uint64(number))
}

func makeSweepPrefix(prefix string, id measurement.SweepID) string { return makeKey(prefix, id) + "/" }

func parseKeyNumber(key, prefix string) (uint64, error) {
	return strconv.ParseUint(strings.TrimPrefix(key, prefix), 10, 64)
}

func makeObservationKey(id measurement.ObservationID) (string, error) {
	sweepText, _, _ := strings.Cut(string(id), "-")
	sweepID, err := strconv.ParseUint(sweepText, 10, 64)
	if err != nil {
		return "", fmt.Errorf("observation %q: %w: an ID has the form SWEEP-BATCH-PROBER", id, ErrNotFound)
	}
	return makeSweepPrefix(prefixObservation, measurement.SweepID(sweepID)) + string(id), nil
}

// getLastNumber returns the highest local number under prefix, or 0.
func (a *Archive) getLastNumber(prefix string) (uint64, error) {
	key, _, err := a.node.GetLast(prefix)
	if key == "" || err != nil {
		return 0, err
	}
	return parseKeyNumber(key, prefix)
}
