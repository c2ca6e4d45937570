package hidden

import (
	"cmp"
	"slices"
)

const (
	// noEntry is the entry of an activation whose marker came over none of the star's links.
	noEntry = -1
	// A burst that leads all others by parentLeadShare of the tolerance is the one that a star copies.
	parentLeadShare = 0.4
	// A peer within centerShare of the tolerance of a star may be the branch point itself.
	centerShare = 0.6
)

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
	supportRefuted support = iota
	supportNone
	// A true link fails up to a quarter of the activations with supportLikely, and about 1% of those with supportVerified.
	supportLikely
	supportVerified
)

// activation is a probe whose marker a star seems to have relayed.
type activation struct {
	probe probeIndex
	batch int32
	slot
	// entry is the index of the link over which the marker reached the star, or noEntry. Its peer is the source or a sink.
	entry int
	// relayedAt is when the hidden peer relayed the marker.
	relayedAt float32
	// isPlausible is true if there is an entry, and the star may have copied a decoy that the marker replaces.
	isPlausible bool
	// isPredicted is true if the source's burst reached the star clearly before all others.
	isPredicted bool
	// isAmbiguous is true if a sink passed that may be the branch point.
	isAmbiguous bool
	// passWeight and failureWeight add up the weights of the star's sinks.
	passWeight, failureWeight int32
}

// classifyCell returns the outcome at a peer whose link to the star has the given delay.
func (a *activation) classifyCell(c *cell, delay float32, w window) outcome {
	switch lateness := c.hitAt - a.relayedAt - delay; {
	case c.kind < kindSink || !a.canReplace(c.slot):
		return outcomeNone
	case lateness > w.timeout || c.probe != a.probe && lateness > 2*w.tolerance:
		// Lag delays the echo of the due marker, but seldom lets another overtake it. Where most sinks are
		// hit, a long timeout alone would hide most failures, and a star would grow until it has all peers.
		return outcomeFailure
	case c.kind == kindHit && c.probe == a.probe && lateness <= w.tolerance && lateness >= -w.tolerance:
		return outcomePass
	default:
		return outcomeNone
	}
}

// getSupport omits own, which is the outcome that the sums have, with ownWeight, for the sink in question.
// A plausible entry counts as much as a pass of the core, and so does a prediction.
func (a *activation) getSupport(own outcome, ownWeight int32) support {
	passWeight, failureWeight := a.passWeight, a.failureWeight
	switch own {
	case outcomePass:
		passWeight -= ownWeight
	case outcomeFailure:
		failureWeight -= ownWeight
	}
	weight := passWeight - 2*failureWeight
	if a.isPlausible {
		weight += coreWeight
	}
	if a.isPredicted {
		weight += coreWeight
	}
	switch {
	case weight >= 3*coreWeight:
		return supportVerified
	case weight >= 2*coreWeight:
		return supportLikely
	case weight > 0 || a.isPlausible && failureWeight-passWeight < coreWeight:
		return supportNone
	default:
		return supportRefuted
	}
}

func (w window) isAtCenter(l *link) bool { return l.delay <= centerShare*w.tolerance }

// arrival is a marker that the peer of a link echoed as a sink.
type arrival struct {
	probe probeIndex
	link  int32
	// relayedAt is when the star relayed the marker, if it sent it to the peer. forwardedAt is that time if it got it from the peer.
	relayedAt, forwardedAt float32
}

// column holds what the peers of a star's links showed in one batch.
type column struct {
	arrivals []arrival
	// predicted is the probe of the source whose burst the star has probably copied, or 0.
	predicted probeIndex
	// coreBurstAt is when the first burst over a link of the core reached the star.
	coreBurstAt float32
}

// findActivations returns the activations of the star of links from firstBatch on. The result is valid until the next call.
func (w *workspace) findActivations(links []link, firstBatch int) []activation {
	w.activations, w.rows = w.activations[:0], w.rows[:0]
	for index := range links {
		w.rows = append(w.rows, w.table.rows[links[index].peer])
	}
	defer w.numberLinks(links)()
	for batch := firstBatch; batch < w.table.getBatchCount(); batch++ {
		w.readColumn(links, batch)
		arrivals, predicted := w.column.arrivals, w.column.predicted
		if predicted != 0 && !slices.ContainsFunc(arrivals, func(other arrival) bool { return other.probe == predicted }) {
			w.addActivation(links, predicted, nil)
		}
		for len(arrivals) > 0 {
			groupSize, marker := groupArrivals(arrivals), arrivals[0].probe
			if groupSize > 1 || w.linkNumbers[w.table.probes[marker].source] != 0 {
				w.addActivation(links, marker, arrivals[:groupSize])
			}
			arrivals = arrivals[groupSize:]
		}
	}
	w.stepCount += len(links) * (w.table.getBatchCount() - firstBatch + 4*len(w.activations))
	return w.activations
}

