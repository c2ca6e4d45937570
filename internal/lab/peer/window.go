package peer

import (
	"math"
	"slices"
	"time"

	"gossipmap/gossip"
)

// inlineArrivalCount covers the frames of a second on a typical connection.
const inlineArrivalCount = 4

// Window counts arrivals in a sliding gossip.FloodWindow. The zero value is empty.
type Window struct {
	// times and counts are parallel and unordered. They spare most frames a cache miss.
	times  [inlineArrivalCount]time.Duration
	counts [inlineArrivalCount]uint16
	// overflow holds the arrivals for which no element was free, or is nil.
	overflow *arrivalList
}

type arrival struct {
	at    time.Duration
	count int
}

type arrivalList struct {
	// arrivals is ordered by time, and total is the sum of its counts.
	arrivals []arrival
	total    int
}

// addArrivals records count arrivals and returns the total in the window that
// ends at the latest arrival. An arrival exactly one window earlier is outside.
func (w *Window) addArrivals(at time.Duration, count int) int {
	start := max(at, w.times[0], w.times[1], w.times[2], w.times[3]) - gossip.FloodWindow
	total, freeIndex := 0, -1
	if list := w.overflow; list != nil {
		start = max(start, list.arrivals[len(list.arrivals)-1].at-gossip.FloodWindow)
		list.removeUntil(start)
		if total = list.total; len(list.arrivals) == 0 {
			w.overflow = nil
		}
	}
	for index := range inlineArrivalCount {
		if w.times[index] > start && w.counts[index] > 0 {
			total += int(w.counts[index])
		} else {
			freeIndex = index
		}
	}
	switch {
	case at <= start || count == 0:
		return total
	case freeIndex >= 0 && count <= math.MaxUint16:
		w.times[freeIndex], w.counts[freeIndex] = at, uint16(count)
	case w.overflow == nil:
		w.overflow = &arrivalList{[]arrival{{at, count}}, count}
	default:
		w.overflow.insertArrival(arrival{at, count})
	}
	return total + count
}

func (l *arrivalList) insertArrival(added arrival) {
	index := len(l.arrivals)
	for index > 0 && l.arrivals[index-1].at > added.at {
		index--
	}
	l.arrivals, l.total = slices.Insert(l.arrivals, index, added), l.total+added.count
}

func (l *arrivalList) removeUntil(end time.Duration) {
	for len(l.arrivals) > 0 && l.arrivals[0].at <= end {
		l.arrivals, l.total = l.arrivals[1:], l.total-l.arrivals[0].count
	}
}
