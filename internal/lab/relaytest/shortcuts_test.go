package relaytest

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
)

// restartRelays leaves each hidden peer with the seed of every filled channel, and controlLength sequences of every control channel.
func (r *recording) restartRelays(controlLength uint32) {
	var messages []gossip.Message
	for _, filled := range slices.Sorted(maps.Keys(r.controlChannels)) {
		messages = append(messages, gossip.Message{Channel: filled, Rank: measurement.BlockerRank})
		for sequence := range controlLength {
			messages = append(messages, gossip.Message{Channel: r.controlChannels[filled], Sequence: sequence, Rank: measurement.BlockerRank})
		}
	}
	for _, id := range r.hiddenIDs {
		r.network.RestartPeer(id, messages...)
	}
}

// Each case gives the relays the state that a shortcut would, and so shows that TestNoSingleRelayBecomesALink can fail.
func TestRelayThatBreaksTheInvariantBecomesALink(t *testing.T) {
	for name, test := range map[string]struct {
		// The relays restart before the first batch on a control channel, or else on a filled one.
		isBeforeControlBatch bool
		controlLength        uint32
	}{
		// One control channel for several fills, a truncated body, or a second injection of the control channel's start.
		"control channel without the fill": {true, 2},
		// A batch on the control channel before the seed has spread.
		"seed after the control batch": {false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := runSweep(t, *firstSeed, func(recorded *recording) func(*release) {
				hasRestarted := false
				return func(released *release) {
					first := released.messages[0]
					isDue := recorded.controlChannels[first.Channel] != 0 && first.Sequence == 1
					if test.isBeforeControlBatch {
						isDue = recorded.filledChannels[first.Channel] != 0 && first.Sequence == 2
					}
					if isDue && !hasRestarted {
						hasRestarted = true
						recorded.restartRelays(test.controlLength)
					}
				}
			}, twoLinksEach)
			require.NotEmpty(t, r.listSingleRelayLinks())
		})
	}
}

// moveFilledChannel gives the control channel of b a second filled channel.
func moveFilledChannel(b *measurement.Batch) {
	pair := b.Channel.Pair
	moved := pair.FilledChannel + 1<<40
	for _, frame := range pair.Frames {
		for index := range frame {
			if frame[index].Channel == pair.FilledChannel {
				frame[index].Channel = moved
			}
		}
	}
	pair.FilledChannel, b.Channel.Slot.Channel = moved, moved
}

// Each case edits the evidence of a real sweep to that of a leader with a shortcut.
func TestVerifierRejectsEachShortcut(t *testing.T) {
	t.Parallel()
	r := runSweep(t, *firstSeed, func(*recording) func(*release) { return func(*release) {} }, twoLinksEach)
	require.NoError(t, verify.CheckSnapshot(r.Snapshot, sweeptest.ListEvents(r.Events)))
	encoded, err := codec.Marshal(r.Events)
	require.NoError(t, err)
	keepBatch := func(*measurement.Batch) {}
	moveControlFirst := func(b *measurement.Batch) {
		slices.SortStableFunc(b.Channel.Pair.Frames[1], func(x, y measurement.Key) int { return int(x.Sequence) - int(y.Sequence) })
	}
	for name, test := range map[string]struct {
		editControl, editFilled func(*measurement.Batch)
		expectedError           string
	}{
		"one long fill":           {keepBatch, func(b *measurement.Batch) { b.Channel.Slot.ReleaseSequence += 7 }, "but the fill covers"},
		"shared control channel":  {keepBatch, moveFilledChannel, "belongs to two pairs"},
		"another order":           {moveControlFirst, moveControlFirst, "does not start with the pair's body"},
		"control before the seed": {func(b *measurement.Batch) { b.Channel.Pair.SeededUntil = b.ReleasedAt.Add(time.Millisecond) }, keepBatch, "before the seed had spread"},
		"repeated start":          {func(b *measurement.Batch) { b.Channel.Slot.ReleaseSequence = 1 }, keepBatch, "repeats sequence 1"},
		"short wait":              {keepBatch, func(b *measurement.Batch) { b.Channel.Pair.FilledAt = b.Channel.Pair.FilledAt.Add(-time.Hour) }, "the batch is not exclusive"},
	} {
		var events []measurement.Event
		require.NoError(t, codec.Unmarshal(encoded, &events))
		for _, batch := range listPairBatches(events) {
			if use, _ := batch.GetPairUse(); use.IsControl {
				test.editControl(batch)
			} else {
				test.editFilled(batch)
			}
		}
		require.ErrorContains(t, verify.CheckSnapshot(r.Snapshot, sweeptest.ListEvents(events)), test.expectedError, name)
	}
}
