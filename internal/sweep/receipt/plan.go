package receipt

import (
	"math"
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
)

// followUpCount is the number of layers without any receipt that show a link to have closed.
const followUpCount = 4

// slowPairGain is the least gain of a lead whose pair still lacks direct transits. It is that of a third lead.
const slowPairGain = 1.0 / 16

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
		mayRecur := h.hasPassedLead && !h.hasRecurred() && h.layerCount < h.runLength+followUpCount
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
	receipts.Origins = t.chooseOrigins(pairs, plan.Layers, usable, random)
	t.pendingOrigins = append(t.pendingOrigins, receipts.Origins)
	plan.Layers, plan.Origins, plan.Receipts = append(plan.Layers, measurement.Layer{}), slices.Clone(receipts.Origins), receipts
	return plan
}

func (t *Tracker) countPendingLeads(peer, partner measurement.PeerIndex) (count int) {
	for _, origins := range t.pendingOrigins {
		_, isOrigin := slices.BinarySearch(origins, peer)
		if _, isPartnerOrigin := slices.BinarySearch(origins, partner); isOrigin && !isPartnerOrigin {
			count++
		}
	}
	return count
}

// lead is an end of a pair, with the gains of making it the pair's only origin or its only delayed peer.
type lead struct {
	partner           measurement.PeerIndex
	gain, partnerGain float64
}

// chooseOrigins returns a greedy maximum directed cut. The gain of a lead falls with the leads that its end has had since the instant.
// A delayed sink times no marker, so the source of a target in layers leads only if its pair lacks a lead.
func (t *Tracker) chooseOrigins(pairs []Pair, layers []measurement.Layer, usable []measurement.PeerIndex, random *rand.Rand) []measurement.PeerIndex {
	// originChances is 1 for an origin, 0 for a delayed peer, and 0.5 until that is decided.
	originChances, leads := map[measurement.PeerIndex]float64{}, map[measurement.PeerIndex][]lead{}
	for _, peer := range usable {
		originChances[peer] = 0.5
	}
	isTarget := map[measurement.Probe]bool{}
	for _, layer := range layers {
		for _, target := range layer.Targets {
			isTarget[target] = true
		}
	}
	for _, pair := range pairs {
		if h := t.histories[pair]; !h.hasMissingReceipt() && originChances[pair[0]] > 0 && originChances[pair[1]] > 0 {
			var gains [2]float64
			for end, peer := range pair {
				if h.countMissingLeads() > 0 || !isTarget[measurement.Probe{Source: peer, Sink: pair[1-end]}] || isTarget[measurement.Probe{Source: pair[1-end], Sink: peer}] {
					gains[end] = math.Ldexp(1, -2*(h.laterLeadCounts[end]+t.countPendingLeads(peer, pair[1-end])))
				}
				if h.timedLeadCount >= 2*minLeadCount && h.countMissingTransits() > 0 {
					gains[end] = max(gains[end], slowPairGain)
				}
			}
			for end, peer := range pair {
				leads[peer] = append(leads[peer], lead{pair[1-end], gains[end], gains[1-end]})
			}
		}
	}
	var origins []measurement.PeerIndex
	for _, index := range random.Perm(len(usable)) {
		peer, gain := usable[index], 0.0
		for _, candidate := range leads[peer] {
			chance := originChances[candidate.partner]
			gain += (1-chance)*candidate.gain - chance*candidate.partnerGain
		}
		if originChances[peer] = 0; gain >= 0 {
			originChances[peer], origins = 1, append(origins, peer)
		}
	}
	slices.Sort(origins)
	return origins
}
