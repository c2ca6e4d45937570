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

func TestBatchWithoutAnOlderChannelWaitsForTheSlowestLinkToAJoiner(t *testing.T) {
	const lateness = 400 * time.Millisecond
	s := newScript(t)
	s.record.Tail.Repeated, s.record.Tail.Outlier = lateness, lateness
	first, second := s.addBatch(1), s.addBatch(1)
	s.advanceTime(5 * time.Second)
	require.Zero(t, first.Slot.ReleaseSequence)
	require.Greater(t, second.release.StartAt.Sub(first.release.LastEchoAt), time.Second+lateness)
}

func TestCopierThatHasNotEchoedIsNoOriginOfTheNextRelease(t *testing.T) {
	const copier = 3
	s := newScript(t)
	s.disconnected.Set(copier)
	s.runBatch()
	s.disconnected.Clear(copier)
	s.chains.tails = nil
	next := s.runBatch() // the second release of the clock test, on a new channel
	require.Empty(t, next.Unstaged)
	require.Len(t, next.Batch.Origins, peerCount-1)
	require.False(t, s.hasInjected(next, copier))
}
