package pair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

func TestFramesHaveTheOrderOfTheFillAtEveryBudget(t *testing.T) {
	for budget := 3; budget <= 48; budget++ {
		var lastChannel uint64
		allocateChannel := func() uint64 { lastChannel++; return lastChannel }
		previous, pairCount := &layout{}, 0
		for index := range 7 {
			frame := newFillLayout(previous.head, index < 5, budget, allocateChannel)
			require.LessOrEqual(t, len(frame.keys), budget)
			require.Zero(t, frame.keys[len(frame.keys)-1].Sequence, "a peer with a gap must confirm the frame")
			if head := previous.head; head != nil {
				filled := func(sequence int) measurement.Key {
					return measurement.Key{Channel: head.FilledChannel, Sequence: uint32(sequence)}
				}
				var body []measurement.Key
				for sequence := 2; sequence <= head.BlockerCount; sequence++ {
					body = append(body, filled(sequence))
				}
				body = append(body, measurement.Key{Channel: head.ControlChannel, Sequence: 1}, filled(head.BlockerCount+1))
				if head.BlockerCount == 1 { // the only blocker carries a layer, so it precedes the control message
					body[0], body[1] = body[1], body[0]
				}
				require.Equal(t, []measurement.Key{filled(0), filled(1), {Channel: head.ControlChannel}}, previous.keys[len(previous.keys)-headLength:])
				require.Equal(t, body, frame.keys[:len(body)])
				require.GreaterOrEqual(t, len(previous.keys), len(frame.keys), "a limit that truncates the body must truncate the head")
				require.LessOrEqual(t, 1+head.BlockerCount+1, budget, "the release, the blockers and one replacement share a window")
				require.EqualValues(t, head.FilledChannel, frame.body)
				pairCount++
			}
			previous = frame
		}
		require.Equal(t, map[bool]int{false: 3, true: 5}[budget >= minCombinedBudget], pairCount, "budget %d", budget)
	}
}
