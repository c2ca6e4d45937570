package query

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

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
	labelled.Snapshot, content.Peers = &content, slices.Clone(content.Peers)
	for index, peer := range content.Peers {
		merged := map[string]string{}
		maps.Copy(merged, peer.Attributes)
		for _, id := range append(slices.Clone(peer.Aliases), peer.ID) {
			maps.Copy(merged, attributesByID[id])
		}
		content.Peers[index].Attributes = merged
	}
	return &labelled, unlistedIDs, nil
}
