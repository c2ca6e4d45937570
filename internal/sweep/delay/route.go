package delay

import (
	"slices"

	"gossipmap/snapshot"
)

const (
	// plateauLength is the number of consecutive round trips that show a route's delay.
	plateauLength = 4
	// Lag also varies the round trips that it lengthens, so a plateau is discounted by a multiple of its range.
	discountPerRange = 3
	// A route change must exceed minRouteChangePerJitter times the jitter, or times minAccuracy if that is more.
	minRouteChangePerJitter = 5
)

// plateauTracker finds the highest steady level of a connection's round trips.
type plateauTracker struct {
	recent [plateauLength]float64
	// level is the smallest round trip of the plateau with the highest discountedLevel.
	level, discountedLevel float64
}

func (p *plateauTracker) addRoundTrip(roundTrip float64) {
	copy(p.recent[1:], p.recent[:])
	p.recent[0] = roundTrip
	level := slices.Min(p.recent[:])
	if discounted := level - discountPerRange*(slices.Max(p.recent[:])-level); discounted > p.discountedLevel {
		p.level, p.discountedLevel = level, discounted
	}
}

// computeMinRouteChange returns the most by which jitter, or the queues of a typical batch, change a round trip.
func computeMinRouteChange(jitter float64, roundTripChanges []changeSummary) float64 {
	tails := make([]float64, len(roundTripChanges))
	for index, changes := range roundTripChanges {
		tails[index] = changes.tail
	}
	return max(minRouteChangePerJitter*max(jitter, minAccuracy), computeQuantile(tails, 0.5))
}

// coverRouteChanges widens the bounds of a link by the largest lasting change of the round trip to either
// of its peers. The fit has one leg for each connection, which is then wrong by up to that change.
func (f *offsetFit) coverRouteChanges(link *linkSamples, delay snapshot.Delay, minChange float64) snapshot.Delay {
	registry, change := f.model.registry, 0.0
	for _, peer := range link.peers {
		for _, index := range registry.peerConnections[peer] {
			if entry := &registry.connections[index]; entry.plateau.discountedLevel-entry.minRoundTrip > minChange {
				change = max(change, entry.plateau.level-entry.minRoundTrip)
			}
		}
	}
	return newDelay(delay.Lower-change, delay.Estimate, delay.Upper+change)
}
