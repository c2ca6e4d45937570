package pairs

import "gossipmap/internal/measurement"

// Coverage is the set of pairs that one layer tests: each sink with each source
// whose level is at least the sink's.
type Coverage struct {
	sinks, sources Set
	levels         []uint8
	// sourcesFrom[l] holds the sources at level l or above, and sinksUpTo[l] the
	// sinks at level l or below.
	sourcesFrom, sinksUpTo []Set
}

// NewCoverage returns the coverage of a layer. levels is indexed by peer. The
// coverage retains all three arguments.
func NewCoverage(sinks, sources Set, levels []uint8) *Coverage {
	c := &Coverage{sinks: sinks, sources: sources, levels: levels}
	levelCount := 1
	for _, level := range levels {
		levelCount = max(levelCount, int(level)+1)
	}
	c.sourcesFrom, c.sinksUpTo = splitByLevel(sources, levels, levelCount), splitByLevel(sinks, levels, levelCount)
	for level := 1; level < levelCount; level++ {
		c.sinksUpTo[level].AddAll(c.sinksUpTo[level-1])
		c.sourcesFrom[levelCount-1-level].AddAll(c.sourcesFrom[levelCount-level])
	}
	return c
}

func splitByLevel(peers Set, levels []uint8, levelCount int) []Set {
	wordCount := countWords(len(levels))
	sets, words := make([]Set, levelCount), make(Set, levelCount*wordCount)
	for level := range sets {
		sets[level] = words[level*wordCount : (level+1)*wordCount]
	}
	for peer := range peers.All() {
		sets[levels[peer]].Add(peer)
	}
	return sets
}

// GetPartners returns the read-only set of peers whose pair with peer is tested.
// It is nil if peer is neither a sink nor a source.
func (c *Coverage) GetPartners(peer measurement.PeerIndex) Set {
	switch {
	case c.sinks.Contains(peer):
		return c.sourcesFrom[c.levels[peer]]
	case c.sources.Contains(peer):
		return c.sinksUpTo[c.levels[peer]]
	default:
		return nil
	}
}
