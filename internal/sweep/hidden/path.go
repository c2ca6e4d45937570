package hidden

import "slices"

const (
	// Only the first maxHolderRank hits of a marker are paths. Later ones have mostly come through other sinks.
	maxHolderRank = 3
	// pathExpiryInterval is the number of batches between two removals of old paths.
	pathExpiryInterval = 16
)

// path is a transit time that markers took between two reachable peers, through unmapped ones.
type path struct {
	// peer is the other end.
	peer    peerIndex
	transit float32
	// count counts the hits in both directions, the latest of which was in lastBatch.
	count, lastBatch uint16
	// isOutbound is true if peer was the sink of one.
	isOutbound bool
}

// pathEnds identifies a path.
type pathEnds struct {
	a, b    peerIndex
	transit float32
}

// addPath adds a hit to both ends, and returns the path's number of hits.
func (t *table) addPath(ends pathEnds) uint16 {
	t.updatePath(ends.b, ends.a, ends.transit)
	outbound := t.updatePath(ends.a, ends.b, ends.transit)
	outbound.isOutbound = true
	return outbound.count
}

// updatePath adds a hit to the path in the list of a.
func (t *table) updatePath(a, b peerIndex, transit float32) *path {
	index := slices.IndexFunc(t.paths[a], func(p path) bool { return p.peer == b && getDistance(p.transit, transit) <= 2*t.noise.window.tolerance })
	if index < 0 {
		index, t.paths[a] = len(t.paths[a]), append(t.paths[a], path{peer: b})
	}
	p := &t.paths[a][index]
	p.count, p.lastBatch = p.count+1, uint16(t.getBatchCount()-1)
	p.transit += (transit - p.transit) / float32(p.count)
	return p
}

// addPaths records the hits of the latest batch, except those that an earlier holder of the marker probably caused.
// It returns the paths from which stars may be seeded.
func (s *starSet) addPaths() (added []pathEnds) {
	t := s.table
	for _, marker := range t.probes[t.batches[len(t.batches)-1].firstProbe:] {
		for rank, h := range marker.hits[:min(len(marker.hits), maxHolderRank)] {
			if slices.ContainsFunc(marker.hits[:rank], func(holder hit) bool { return s.hasPath(pathEnds{holder.sink, h.sink, h.at - holder.at}) }) {
				continue
			}
			// A path is tried again whenever its hits have doubled.
			ends := pathEnds{marker.source, h.sink, h.at - marker.relayedAt}
			if count := t.addPath(ends); count&(count-1) == 0 {
				added = append(added, ends)
			}
		}
	}
	if t.getFirstBatch() > 0 && t.getBatchCount()%pathExpiryInterval == 0 {
		for peer := range t.paths {
			t.paths[peer] = slices.DeleteFunc(t.paths[peer], func(p path) bool { return int(p.lastBatch) < t.getFirstBatch() })
		}
	}
	return added
}

// hasPath reports whether a star explains ends.
func (s *starSet) hasPath(ends pathEnds) bool {
	for _, first := range s.peerLinks[ends.a] {
		if first.delay > ends.transit {
			continue
		}
		for _, second := range s.peerLinks[ends.b] {
			if first.star == second.star && getDistance(first.delay+second.delay, ends.transit) <= s.table.noise.window.tolerance {
				return true
			}
		}
	}
	return false
}
