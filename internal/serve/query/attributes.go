package query

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"gossipmap/internal/directory/attribute"
	"gossipmap/snapshot"
)

// RegionAttribute names Peer.Region, even for a peer that has an attribute of this name.
const RegionAttribute = "region"

// ErrNoMatchingID means that a table of attributes describes no peer of the snapshot.
var ErrNoMatchingID = errors.New("no id of the attributes is a peer")

// WithAttributes returns a copy of x whose peers also have attributesByID, which take precedence
// over the directory's. The row of a peer takes precedence over those of its aliases.
// unlistedIDs holds, in ascending order, the IDs that the snapshot does not list.
func (x *Index) WithAttributes(attributesByID map[string]map[string]string) (_ *Index, unlistedIDs []string, _ error) {
	for id := range attributesByID {
		if _, isListed := x.peerIndexes[id]; !isListed {
			unlistedIDs = append(unlistedIDs, id)
		}
	}
	slices.Sort(unlistedIDs)
	if len(unlistedIDs) == len(attributesByID) {
		return nil, nil, fmt.Errorf("%w of snapshot %d: the first ids are %q", ErrNoMatchingID, x.Snapshot.Number, unlistedIDs[:min(3, len(unlistedIDs))])
	}
	labelled, content := *x, *x.Snapshot
	content.Peers = normalizePeers(x.Peers, attributesByID)
	labelled.Snapshot, labelled.Peers = &content, content.Peers
	return &labelled, unlistedIDs, nil
}

// normalizePeers returns peers with attributesByID added, with folded attribute names, and
// with the first spelling of each value.
func normalizePeers(peers []snapshot.Peer, attributesByID map[string]map[string]string) []snapshot.Peer {
	regions := &attribute.Spellings{}
	foldedNames, spellingsByName := map[string]string{}, map[string]*attribute.Spellings{RegionAttribute: regions}
	addAttributes := func(peer *snapshot.Peer, added map[string]string) {
		if peer.Attributes == nil && len(added) > 0 {
			peer.Attributes = make(map[string]string, len(added))
		}
		for _, name := range slices.Sorted(maps.Keys(added)) {
			folded, isKnown := foldedNames[name]
			if !isKnown {
				folded = attribute.Fold(name)
				foldedNames[name], spellingsByName[folded] = folded, cmp.Or(spellingsByName[folded], &attribute.Spellings{})
			}
			peer.Attributes[folded] = spellingsByName[folded].Unify(added[name])
		}
	}
	normalized := slices.Clone(peers)
	for index, original := range peers {
		peer := &normalized[index]
		peer.Region, peer.Attributes = regions.Unify(peer.Region), nil
		addAttributes(peer, original.Attributes)
		for _, id := range append(slices.Clip(peer.Aliases), peer.ID) {
			addAttributes(peer, attributesByID[id])
			if region, exists := attributesByID[id][RegionAttribute]; exists {
				peer.Region = regions.Unify(region)
			}
		}
	}
	return normalized
}
