package hidden

import "slices"

// A star probably copies its nearest origin if that is at most maxParentLead, in ms, slower than its nearest neighbor of all.
const maxParentLead = 15

// outcome compares a cell with a marker that is due at its peer.
type outcome uint8

const (
	// outcomeNone means that the peer was no sink of the marker, or that an earlier hit had taken its decoy.
	outcomeNone outcome = iota
	outcomePass
	outcomeFailure
)

// support states how well the other links of a star show that it held a marker.
type support uint8

const (
	// supportRefuted means that another sink of the layer failed.
	supportRefuted support = iota
	supportNone
	// supportLikely means that the source was the nearest origin of the star, or that one other sink passed. That
	// is no verification, because a hidden peer that has copied a decoy holds a marker only in one layer.
	supportLikely
	supportVerified
)

// activation is a probe whose marker a star seems to have relayed.
type activation struct {
	probe  probeIndex
	batch  int32
	source peerIndex
	slot
	// relayedAt is when the hidden peer relayed the marker.
	relayedAt float32
	// isDirect is true if the source is linked to the star, and that link explains relayedAt.
	isDirect bool
	// isPredicted is true if no known link brings the star an earlier burst than that of the source.
	isPredicted bool
	// passCounts and failureCounts count the star's sinks in each layer.
	passCounts, failureCounts [maxLayerCount]uint16
	// sourceBit and passBits hold the partnerBit of the source, and of the sinks that passed.
	sourceBit, passBits uint64
}

// classifyCell returns the outcome at a peer whose link to the star has the given delay.
func (a *activation) classifyCell(c *cell, delay float32, w window) outcome {
	switch lateness := c.hitAt - a.relayedAt - delay; {
	case c.kind != kindSink || !a.canReplace(c.slot):
		return outcomeNone
	case lateness > w.timeout:
		return outcomeFailure
	case c.probe == a.probe && lateness <= w.tolerance && lateness >= -w.tolerance:
		return outcomePass
	default:
		return outcomeNone
	}
}

// getSupport omits own, which is the outcome that the counts have for the sink in question.
func (a *activation) getSupport(sink slot, own outcome) support {
	passCounts, failureCounts, index := a.passCounts, a.failureCounts, sink.getFirstLayer()
	switch own {
	case outcomePass:
		passCounts[index]--
	case outcomeFailure:
		failureCounts[index]--
	}
	var passCount, failureCount, passedLayerCount uint16
	for other, count := range passCounts {
		passCount, failureCount, passedLayerCount = passCount+count, failureCount+failureCounts[other], passedLayerCount+min(1, count)
	}
	switch {
	case passedLayerCount >= 2 && passCount > 2*failureCount:
		return supportVerified
	case passCounts[index] > 1+failureCounts[index] || passCounts[index] == 1 && failureCount == 0 && a.isDirect:
		return supportVerified
	case failureCounts[index] > 0:
		return supportRefuted
	case ((passCount > 0 || a.isPredicted) && failureCount == 0 || passCounts[index] > 0) && a.isDirect:
		return supportLikely
	default:
		return supportNone
	}
}

// isRefuted reports whether failures are at least as many as passes in every layer.
func (a *activation) isRefuted() bool {
	for index, count := range a.passCounts {
		if count > a.failureCounts[index] {
			return false
		}
	}
	return a.failureCounts != [maxLayerCount]uint16{}
}

// arrival is a hit at a neighbor of a star.
type arrival struct {
	probe probeIndex
	// relayedAt is when the star relayed the marker, if it did.
	relayedAt float32
}

