package channel

import (
	"gossipmap/internal/leader/pacing"
	"gossipmap/internal/measurement"
)

// A fill frame has the body [C1, F2, ...] of one pair and the head [F0, F1, C0] of the next. A peer that
// has C0 has accepted a whole frame, and so accepts a body in one piece. docs/hidden-relays.md has the argument.

const (
	headLength = 3
	// Below minCombinedBudget, a body and a head take separate frames, which leaves a pair more layers.
	minCombinedBudget = 8
	// The batches on a pair are released from these sequences on.
	filledReleaseSequence  = 1
	controlReleaseSequence = 2
)

// Frame is a list of blockers that is injected in one piece. The last one has sequence 0, so that every peer relays it.
type Frame struct {
	Keys []measurement.Key
	// Body is the pair that the frame completes, or 0. Head is the pair that it starts, or nil.
	Body measurement.PairID `cbor:",omitempty"`
	Head *Head              `cbor:",omitempty"`
	// Seeds lists the pairs whose filled channels it seeds.
	Seeds []measurement.PairID `cbor:",omitempty"`
	// Spares lists its channels that belong to no pair.
	Spares []uint64 `cbor:",omitempty"`
}

// Head describes a pair before its first frame.
type Head struct {
	ControlChannel, FilledChannel uint64
	LayerCount                    int
}

// IsFill reports whether the frame has a part of a fill.
func (f *Frame) IsFill() bool { return f.Body != 0 || f.Head != nil }

// GetSlot returns the slot whose release confirms the frame.
func (f *Frame) GetSlot() measurement.Slot {
	return measurement.Slot{Channel: f.Keys[len(f.Keys)-1].Channel}
}

func (f *Frame) addSpare(id uint64) {
	f.Keys, f.Spares = append(f.Keys, measurement.Key{Channel: id}), append(f.Spares, id)
}

// countPairLayers returns the layers of a pair that is filled at budget.
func countPairLayers(budget int) int {
	if budget < minCombinedBudget {
		return budget - 2
	}
	return min(budget-1-headLength, pacing.MaxLayerCount)
}

// newFillFrame returns a frame of at most budget messages. It has the body of previous unless that is nil,
// and a new head if needsHead and the budget leaves room. Spare channels replace what it lacks.
func newFillFrame(previous *Head, needsHead bool, budget int, allocateChannel func() uint64) *Frame {
	frame, layerCount := &Frame{}, countPairLayers(budget)
	length := layerCount + 1 + headLength
	if budget < minCombinedBudget {
		length, needsHead = budget, needsHead && previous == nil
	}
	if previous != nil {
		frame.Body, frame.Keys = measurement.PairID(previous.FilledChannel), []measurement.Key{{Channel: previous.ControlChannel, Sequence: 1}}
		for layerIndex := range uint32(previous.LayerCount) {
			frame.Keys = append(frame.Keys, measurement.Key{Channel: previous.FilledChannel, Sequence: filledReleaseSequence + 1 + layerIndex})
		}
	}
	if !needsHead {
		frame.addSpare(allocateChannel())
		return frame
	}
	for len(frame.Keys) < length-headLength {
		frame.addSpare(allocateChannel())
	}
	filled, control := allocateChannel(), allocateChannel()
	frame.Head = &Head{ControlChannel: control, FilledChannel: filled, LayerCount: layerCount}
	frame.Keys = append(frame.Keys, measurement.Key{Channel: filled}, measurement.Key{Channel: filled, Sequence: 1}, measurement.Key{Channel: control})
	return frame
}
