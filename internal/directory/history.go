package directory

import (
	"maps"
	"slices"
	"strings"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

const (
	// baselineLifetime is the time after which a network that has really shrunk gets good maps again.
	baselineLifetime = 7 * 24 * time.Hour
	// maxHistorySize keeps the text of a History within one transaction of the store.
	maxHistorySize   = 8 << 20
	maxAddressesSize = 4 << 20
	maxOptOutSize    = 1 << 20
)

// History is what earlier maps have shown about the directory. It is stored as CBOR, keyed by field name.
type History struct {
	// BaselinePeerCount is the number of mapped peers in the latest map that was not degraded for
	// missing peers. That map ended at BaselineAt.
	BaselinePeerCount int
	BaselineAt        time.Time
	// BaselineNetwork is the network name of that map.
	BaselineNetwork string
	// Peers holds those that have had several ids, the most recently mapped first.
	Peers []AliasedPeer
	// Addresses holds the addresses that the directory last listed for each id of Peers.
	Addresses map[string][]string
	// OptOutAddresses holds, for each id, the addresses under which the opt-out list has matched it.
	OptOutAddresses map[string][]string `cbor:",omitempty"`
}

// AliasedPeer is a peer with all ids under which it has answered or was published.
type AliasedPeer struct {
	measurement.KnownPeer
	IDs []string
	// Network is the network name of the peer's maps. It is nil from an earlier release, until AddMap.
	Network *string `cbor:",omitempty"`
}

func (p AliasedPeer) isInNetwork(network string) bool {
	return p.Network == nil || *p.Network == network
}

// AddMap adds the latest map. It is idempotent.
func (h *History) AddMap(manifest snapshot.Manifest, peers []snapshot.Peer) {
	h.updateBaseline(manifest, (&snapshot.Snapshot{Peers: peers}).CountMappedPeers())
	answering := slices.DeleteFunc(slices.Clone(peers), func(peer snapshot.Peer) bool { return peer.Status == snapshot.StatusUnknown && len(peer.Aliases) == 0 })
	isAssigned := map[string]bool{}
	for _, peer := range answering {
		for _, id := range listIDs(peer) {
			isAssigned[id] = true
		}
	}
	network := manifest.Provenance.Network
	earlier, otherPeers := h.selectNetwork(network), h.listPeersOfOtherNetworks(network, answering)
	earlierByID := earlier.indexPeers()
	h.Peers = nil
	for _, peer := range answering {
		ids := listIDs(peer)
		for _, id := range listIDs(peer) {
			ids = appendUnassigned(ids, earlierByID[id].IDs, isAssigned)
		}
		h.addPeer(measurement.KnownPeer{ID: peer.ID, PeerDescription: gossip.PeerDescription{Region: peer.Region, Attributes: peer.Attributes}}, ids, network)
	}
	for _, peer := range earlier.Peers {
		h.addPeer(peer.KnownPeer, appendUnassigned(nil, peer.IDs, isAssigned), network)
	}
	h.Peers = append(h.Peers, otherPeers...)
	h.limitSize()
	peersByID := h.indexPeers()
	maps.DeleteFunc(h.Addresses, func(id string, _ []string) bool { return peersByID[id].IDs == nil })
}

// selectNetwork returns a history that has only the Peers of network.
func (h *History) selectNetwork(network string) *History {
	return &History{Peers: slices.DeleteFunc(slices.Clone(h.Peers), func(peer AliasedPeer) bool { return !peer.isInNetwork(network) })}
}

// listPeersOfOtherNetworks omits those with the ids of several peers in mapped.
// The rest still apply to opt-outs, because the network may only have been renamed.
func (h *History) listPeersOfOtherNetworks(network string, mapped []snapshot.Peer) []AliasedPeer {
	mappedIDs := map[string]string{}
	for _, peer := range mapped {
		for _, id := range listIDs(peer) {
			mappedIDs[id] = peer.ID
		}
	}
	return slices.DeleteFunc(slices.Clone(h.Peers), func(peer AliasedPeer) bool {
		matchedIDs := map[string]bool{}
		for _, id := range peer.IDs {
			if mappedID, isMapped := mappedIDs[id]; isMapped {
				matchedIDs[mappedID] = true
			}
		}
		return peer.isInNetwork(network) || len(matchedIDs) > 1
	})
}

// updateBaseline makes a map the baseline unless it is withdrawn or may lack peers.
func (h *History) updateBaseline(manifest snapshot.Manifest, peerCount int) {
	quality := manifest.Quality
	hasAllPeers := quality.Grade != snapshot.GradeDegraded || len(quality.Weakens) > 0 && !slices.Contains(quality.Weakens, snapshot.ResultChurn)
	if hasAllPeers && manifest.Withdrawal.Reason == "" {
		h.BaselinePeerCount, h.BaselineAt, h.BaselineNetwork = peerCount, manifest.Window.End.Time(), manifest.Provenance.Network
	}
}

// IsBaselineWithdrawn reports whether manifests show the map of the baseline as withdrawn.
func (h *History) IsBaselineWithdrawn(manifests []snapshot.Manifest) bool {
	return slices.ContainsFunc(manifests, func(m snapshot.Manifest) bool {
		return m.Withdrawal.Reason != "" && m.Window.End.Time().Equal(h.BaselineAt)
	})
}

// ReplaceWithdrawnBaseline selects the baseline again from manifests, in ascending order, if its map is withdrawn.
func (h *History) ReplaceWithdrawnBaseline(manifests []snapshot.Manifest) {
	if !h.IsBaselineWithdrawn(manifests) {
		return
	}
	h.BaselinePeerCount = 0
	for _, manifest := range manifests {
		h.updateBaseline(manifest, manifest.MappedPeerCount)
	}
}

// AddAddresses records the addresses of the entries that have aliases in h or in mapped, the
// peers of a map that AddMap will add. It reports whether h has changed.
func (h *History) AddAddresses(entries []gossip.DirectoryEntry, mapped []snapshot.Peer) (hasChanged bool) {
	peersByID, size := h.indexPeers(), 0
	for _, peer := range mapped {
		for _, alias := range peer.Aliases {
			peersByID[peer.ID], peersByID[alias] = AliasedPeer{}, AliasedPeer{}
		}
	}
	getSize := func(id string, addresses []string) int {
		return len(id)*min(1, len(addresses)) + len(strings.Join(addresses, ""))
	}
	if h.Addresses == nil {
		h.Addresses = map[string][]string{}
	}
	for id, addresses := range h.Addresses {
		size += getSize(id, addresses)
	}
	for _, entry := range entries {
		if _, hasAliases := peersByID[entry.ID]; !hasAliases {
			continue
		}
		previous, addresses := h.Addresses[entry.ID], append([]string{entry.Address}, entry.AlternateAddresses...)
		if newSize := size - getSize(entry.ID, previous) + getSize(entry.ID, addresses); newSize <= maxAddressesSize && !slices.Equal(previous, addresses) {
			h.Addresses[entry.ID], size, hasChanged = addresses, newSize, true
		}
	}
	return hasChanged
}

// AddOptOuts records the addresses of listing.OptedOut that the opt-out list names, and removes
// those that it no longer names. It reports whether h has changed.
func (h *History) AddOptOuts(listing gossip.Directory) (hasChanged bool) {
	if listing.IsOptedOut == nil {
		return false
	}
	matched, size := map[string][]string{}, 0
	addMatches := func(id string, addresses []string) {
		for _, address := range addresses {
			if newSize := size + len(id) + len(address); newSize <= maxOptOutSize && listing.IsOptedOut(address) && !slices.Contains(matched[id], address) {
				matched[id], size = append(matched[id], address), newSize
			}
		}
	}
	for id, addresses := range h.OptOutAddresses {
		addMatches(id, addresses)
	}
	for _, entry := range listing.OptedOut {
		addMatches(entry.ID, append([]string{entry.Address}, entry.AlternateAddresses...))
	}
	hasChanged = !maps.EqualFunc(h.OptOutAddresses, matched, slices.Equal)
	h.OptOutAddresses = matched
	return hasChanged
}

func listIDs(peer snapshot.Peer) []string { return append([]string{peer.ID}, peer.Aliases...) }

func appendUnassigned(ids, candidates []string, isAssigned map[string]bool) []string {
	for _, id := range candidates {
		if !isAssigned[id] {
			ids, isAssigned[id] = append(ids, id), true
		}
	}
	return ids
}

func (h *History) addPeer(known measurement.KnownPeer, ids []string, network string) {
	if len(ids) > 1 {
		h.Peers = append(h.Peers, AliasedPeer{known, ids, &network})
	}
}

func (h *History) limitSize() {
	size := 0
	h.Peers = slices.DeleteFunc(h.Peers, func(peer AliasedPeer) bool {
		for _, text := range append([]string{peer.ID, peer.Region}, peer.IDs...) {
			size += len(text)
		}
		for name, value := range peer.Attributes {
			size += len(name) + len(value)
		}
		return size > maxHistorySize
	})
}

func (h *History) indexPeers() map[string]AliasedPeer {
	peersByID := map[string]AliasedPeer{}
	for _, peer := range h.Peers {
		for _, id := range peer.IDs {
			peersByID[id] = peer
		}
	}
	return peersByID
}

// RemoveOptedOut returns listing without the known aliases of the peers that have opted out.
func (h *History) RemoveOptedOut(listing gossip.Directory) gossip.Directory {
	if listing.IsOptedOut == nil {
		return listing
	}
	isOptedOut := func(id string) bool {
		return listing.IsOptedOut(id) || slices.ContainsFunc(slices.Concat(h.Addresses[id], h.OptOutAddresses[id]), listing.IsOptedOut)
	}
	isAlias := h.findAliases(isOptedOut)
	kept := slices.DeleteFunc(slices.Clone(listing.Peers), func(entry gossip.DirectoryEntry) bool {
		return isAlias[entry.ID] || slices.ContainsFunc(h.OptOutAddresses[entry.ID], listing.IsOptedOut)
	})
	listing.Peers, listing.Omissions.OptOutCount = kept, listing.Omissions.OptOutCount+len(listing.Peers)-len(kept)
	return listing
}

// findAliases returns all ids of the Peers that have a selected id. Peers of different networks can share ids.
func (h *History) findAliases(isSelected func(id string) bool) map[string]bool {
	isAlias := map[string]bool{}
	for count := -1; count < len(isAlias); isSelected = func(id string) bool { return isAlias[id] } {
		count = len(isAlias)
		for _, peer := range h.Peers {
			if slices.ContainsFunc(peer.IDs, isSelected) {
				for _, id := range peer.IDs {
					isAlias[id] = true
				}
			}
		}
	}
	return isAlias
}

// FindKnownPeers returns measurement.RosterChange.KnownPeers for entries. An earlier description
// only stands in for the rows that entries lack, and only with attributes that entries still use.
func (h *History) FindKnownPeers(entries []gossip.DirectoryEntry, network string) map[string]measurement.KnownPeer {
	if len(entries) == 0 || len(h.Peers) == 0 {
		return nil
	}
	isListed, isUsedName := map[string]bool{}, map[string]bool{}
	for _, entry := range entries {
		isListed[entry.ID] = true
		for name := range entry.Attributes {
			isUsedName[name] = true
		}
	}
	known := map[string]measurement.KnownPeer{}
	for id, peer := range h.selectNetwork(network).indexPeers() {
		if !slices.ContainsFunc(peer.IDs, func(id string) bool { return !isListed[id] }) {
			known[id] = measurement.KnownPeer{ID: peer.ID}
		} else if isListed[id] {
			peer.Attributes = maps.Clone(peer.Attributes)
			maps.DeleteFunc(peer.Attributes, func(name, _ string) bool { return !isUsedName[name] })
			known[id] = peer.KnownPeer
		}
	}
	return known
}

// GetBaseline returns measurement.DirectorySummary.BaselinePeerCount for sweep.
func (h *History) GetBaseline(sweep *measurement.Sweep) int {
	if sweep.StartedAt.Sub(h.BaselineAt) > baselineLifetime || sweep.Provenance.Network != h.BaselineNetwork {
		return 0
	}
	return h.BaselinePeerCount
}
