package hidden

import (
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
)

// originShare is the share of a region's peers at which a release is injected.
const originShare = 0.3

// ChooseOrigins returns the peers of usable, which it reorders, at which to inject a
// release. A hidden relay copies the neighbor that the release reaches it through, and
// releases from a single region vary that neighbor the most.
func (a *Assessment) ChooseOrigins(usable []measurement.PeerIndex, random *rand.Rand) []measurement.PeerIndex {
	if len(usable) == 0 {
		return nil
	}
	entries := a.GetRoster().Peers
	region := entries[usable[random.IntN(len(usable))]].Region
	if random.IntN(2) == 0 {
		region = a.chooseRegionUniformly(usable, random)
	}
	regional := slices.DeleteFunc(usable, func(peer measurement.PeerIndex) bool { return entries[peer].Region != region })
	random.Shuffle(len(regional), func(i, j int) { regional[i], regional[j] = regional[j], regional[i] })
	return slices.Sorted(slices.Values(regional[:max(1, int(originShare*float64(len(regional))))]))
}

func (a *Assessment) chooseRegionUniformly(usable []measurement.PeerIndex, random *rand.Rand) string {
	regions := make([]string, len(usable))
	for index, peer := range usable {
		regions[index] = a.GetRoster().Peers[peer].Region
	}
	slices.Sort(regions)
	regions = slices.Compact(regions)
	return regions[random.IntN(len(regions))]
}
