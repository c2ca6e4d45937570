package pair

import (
	"slices"

	"gossipmap/internal/leader/pacing"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
)

// A fill frame has the body [F2, ..., C1, Fn] of one pair and the head [F0, F1, C0] of the next. Fn carries no layer, so a peer that
// has both messages of C has the blockers of all layers, and a full pool evicts C first. A body with one blocker is [F2, C1].
// docs/hidden-relays.md has the argument.

const (
	headLength = 3
	// Below minCombinedBudget, a body and a head take separate frames, which leaves a pair more layers.
	minCombinedBudget = 8
	// The batches on a pair are released from these sequences on.
	filledReleaseSequence  = 1
	controlReleaseSequence = 2
)

// layout describes a frame until its release. Its last key has sequence 0, or follows all lower ones, so that every peer relays it.
type layout struct {
	kind source.Kind
	keys []measurement.Key
	// body is the pair that the frame completes, or 0. head is the pair that it starts, or nil.
	body measurement.PairID
	head *Head
	// seeds lists the pairs whose filled channels it seeds, and spares its channels that belong to no pair.
	seeds  []measurement.PairID
	spares []uint64
	// unpaired is the unpaired channel that it fills, or 0.
	unpaired uint64
}

// Head describes a pair before its first frame.
type Head struct {
	ControlChannel, FilledChannel uint64
	// BlockerCount is the number of the body's messages on FilledChannel.
	BlockerCount int
}

func (h *Head) listBodyKeys() (keys []measurement.Key) {
	for index := range uint32(h.BlockerCount) {
		keys = append(keys, measurement.Key{Channel: h.FilledChannel, Sequence: filledReleaseSequence + 1 + index})
	}
	return slices.Insert(keys, countLayers(h.BlockerCount), measurement.Key{Channel: h.ControlChannel, Sequence: 1})
}

// countLayers returns the layers of a pair whose body has blockerCount blockers.
func countLayers(blockerCount int) int { return max(1, blockerCount-1) }

func (f *layout) addSpare(id uint64) {
	f.keys, f.spares = append(f.keys, measurement.Key{Channel: id}), append(f.spares, id)
}

// countBlockers returns the Head.BlockerCount of a pair that is filled at budget.
func countBlockers(budget int) int {
	if budget < minCombinedBudget {
		return max(1, budget-3) // leaves room for the release, one sink role, and one of an earlier batch
	}
	return min(budget/2, pacing.MaxLayerCount) // leaves a peer sink roles in half of the layers, in this batch and in an earlier one
}

// newFillLayout returns a frame of at most budget messages. It has the body of previous unless that is nil,
// and a new head if needsHead and the budget leaves room. Spare channels replace what it lacks.
func newFillLayout(previous *Head, needsHead bool, budget int, allocateChannel func() uint64) *layout {
	frame, blockerCount := &layout{kind: source.KindFill}, countBlockers(budget)
	length := blockerCount + 1 + headLength
	if budget < minCombinedBudget {
		length, needsHead = budget, needsHead && previous == nil
	}
	if previous != nil {
		frame.body, frame.keys = measurement.PairID(previous.FilledChannel), previous.listBodyKeys()
	}
	if !needsHead {
		frame.addSpare(allocateChannel())
		return frame
	}
	for len(frame.keys) < length-headLength {
		frame.addSpare(allocateChannel())
	}
	filled, control := allocateChannel(), allocateChannel()
	frame.head = &Head{ControlChannel: control, FilledChannel: filled, BlockerCount: blockerCount}
	frame.keys = append(frame.keys, measurement.Key{Channel: filled}, measurement.Key{Channel: filled, Sequence: 1}, measurement.Key{Channel: control})
	return frame
}
