package receipt

import "time"

// A hidden neighbor of both ends carries any marker, so only receipts show that a link
// existed on one side of the instant. Each end must lead a layer on each side.

// SetInstant makes all layers so far precede instant. One that has no result yet counts for neither
// side if it was released earlier, because a new link also delivers the versions of earlier layers.
func (t *Tracker) SetInstant(instant time.Time) {
	if t == nil {
		return
	}
	t.instant, t.pendingOrigins = instant, nil
	for pair, h := range t.histories {
		h.hasEarlierLeads, h.earlierLayerCount, h.laterLeadCounts = h.hasLeads(), h.layerCount, [2]int{}
		t.histories[pair] = h
	}
}

func (h history) hasLeads() bool { return min(h.leadCounts[0], h.leadCounts[1]) > 0 }

// NeedsLeads reports whether the next instant should wait for further layers of the pair.
func (t *Tracker) NeedsLeads(pair Pair) bool {
	return t != nil && !t.IsRejected(pair[0], pair[1]) && !t.histories[newPair(pair[0], pair[1])].hasLeads()
}

// IsLate reports whether only a later instant could confirm the pair.
func (t *Tracker) IsLate(pair Pair) bool {
	return t != nil && !t.instant.IsZero() && !t.histories[newPair(pair[0], pair[1])].hasEarlierLeads
}
