package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
)

// originShare is the share of a region's peers at which a release is injected.
const originShare = 0.3

// chooseOrigins returns the peers of usable, which it reorders, at which to inject a
// release. A hidden relay copies the neighbor that the release reaches it through, and
// releases from a single region vary that neighbor the most.
func (e *Engine) chooseOrigins(usable []measurement.PeerIndex) []measurement.PeerIndex {
	if len(usable) == 0 {
		return nil
	}
	entries, regions := e.state.GetRoster().Peers, make([]string, len(usable))
	for index, peer := range usable {
		regions[index] = entries[peer].Region
	}
	if e.random.IntN(2) == 0 { // a small region then has the same chance as a large one
		slices.Sort(regions)
		regions = slices.Compact(regions)
	}
	region := regions[e.random.IntN(len(regions))]
	regional := slices.DeleteFunc(usable, func(peer measurement.PeerIndex) bool { return entries[peer].Region != region })
	e.random.Shuffle(len(regional), func(i, j int) { regional[i], regional[j] = regional[j], regional[i] })
	return slices.Sorted(slices.Values(regional[:max(1, int(originShare*float64(len(regional))))]))
}
