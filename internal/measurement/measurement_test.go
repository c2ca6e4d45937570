package measurement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
)

func TestOnlyAMarkerReplacesADecoyOfNoHigherLevel(t *testing.T) {
	type version struct {
		role  Role
		level uint8
	}
	var versions []version
	for _, level := range []uint8{0, 1, 2, 128, 254, 255} {
		versions = append(versions, version{RoleBlocker, level}, version{RoleSource, level}, version{RoleSink, level})
	}
	for _, percent := range []int{1, 2, 3, 10, 15, 99, 100, 1000} {
		rules := gossip.Rules{ReplaceBumpPercent: percent}
		for _, arriving := range versions {
			for _, held := range versions {
				expected := arriving.role == RoleSource && held.role == RoleSink && arriving.level >= held.level
				actual := rules.CanReplace(arriving.role.Rank(rules, arriving.level), held.role.Rank(rules, held.level))
				require.Equal(t, expected, actual, "bump %d%%, arriving %v, held %v", percent, arriving, held)
			}
		}
	}
}

func TestRosterKeepsIndexesThroughDeparturesAndReturns(t *testing.T) {
	var roster Roster
	applyListing := func(ids ...string) RosterChange {
		var directory gossip.Directory
		for _, id := range ids {
			directory.Peers = append(directory.Peers, gossip.DirectoryEntry{ID: id})
		}
		change := roster.Compare(directory, time.Time{})
		roster.Apply(change)
		return change
	}
	require.Len(t, applyListing("a", "b", "a").Joined, 2)
	require.Equal(t, RosterChange{Joined: []gossip.DirectoryEntry{{ID: "c"}}, Left: []PeerIndex{0}}, applyListing("c", "b"))
	require.Equal(t, 2, roster.CountListed())
	require.Equal(t, RosterChange{Returned: []PeerIndex{0}}, applyListing("a", "b", "c"))
	require.True(t, applyListing("c", "a", "b").IsEmpty())
}

func TestValidateRejectsIndexesOutsideTheBatch(t *testing.T) {
	batch := &Batch{Plan: Plan{Layers: make([]Layer, 2)}, PeerCount: 3}
	require.NoError(t, (&Observation{Peers: []PeerRecord{{Peer: 2}}, Hits: []Hit{{Peer: 2, Layer: 1}}}).Validate(batch))
	for _, observation := range []Observation{{Batch: 1}, {Peers: []PeerRecord{{Peer: 3}}}, {Hits: []Hit{{Source: -1}}}, {Hits: []Hit{{Layer: 2}}}} {
		require.Error(t, observation.Validate(batch))
	}
}
