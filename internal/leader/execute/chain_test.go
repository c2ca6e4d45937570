package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A joiner that gets the first batch of a channel late must be able to relay no other batch soon after.
func TestNoBatchThatAJoinerRelaysCloselyFollowsANewChannel(t *testing.T) {
	s := newScript(t)
	s.sweep.Settings.MaxLinkDelay = 1900 * time.Millisecond
	for range 4 { // no older channel exists yet
		s.addBatch(1)
	}
	var batches []*batch
	for range 12 {
		batches = append(batches, s.addBatch(1))
	}
	s.advanceTime(5 * time.Second)
	newChannelCount := 0
	for index, first := range batches {
		if first.Slot.ReleaseSequence > 0 {
			continue
		}
		newChannelCount++
		for _, later := range batches[index+1:] {
			if later.Slot.Channel >= first.Slot.Channel {
				require.GreaterOrEqual(t, later.Batch.ReleasedAt.Sub(first.Batch.ReleasedAt), s.sweep.Settings.MaxLinkDelay)
			}
		}
	}
	require.GreaterOrEqual(t, newChannelCount, 4)
}
