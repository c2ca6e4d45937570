package calibrationtest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
)

func TestStalledFloodFramesKeepTheBudgetAcrossLeaderChanges(t *testing.T) {
	t.Parallel()
	config := parseScenario(t, "network.channel_expiry=20s", `faults=[{at: 2300ms, action: kill, target: prober, count: 3, duration: 5s},
		{at: 3500ms, action: kill, target: leader, duration: 1s}, {at: 23s, action: kill, target: leader, duration: 1s}]`)
	result, err := simulator.Run(t.Context(), config, simulator.Options{TimeLimit: time.Minute})
	require.NoError(t, err)
	requireNoHarm(t, result.Network)
	require.Equal(t, config.Network.FloodLimit, getFinalBudget(result.Sweeps[0]))
}

func TestReturningEntryGetsNoMessageWhileItsAliasIsInUse(t *testing.T) {
	t.Parallel()
	h := newHost(t, "network.directory.alias_fraction=0.1")
	findEntry := func(id string) measurement.PeerIndex {
		return measurement.PeerIndex(slices.IndexFunc(h.config.Roster.Peers, func(entry gossip.DirectoryEntry) bool { return entry.ID == id }))
	}
	peers := h.network.BuildTruth().Peers
	aliased := peers[slices.IndexFunc(peers, func(peer truth.Peer) bool { return len(peer.Aliases) > 0 })]
	first, second := findEntry(aliased.ID), findEntry(aliased.Aliases[0])
	ordinary := findEntry(peers[slices.IndexFunc(peers, func(peer truth.Peer) bool { return len(peer.Aliases) == 0 })].ID)

	h.config.Roster.Apply(measurement.RosterChange{Left: []measurement.PeerIndex{second}})
	h.dialEntries(0)
	require.NoError(t, h.runFor(70*time.Second))
	h.config.Roster.Apply(measurement.RosterChange{Left: []measurement.PeerIndex{first, ordinary}, Returned: []measurement.PeerIndex{second}})
	require.NoError(t, h.runFor(70*time.Second))

	messageCount := len(h.creditReturnTimes[first])
	h.config.Roster.Apply(measurement.RosterChange{Returned: []measurement.PeerIndex{ordinary}})
	require.NoError(t, h.runFor(2*time.Second))
	require.False(t, h.calibrator.MayBeAlias(ordinary))

	h.config.Roster.Apply(measurement.RosterChange{Returned: []measurement.PeerIndex{first}})
	var refusal *measurement.RefusalError
	require.ErrorAs(t, h.runFor(2*time.Second), &refusal)
	require.Equal(t, calibrate.RefusalAlias, refusal.Code)
	require.True(t, h.calibrator.MayBeAlias(first))
	require.Len(t, h.creditReturnTimes[first], messageCount)
}
