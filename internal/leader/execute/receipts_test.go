package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// These are go-ethereum's limits.
const (
	slowestLinkDelay = 2500 * time.Millisecond
	requestWait      = 500 * time.Millisecond
	longestLinkStall = 30 * time.Second
)

func newReceiptScript(t *testing.T) *script {
	s := newScript(t)
	settings := &s.config.Sweep.Settings
	settings.Receipts, settings.ExclusiveChannels, settings.MaxLinkDelay, settings.AbsenceHorizon = true, false, 5*time.Second, timing.FetchHorizon
	s.changeLeader()
	s.advanceTime(2 * time.Second)
	return s
}

func TestReleaseWaitsForFetchOfPreviousBurst(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		s := newReceiptScript(t)
		first := s.addBatch(7)
		s.advanceTime(3 * time.Second)
		require.True(t, first.HasSpread)
		if changesLeader {
			s.changeLeader()
		}
		second := s.addBatch(6)
		s.advanceTime(20 * time.Second)
		require.NotNil(t, second.release)
		require.Greater(t, second.release.StartAt.Sub(first.release.LastEchoAt), requestWait+4*slowestLinkDelay+gossip.FloodWindow)
	}
}

func TestReceiptCheckOutlastsLinkStall(t *testing.T) {
	s := newReceiptScript(t)
	b := s.addBatch(2)
	b.Batch.Receipts = &measurement.ReceiptPlan{Layer: 1, Pairs: [][2]measurement.PeerIndex{{0, 1}}}
	s.advanceTime(time.Minute)
	require.Contains(t, s.checks, b.Batch.ID)
	require.Greater(t, b.Batch.CheckedAt.Sub(b.release.LastEchoAt), longestLinkStall+requestWait+5*slowestLinkDelay)
}

func TestReleaseWaitsForBurstOnStalledLink(t *testing.T) {
	s := newReceiptScript(t)
	s.config.Sweep.Settings.MaxLinkStall = timing.MaxLinkStall
	s.changeLeader()
	s.advanceTime(2 * time.Second)
	first := s.addBatch(7)
	s.advanceTime(25 * time.Second)
	second := s.addBatch(6)
	s.advanceTime(30 * time.Second)
	require.NotNil(t, second.release)
	require.Greater(t, second.release.StartAt.Sub(first.release.LastEchoAt), longestLinkStall+requestWait+4*slowestLinkDelay+gossip.FloodWindow)
}
