package receipt

import (
	"maps"
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
)

const (
	// maxOriginShare limits the origins of a layer, so that the other peers lag behind them.
	maxOriginShare = 0.05
	// followUpCount is the number of layers without any receipt that show a link to have closed.
	followUpCount = 4
)

// ListPairs returns the pairs for the next receipt layer, or none if no candidate needs one.
// They include the rejected pairs that the risk estimate still has to classify.
func (t *Tracker) ListPairs(candidates []Pair) []Pair {
	var listed []Pair
	for _, pair := range candidates {
		if t.CountMissingLayers(pair[0], pair[1]) > 0 && !t.IsRejected(pair[0], pair[1]) {
			listed = append(listed, newPair(pair[0], pair[1]))
		}
	}
	if len(listed) == 0 {
		return nil
	}
	for pair, h := range t.histories {
		mayRecur := h.runLength > 0 && !h.hasRecurred() && h.layerCount < h.runLength+followUpCount
		if h.hasMissingReceipt() && (mayRecur || h.isOneWay() && h.layerCount < t.requiredLayerCount) {
			listed = append(listed, pair)
		}
	}
	slices.SortFunc(listed, func(a, b Pair) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(listed)
}

// ExtendPlan appends a receipt layer for pairs, a result of ListPairs, and chooses the origins among usable.
func (t *Tracker) ExtendPlan(plan measurement.Plan, pairs []Pair, usable []measurement.PeerIndex, random *rand.Rand) measurement.Plan {
	if len(pairs) == 0 {
		return plan
	}
	receipts := &measurement.ReceiptPlan{Layer: len(plan.Layers), Pairs: pairs}
	receipts.Origins = t.chooseOrigins(pairs, usable, random)
	plan.Layers, plan.Origins, plan.Receipts = append(plan.Layers, measurement.Layer{}), slices.Clone(receipts.Origins), receipts
	return plan
}

// chooseOrigins lets the peers lead that have done so least. A peer that leads usually fills
// all adjacent hidden relays with its own version, so that none can bring it another.
func (t *Tracker) chooseOrigins(pairs []Pair, usable []measurement.PeerIndex, random *rand.Rand) []measurement.PeerIndex {
	deficits, conflicts := map[measurement.PeerIndex]int{}, map[measurement.PeerIndex][]measurement.PeerIndex{}
	isUsable := map[measurement.PeerIndex]bool{}
	for _, peer := range usable {
		isUsable[peer] = true
	}
	for _, pair := range pairs {
		h := t.histories[pair]
		if h.hasMissingReceipt() || min(h.leadCounts[0], h.leadCounts[1]) >= minLeadCount || !isUsable[pair[0]] || !isUsable[pair[1]] {
			continue
		}
		for end, peer := range pair {
			deficits[peer], conflicts[peer] = max(deficits[peer], minLeadCount-h.leadCounts[end]), append(conflicts[peer], pair[1-end])
		}
	}
	ordered := slices.Clone(usable)
	random.Shuffle(len(ordered), func(i, j int) { ordered[i], ordered[j] = ordered[j], ordered[i] })
	slices.SortStableFunc(ordered, func(a, b measurement.PeerIndex) int { return deficits[b] - deficits[a] })
	origins := map[measurement.PeerIndex]bool{}
	for _, peer := range ordered {
		hasConflict := slices.ContainsFunc(conflicts[peer], func(partner measurement.PeerIndex) bool { return origins[partner] })
		if !hasConflict && float64(len(origins)) < maxOriginShare*float64(len(usable)) {
			origins[peer] = true
		}
	}
	return slices.Sorted(maps.Keys(origins))
}
