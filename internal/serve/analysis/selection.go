package analysis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"gossipmap/internal/directory/attribute"
	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

func getAttribute(peer *snapshot.Peer, name string) string {
	if name == query.RegionAttribute {
		return peer.Region
	}
	return peer.Attributes[name]
}

func (g *graph) findPeer(id string) (int, bool) {
	return slices.BinarySearchFunc(g.peers, id, func(peer snapshot.Peer, id string) int { return cmp.Compare(peer.ID, id) })
}

func (g *graph) markPeers(peers []int) []bool {
	isMarked := make([]bool, len(g.peers))
	for _, peer := range peers {
		isMarked[peer] = true
	}
	return isMarked
}

// groupPeers returns the peers with each value of an attribute. Those without it have the value "".
func (g *graph) groupPeers(name string) (map[string][]int, error) {
	name = attribute.Fold(name)
	groups, names := map[string][]int{}, map[string]bool{query.RegionAttribute: true}
	for peer := range g.peers {
		value := getAttribute(&g.peers[peer], name)
		groups[value] = append(groups[value], peer)
		for other := range g.peers[peer].Attributes {
			names[other] = true
		}
	}
	if !names[name] {
		return nil, fmt.Errorf("%w: no measured peer has the attribute %q; the attributes are %s", ErrInvalidOptions, name, formatKeys(names))
	}
	return groups, nil
}

func formatKeys[Value any](values map[string]Value) string {
	const maxKeyCount = 10
	keys := slices.Sorted(maps.Keys(values))
	if len(keys) > maxKeyCount {
		return fmt.Sprintf("%q and %d more", keys[:maxKeyCount], len(keys)-maxKeyCount)
	}
	return fmt.Sprintf("%q", keys)
}

// splitTerm splits NAME=VALUE at the first "=" that follows the name of an attribute, or else at the first one.
func (g *graph) splitTerm(term string) (name, value string, hasValue bool) {
	names := map[string]string{query.RegionAttribute: ""}
	for index := range g.peers {
		maps.Copy(names, g.peers[index].Attributes)
	}
	for index, character := range term {
		if character != '=' {
			continue
		}
		if _, exists := names[attribute.Fold(term[:index])]; exists {
			return term[:index], term[index+1:], true
		}
	}
	return strings.Cut(term, "=")
}

// selectPeers fails on any term that selects no peer: a misspelling must not look like a harmless removal.
func (a *Analyzer) selectPeers(selection finding.Selection) (isSelected []bool, count int, _ error) {
	var peers []int
	for _, id := range selection.Peers {
		neighborhood, err := a.index.GetNeighborhood(id)
		if err != nil {
			return nil, 0, err
		}
		peer, isAnalyzed := a.graph.findPeer(neighborhood.Peer.ID)
		if !isAnalyzed {
			return nil, 0, fmt.Errorf("%w: peer %q is %s and has no measured link", ErrInvalidOptions, id, neighborhood.Peer.Status)
		}
		peers = append(peers, peer)
	}
	for _, term := range selection.Attributes {
		name, value, hasValue := a.graph.splitTerm(term)
		if !hasValue {
			return nil, 0, fmt.Errorf("%w: attribute %q is not NAME=VALUE", ErrInvalidOptions, term)
		}
		groups, err := a.graph.groupPeers(name)
		if err != nil {
			return nil, 0, err
		}
		var spellings attribute.Spellings
		for known := range groups {
			spellings.Unify(known)
		}
		group := groups[spellings.Unify(value)]
		if group == nil {
			return nil, 0, fmt.Errorf("%w: no measured peer has the %s %q; the values are %s", ErrInvalidOptions, name, value, formatKeys(groups))
		}
		peers = append(peers, group...)
	}
	if len(peers) == 0 {
		return nil, 0, fmt.Errorf("%w: a selection requires a peer or an attribute", ErrInvalidOptions)
	}
	slices.Sort(peers)
	peers = slices.Compact(peers)
	return a.graph.markPeers(peers), len(peers), nil
}
