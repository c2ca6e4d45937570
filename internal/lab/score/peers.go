package score

import (
	"cmp"
	"slices"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
	"gossipmap/snapshot"
)

// checkPeers returns, by a peer's ID in history, the ID under which it is mapped.
func (r *Report) checkPeers(published *snapshot.Snapshot, history *truth.Truth, config *scenario.Scenario) map[string]string {
	peersByID := make(map[string]*truth.Peer, len(history.Peers))
	for index, peer := range history.Peers {
		peersByID[peer.ID] = &history.Peers[index]
		for _, alias := range peer.Aliases {
			peersByID[alias] = &history.Peers[index]
		}
	}
	canHaveDeadEntries := config == nil || config.Network.Directory.DeadFraction > 0
	mappedIDs := make(map[string]string, len(published.Peers))
	for _, peer := range published.Peers {
		switch actual := peersByID[peer.ID]; {
		case peer.AliasOf != "" && (actual == nil || actual != peersByID[peer.AliasOf]):
			r.MisreportedPeers.addViolation("%q is stated to be an alias of %q, but is not", peer.ID, peer.AliasOf)
		case peer.Status == snapshot.StatusUnknown && (actual != nil || canHaveDeadEntries):
		case actual == nil:
			r.MisreportedPeers.addViolation("peer %q has status %s, but is not in the truth", peer.ID, peer.Status)
		case actual.Kind != truth.KindNormal && !actual.Delisted.After(published.Window.Start.Time()):
			r.MisreportedPeers.addViolation("peer %q is %s, but has status %s", peer.ID, actual.Kind, peer.Status)
		case mappedIDs[actual.ID] != "":
			r.MisreportedPeers.addViolation("one peer is mapped as both %q and %q", mappedIDs[actual.ID], peer.ID)
		default:
			mappedIDs[actual.ID] = peer.ID
		}
	}
	return mappedIDs
}

// renamePeers returns a copy of history that has the IDs of the map, which can be aliases.
func renamePeers(history *truth.Truth, mappedIDs map[string]string) *truth.Truth {
	renamed := &truth.Truth{Peers: slices.Clone(history.Peers), Links: slices.Clone(history.Links)}
	for index, peer := range renamed.Peers {
		renamed.Peers[index].ID = cmp.Or(mappedIDs[peer.ID], peer.ID)
	}
	for index, link := range renamed.Links {
		renamed.Links[index].A, renamed.Links[index].B = cmp.Or(mappedIDs[link.A], link.A), cmp.Or(mappedIDs[link.B], link.B)
	}
	return renamed
}
