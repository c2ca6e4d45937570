package history

import (
	"fmt"

	"github.com/anishathalye/porcupine"

	"gossipmap/internal/measurement"
)

func checkSnapshots(h *History) []string {
	violations := append(checkImmutability(h.Reads), checkLatest(h.Reads)...)
	var previous uint64
	for _, sweep := range h.Sweeps {
		if sweep.Outcome != measurement.OutcomePublished {
			continue
		}
		if sweep.Snapshot <= previous {
			violations = append(violations, fmt.Sprintf("sweep %d published number %d after number %d", sweep.ID, sweep.Snapshot, previous))
		}
		previous = sweep.Snapshot
	}
	return violations
}

func checkImmutability(reads []Read) []string {
	var violations []string
	firstReads := map[uint64]Read{}
	for _, read := range reads {
		switch first, exists := firstReads[read.Number]; {
		case read.SHA256 == "":
		case read.SHA256 == ChecksumNotFound:
			violations = append(violations, fmt.Sprintf("%s denied that snapshot %d exists", read.Coordinator, read.Number))
		case !exists:
			firstReads[read.Number] = read
		case first.SHA256 != read.SHA256:
			violations = append(violations, fmt.Sprintf("snapshot %d has SHA-256 %s from %s and %s from %s",
				read.Number, first.SHA256, first.Coordinator, read.SHA256, read.Coordinator))
		}
	}
	return violations
}

// checkLatest checks linearizability against a register that holds the highest
// number that anyone has seen. A publication can raise the number at any time,
// so a read of the latest is legal unless it returns less.
func checkLatest(reads []Read) []string {
	model := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, output any) (bool, any) {
			highest, number := state.(uint64), output.(uint64)
			return input != ReadLatest || number >= highest, max(highest, number)
		},
	}
	operations := make([]porcupine.Operation, len(reads))
	for index, read := range reads {
		operations[index] = porcupine.Operation{
			Input: read.Kind, Output: read.Number, Call: int64(read.CalledAt), Return: int64(read.ReturnedAt),
		}
	}
	if porcupine.CheckOperations(model, operations) {
		return nil
	}
	return []string{"reads of the latest snapshot are not linearizable" + describeStaleRead(reads)}
}

func describeStaleRead(reads []Read) string {
	for _, stale := range reads {
		for _, earlier := range reads {
			if stale.Kind == ReadLatest && earlier.ReturnedAt < stale.CalledAt && earlier.Number > stale.Number {
				return fmt.Sprintf(": %s returned %d to a request sent %v after %s had returned %d",
					stale.Coordinator, stale.Number, stale.CalledAt-earlier.ReturnedAt, earlier.Coordinator, earlier.Number)
			}
		}
	}
	return ""
}
