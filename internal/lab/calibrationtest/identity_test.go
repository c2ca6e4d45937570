package calibrationtest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// runEditedSweeps maps a static network once for each edit of its directory. An edit gets the first map, or nil.
func runEditedSweeps(t *testing.T, aliasFraction float64, edits ...func(*gossip.Directory, *snapshot.Snapshot)) (maps []*snapshot.Snapshot) {
	t.Helper()
	config := parseScenario(t, "network.peers=30", "network.links=120", "network.churn.links_per_hour=0", "network.churn.peers_per_hour=0",
		fmt.Sprint("network.directory.alias_fraction=", aliasFraction), fmt.Sprint("mapper.sweeps=", len(edits)))
	first := new(simulator.Sweep)
	options := simulator.Options{
		HandleEvent: func(_ measurement.Event, sweep *simulator.Sweep) {
			if first.Snapshot == nil {
				first = sweep
			}
		},
		EditDirectory: func(directory gossip.Directory) gossip.Directory {
			directory.Peers = slices.Clone(directory.Peers)
			for index, entry := range directory.Peers {
				directory.Peers[index].Attributes = map[string]string{"row": entry.ID}
			}
			edits[0](&directory, first.Snapshot)
			edits = edits[1:]
			return directory
		},
	}
	for _, sweep := range runSweeps(t, config, options).Sweeps {
		require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
		require.Empty(t, sweep.Score.ListBrokenPromises())
		maps = append(maps, sweep.Snapshot)
	}
	return maps
}

func keepDirectory(*gossip.Directory, *snapshot.Snapshot) {}

func describeMappedPeers(s *snapshot.Snapshot) map[string]string {
	descriptions := map[string]string{}
	for _, peer := range s.Peers {
		if peer.Status != snapshot.StatusUnknown {
			descriptions[peer.ID] = fmt.Sprint(peer.Region, peer.Attributes)
		}
	}
	return descriptions
}

func TestPeerWithAliasesKeepsIdentityAndOptOut(t *testing.T) {
	t.Parallel()
	hasAliases := func(s *snapshot.Snapshot, id string) bool {
		return slices.ContainsFunc(s.Peers, func(peer snapshot.Peer) bool { return peer.ID == id && len(peer.Aliases) > 0 })
	}
	reverseRows := func(directory *gossip.Directory, _ *snapshot.Snapshot) { slices.Reverse(directory.Peers) }
	breakPublishedIDs := func(directory *gossip.Directory, first *snapshot.Snapshot) {
		for index, entry := range directory.Peers {
			if hasAliases(first, entry.ID) {
				directory.Peers[index].Address = "dead:1"
			} else if _, isMapped := describeMappedPeers(first)[entry.ID]; !isMapped {
				directory.Peers[index].Attributes = nil
			}
		}
	}
	removePublishedIDs := func(directory *gossip.Directory, first *snapshot.Snapshot) {
		breakPublishedIDs(directory, first)
		directory.Peers = slices.DeleteFunc(directory.Peers, func(entry gossip.DirectoryEntry) bool { return hasAliases(first, entry.ID) })
	}
	optOut := func(directory *gossip.Directory, first *snapshot.Snapshot) {
		removePublishedIDs(directory, first)
		directory.IsOptedOut = func(id string) bool { return hasAliases(first, id) }
	}
	maps := runEditedSweeps(t, 0.3, keepDirectory, reverseRows, breakPublishedIDs, removePublishedIDs, optOut, optOut)
	expected := describeMappedPeers(maps[0])
	for _, later := range maps[1:4] {
		require.Equal(t, expected, describeMappedPeers(later))
	}
	for id := range expected {
		if hasAliases(maps[0], id) {
			delete(expected, id)
		}
	}
	for _, later := range maps[4:] {
		require.Equal(t, expected, describeMappedPeers(later))
		require.Len(t, later.Peers, len(expected))
		require.Positive(t, later.Coverage.OptOutCount)
	}
}

func TestRowThatAnswersDescribesPeer(t *testing.T) {
	t.Parallel()
	maps := runEditedSweeps(t, 0, keepDirectory, func(directory *gossip.Directory, _ *snapshot.Snapshot) {
		for index, entry := range directory.Peers[:10] {
			directory.Peers[index] = gossip.DirectoryEntry{
				ID: entry.ID, Address: "dead:1", Region: "asia", Attributes: map[string]string{"row": "dead"},
				AlternateAddresses: []string{entry.Address}, AlternateDescriptions: []gossip.PeerDescription{entry.GetDescription(0)},
			}
		}
	})
	require.Equal(t, describeMappedPeers(maps[0]), describeMappedPeers(maps[1]))
}

func TestMapsOfBrokenCrawlerStayDegraded(t *testing.T) {
	t.Parallel()
	truncateRows := func(directory *gossip.Directory, _ *snapshot.Snapshot) { directory.Peers = directory.Peers[:20] }
	skipRows := func(directory *gossip.Directory, _ *snapshot.Snapshot) {
		directory.Peers, directory.Omissions.SkippedCount = directory.Peers[:25], 5
	}
	maps := runEditedSweeps(t, 0, keepDirectory, truncateRows, truncateRows, skipRows, keepDirectory)
	for index, expected := range []string{"[]", "20 mapped peers, against 30", "20 mapped peers, against 30", "5 of the 30 directory entries", "[]"} {
		require.Contains(t, fmt.Sprint(maps[index].Quality.Reasons), expected)
	}
	require.Equal(t, 5, maps[3].Coverage.SkippedEntryCount)
}
