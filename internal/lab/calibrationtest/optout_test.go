package calibrationtest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/snapshot"
)

func TestOptOutByAddressOutlastsItsRow(t *testing.T) {
	t.Parallel()
	const address = "opted-out.invalid:1"
	listAliasedPeers := func(s *snapshot.Snapshot) []snapshot.Peer {
		return slices.DeleteFunc(slices.Clone(s.Peers), func(peer snapshot.Peer) bool { return len(peer.Aliases) == 0 })
	}
	removeRows := func(directory *gossip.Directory, first *snapshot.Snapshot) {
		directory.IsOptedOut = func(name string) bool { return name == address }
		for _, peer := range listAliasedPeers(first) {
			directory.Peers = slices.DeleteFunc(directory.Peers, func(entry gossip.DirectoryEntry) bool { return entry.ID == peer.ID })
		}
	}
	listAddress := func(directory *gossip.Directory, _ *snapshot.Snapshot) {
		for index := range directory.Peers {
			directory.Peers[index].AlternateAddresses = []string{address}
		}
	}
	moveToAddress := func(directory *gossip.Directory, first *snapshot.Snapshot) {
		removeRows(directory, first)
		for _, peer := range listAliasedPeers(first) {
			directory.OptedOut = append(directory.OptedOut, gossip.DirectoryEntry{ID: peer.ID, Address: address})
		}
	}
	for name, maps := range map[string][]*snapshot.Snapshot{
		"listed in the first sweep":  runEditedSweeps(t, 0.3, listAddress, removeRows),
		"listed only once opted out": runEditedSweeps(t, 0.3, keepDirectory, moveToAddress, removeRows),
	} {
		aliasedCount := len(listAliasedPeers(maps[0]))
		require.Positive(t, aliasedCount)
		assert.Equal(t, maps[0].CountMappedPeers()-aliasedCount, len(maps[len(maps)-1].Peers), name)
	}
}