func (w *workspace) readColumn(links []link, batch int) {
	read := column{arrivals: w.column.arrivals[:0], coreBurstAt: never}
	firstAt, secondAt, parent := never, never, &w.rows[0][batch]
	for index, row := range w.rows {
		c, l := &row[batch], &links[index]
		if c.kind >= kindSink && c.probe != 0 {
			read.arrivals = append(read.arrivals, arrival{c.probe, int32(index), c.hitAt - l.delay, c.hitAt + l.delay})
		}
		at := float32(c.burstTime) + l.delay
		if l.isCore && at < read.coreBurstAt {
			read.coreBurstAt = at
		}
		if at < firstAt {
			firstAt, secondAt, parent = at, firstAt, c
		} else if at < secondAt {
			secondAt = at
		}
	}
	if parent.kind == kindSource && secondAt-firstAt > parentLeadShare*w.window.tolerance {
		read.predicted = parent.probe
	}
	w.column = read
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

// addActivation adds the probe of arrivals if two links agree on the time at which the star relayed it, or if it is predicted.
func (w *workspace) addActivation(links []link, index probeIndex, arrivals []arrival) {
	sent := &w.table.probes[index]
	a, tolerance := activation{probe: index, batch: sent.batch, slot: sent.slot}, w.window.tolerance
	agreeing, source := mean{count: 1}, int(w.linkNumbers[sent.source])-1
	if source >= 0 {
		dueAt := sent.relayedAt + links[source].delay
		agreeing, a.entry = averageArrivals(arrivals, dueAt, tolerance), source
		agreeing.addValue(dueAt)
	}
	if int(agreeing.count) < len(arrivals) {
		first := slices.MinFunc(arrivals, func(x, y arrival) int { return cmp.Compare(x.forwardedAt, y.forwardedAt) })
		forwarded := averageArrivals(arrivals, first.forwardedAt, tolerance)
		if getDistance(first.relayedAt, first.forwardedAt) > tolerance { // else the mean has that link
			forwarded.addValue(first.forwardedAt)
		}
		if forwarded.count > agreeing.count {
			agreeing, a.entry = forwarded, int(first.link)
		}
	}
	for other := 0; other < len(arrivals) && int(agreeing.count) < len(arrivals); other++ {
		if relayed := averageArrivals(arrivals, arrivals[other].relayedAt, tolerance); relayed.count > agreeing.count {
			agreeing, a.entry = relayed, noEntry
		}
	}
	if a.isPredicted = index == w.column.predicted && a.entry == source; agreeing.count > 1 || a.isPredicted {
		a.relayedAt = agreeing.getValue()
		w.weighOutcomes(links, &a)
		w.activations = append(w.activations, a)
	}
}

func (w *workspace) weighOutcomes(links []link, a *activation) {
	for index, row := range w.rows {
		c, l := &row[a.batch], &links[index]
		if c.kind == kindBlocker || !a.canReplace(c.slot) {
			continue
		}
		mayBeParent := float32(c.burstTime)+l.delay-w.window.tolerance <= w.column.coreBurstAt
		if a.entry != noEntry && mayBeParent && (c.probe == a.probe || c.hitAt+l.delay >= a.relayedAt) {
			a.isPlausible = true
		}
		switch result := a.classifyCell(c, l.delay, w.window); {
		case index == a.entry:
		case result == outcomePass:
			a.passWeight, a.isAmbiguous = a.passWeight+l.getWeight(), a.isAmbiguous || w.window.isAtCenter(l)
		case result == outcomeFailure:
			a.failureWeight += l.getWeight()
		}
	}
}

// averageArrivals returns the mean of the relay times within tolerance of center.
func averageArrivals(arrivals []arrival, center, tolerance float32) (average mean) {
	for _, other := range arrivals {
		if getDistance(other.relayedAt, center) <= tolerance {
			average.addValue(other.relayedAt)
		}
	}
	return average
}