// findActivations returns the activations of the star of links from firstBatch on. The result is valid until the next call.
func (w *workspace) findActivations(links []link, firstBatch int) []activation {
	w.activations, w.rows = w.activations[:0], w.rows[:0]
	minDelay := never
	for index := range links {
		minDelay = min(minDelay, links[index].delay)
		w.rows, w.linkNumbers[links[index].peer] = append(w.rows, w.table.rows[links[index].peer]), int32(index+1)
	}
	for batch := firstBatch; batch < w.table.getBatchCount(); batch++ {
		arrivals, predicted, parentDelay := w.arrivals[:0], probeIndex(0), minDelay+maxParentLead
		for index, row := range w.rows {
			if c := &row[batch]; c.isHit() {
				arrivals = append(arrivals, arrival{c.probe, c.hitAt - links[index].delay})
			} else if c.kind != kindSink && c.kind != kindBlocker && links[index].delay < parentDelay {
				predicted, parentDelay = c.probe, links[index].delay
			}
		}
		if predicted != 0 && !slices.ContainsFunc(arrivals, func(other arrival) bool { return other.probe == predicted }) {
			w.addActivation(links, predicted, nil, true)
		}
		for w.arrivals = arrivals; len(arrivals) > 0; {
			groupSize := groupArrivals(arrivals)
			w.addActivation(links, arrivals[0].probe, arrivals[:groupSize], arrivals[0].probe == predicted)
			arrivals = arrivals[groupSize:]
		}
	}
	for index := range links {
		w.linkNumbers[links[index].peer] = 0
	}
	w.stepCount += len(links) * (w.table.getBatchCount() + 4*len(w.activations))
	return w.activations
}

// groupArrivals moves the arrivals of the first one's probe to the front, and returns their number.
func groupArrivals(arrivals []arrival) int {
	count := 1
	for index := 1; index < len(arrivals); index++ {
		if arrivals[index].probe == arrivals[0].probe {
			arrivals[count], arrivals[index] = arrivals[index], arrivals[count]
			count++
		}
	}
	return count
}

// addActivation adds the probe of arrivals if two of them agree on a time, or one agrees with the source's link.
func (w *workspace) addActivation(links []link, index probeIndex, arrivals []arrival, isPredicted bool) {
	marker := &w.table.probes[index]
	a := activation{probe: index, isPredicted: isPredicted, batch: marker.batch, source: marker.source, slot: marker.slot}
	bestCount := 1
	if number := w.linkNumbers[marker.source]; number != 0 {
		dueAt := marker.relayedAt + links[number-1].delay
		if count, sum := sumArrivals(arrivals, dueAt, w.window.tolerance); count > 0 || isPredicted {
			bestCount, a.relayedAt, a.isDirect = count+1, (sum+dueAt)/float32(count+1), true
		}
	}
	for index := 0; index < len(arrivals) && bestCount < len(arrivals); index++ {
		if count, sum := sumArrivals(arrivals, arrivals[index].relayedAt, w.window.tolerance); count > bestCount {
			bestCount, a.relayedAt = count, sum/float32(count)
			number := w.linkNumbers[marker.source]
			a.isDirect = number != 0 && getDistance(a.relayedAt, marker.relayedAt+links[number-1].delay) <= w.window.tolerance
		}
	}
	if bestCount < 2 && !a.isDirect {
		return
	}
	if a.sourceBit = getPartnerBit(len(links) + int(a.source)%otherPartnerCount); a.isDirect {
		a.sourceBit = getPartnerBit(int(w.linkNumbers[a.source] - 1))
	}
	for index, row := range w.rows {
		c := &row[a.batch]
		switch a.classifyCell(c, links[index].delay, w.window) {
		case outcomePass:
			a.passCounts[c.getFirstLayer()]++
			a.passBits |= getPartnerBit(index)
		case outcomeFailure:
			a.failureCounts[c.getFirstLayer()]++
		}
	}
	w.activations = append(w.activations, a)
}

// otherPartnerCount is the number of bits that the sources outside a star share.
const otherPartnerCount = 32

// getPartnerBit returns the bit of the link at index in a set of partners. In a large star links share bits, which only lowers a count.
func getPartnerBit(index int) uint64 { return 1 << (index % 64) }

// sumArrivals returns the number and the sum of the times within tolerance of center.
func sumArrivals(arrivals []arrival, center, tolerance float32) (count int, sum float32) {
	for _, other := range arrivals {
		if getDistance(other.relayedAt, center) <= tolerance {
			count, sum = count+1, sum+other.relayedAt
		}
	}
	return count, sum
}
