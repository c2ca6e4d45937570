package devp2p

import (
	"slices"
	"sync"
	"time"
)

// roundTripHistoryLength is about the number of queries in two rounds, so a change of the route ages out.
const roundTripHistoryLength = 64

// roundTripHistory holds the latest round trips of a connection. The zero value is ready for concurrent use.
type roundTripHistory struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (h *roundTripHistory) addSample(roundTrip time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = append(h.samples[max(0, len(h.samples)+1-roundTripHistoryLength):], roundTrip)
}

// getShortest returns the round trip with the least lag. It requires a sample.
func (h *roundTripHistory) getShortest() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Min(h.samples)
}
