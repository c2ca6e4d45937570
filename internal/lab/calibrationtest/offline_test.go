package calibrationtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

const offlinePeer, latePeer measurement.PeerIndex = 0, 99

// newHostWithLatePeer tests all peers but latePeer, which is unlisted, until their identity keys are obsolete.
func newHostWithLatePeer(t *testing.T) *host {
	t.Helper()
	h := newHost(t)
	h.config.Roster.Apply(measurement.RosterChange{Left: []measurement.PeerIndex{latePeer}})
	h.dialEntries(0)
	require.NoError(t, h.runFor(71*time.Second))
	return h
}

func TestListedPeerThatIsOfflineDoesNotBlockTheTestsOfLaterPeers(t *testing.T) {
	t.Parallel()
	h := newHostWithLatePeer(t)
	h.config.Roster.Apply(measurement.RosterChange{Returned: []measurement.PeerIndex{latePeer}})
	h.offline.Set(uint(offlinePeer))
	require.NoError(t, h.runFor(15*time.Second))
	h.requireTrueRules(t)
	h.offline.ClearAll()
	require.NoError(t, h.runFor(2*time.Second))
	require.False(t, h.calibrator.MayBeAlias(offlinePeer))
}

func TestClaimsWaitUntilTheConnectionsOfFailedProbersHaveClosed(t *testing.T) {
	t.Parallel()
	h := newHostWithLatePeer(t)
	h.config.Roster.Apply(measurement.RosterChange{Returned: []measurement.PeerIndex{latePeer}})
	h.offline.Set(uint(offlinePeer))
	h.hasFailedProber = true
	require.NoError(t, h.runFor(gossip.IdleTimeout))
	require.Empty(t, h.creditReturnTimes[latePeer])
	require.NoError(t, h.runFor(15*time.Second))
	h.requireTrueRules(t)
}

func TestPeerThatReturnsWithItsOwnUnconfirmedKeysIsNoAlias(t *testing.T) {
	t.Parallel()
	h := newHostWithLatePeer(t)
	h.config.Roster.Apply(measurement.RosterChange{Returned: []measurement.PeerIndex{latePeer}})
	h.answerLossRate = 1
	require.NoError(t, h.runFor(time.Second))
	h.config.Roster.Apply(measurement.RosterChange{Left: []measurement.PeerIndex{offlinePeer}})
	require.NoError(t, h.runFor(time.Second))
	h.answerLossRate = 0
	require.True(t, h.calibrator.MayBeAlias(offlinePeer))
	h.config.Roster.Apply(measurement.RosterChange{Returned: []measurement.PeerIndex{offlinePeer}})
	require.NoError(t, h.runFor(10*time.Second))
	require.False(t, h.calibrator.MayBeAlias(offlinePeer))
	h.requireTrueRules(t)
}
