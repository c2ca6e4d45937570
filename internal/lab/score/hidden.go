package score

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"gossipmap/internal/lab/truth"
	"gossipmap/snapshot"
)

// minExactSampleCount inferred links show their precision. Among 50, one false link is 2%.
const minExactSampleCount = 200

// HiddenAccuracy compares the map's hidden peers with the unreachable peers at the instant.
type HiddenAccuracy struct {
	// Matched counts the map's hidden peers that are the best match of an unreachable peer.
	Matched Ratio `json:"matched"`
	// Precision counts the inferred links to the map's peers, and Recall the true links between an unreachable and a normal peer.
	Precision Ratio `json:"precision"`
	Recall    Ratio `json:"recall"`
	// MutualPrecision counts the inferred links between two hidden peers.
	MutualPrecision Ratio `json:"mutual_precision"`
	// Delay covers all correct inferred links.
	Delay DelayAccuracy `json:"delay"`
}

func (h *HiddenAccuracy) listConditions() []Condition {
	if h.Recall.Total == 0 && h.Matched.Total == 0 {
		return nil
	}
	conditions := []Condition{{Name: "hidden links, recall", Measured: h.Recall.String(), Passed: true}}
	if h.Matched.Total > 0 {
		conditions = append(conditions,
			requireMinRate("hidden links, precision", h.Precision, 990),
			requireMinRatio("links between hidden peers, precision", h.MutualPrecision, 990),
			requireMinRate("hidden links, delay coverage", h.Delay.Coverage, 950),
			Condition{Name: "hidden peers that match one", Measured: fmt.Sprintf("%d of %d", h.Matched.Count, h.Matched.Total), Passed: true})
	}
	return conditions
}

// requireMinRate is requireMinRatio for a probability. In a sample below minExactSampleCount, it also
// accepts one error more than three standard deviations above the permitted mean.
func requireMinRate(name string, ratio Ratio, minPerMille int) Condition {
	condition, meanErrorCount := requireMinRatio(name, ratio, minPerMille), float64(ratio.Total*(1000-minPerMille))/1000
	if ratio.Total < minExactSampleCount {
		maxErrorCount := 1 + int(meanErrorCount+3*math.Sqrt(meanErrorCount))
		condition.Required += fmt.Sprintf(", or at most %d errors in so few", maxErrorCount)
		condition.Passed = ratio.Total-ratio.Count <= maxErrorCount
	}
	return condition
}

// checkHiddenPeers sets r.Hidden, and adds the correct inferred links to r.Recall.AtInstant.
func (r *Report) checkHiddenPeers(published *snapshot.Snapshot, peers []truth.Peer, alive []truth.Link) {
	kinds := make(map[string]truth.Kind, len(peers))
	for _, peer := range peers {
		kinds[peer.ID] = peer.Kind
	}
	hiddenNeighbors, delaysMs := map[string][]string{}, map[pairKey]float64{}
	for _, link := range alive {
		for _, ends := range [][2]string{{link.A, link.B}, {link.B, link.A}} {
			if kinds[ends[0]] != truth.KindUnreachable {
				continue
			}
			hiddenNeighbors[ends[1]], delaysMs[newPairKey(link.A, link.B)] = append(hiddenNeighbors[ends[1]], ends[0]), link.DelayMs
			if kinds[ends[1]] == truth.KindNormal {
				r.Hidden.Recall.Total++
			}
		}
	}
	matches := matchHiddenPeers(published.HiddenPeers, hiddenNeighbors)
	correct := r.Hidden.checkLinks(published.HiddenPeers, matches, delaysMs)
	for key := range correct {
		if kinds[key[0]] == truth.KindNormal || kinds[key[1]] == truth.KindNormal {
			r.Hidden.Recall.Count++
		}
	}
	for _, link := range published.Links { // a peer that was delisted can be in both parts of the map
		delete(correct, newPairKey(link.A, link.B))
	}
	r.Recall.AtInstant.Count += len(correct)
}

// checkLinks returns the true pairs of the inferred links that are in delaysMs.
func (h *HiddenAccuracy) checkLinks(inferred []snapshot.HiddenPeer, matches map[string]string, delaysMs map[pairKey]float64) map[pairKey]bool {
	correct := map[pairKey]bool{}
	var delays delaySamples
	for _, hidden := range inferred {
		h.Matched.addSample(matches[hidden.ID] != "")
		for _, link := range hidden.Links {
			precision := &h.MutualPrecision
			other, isMutual := matches[link.Peer]
			if !isMutual {
				precision, other = &h.Precision, link.Peer
			}
			key := newPairKey(matches[hidden.ID], other)
			delayMs, isCorrect := delaysMs[key]
			precision.addSample(isCorrect)
			if isCorrect {
				correct[key] = true
				delays.addSample(link.Delay, delayMs)
			}
		}
	}
	h.Delay = delays.computeAccuracy()
	return correct
}

// matchHiddenPeers maps the ID of each inferred peer to the unreachable peer with which it shares most
// neighbors. It maps it to "" if there is none, or if another inferred peer shares more with that one.
// Ties go to the lower true ID, and to the earlier inferred peer.
func matchHiddenPeers(inferred []snapshot.HiddenPeer, hiddenNeighbors map[string][]string) map[string]string {
	type match struct {
		inferredID  string
		sharedCount int
	}
	matches, bestMatches := make(map[string]string, len(inferred)), map[string]match{}
	for _, hidden := range inferred {
		matches[hidden.ID] = ""
		sharedCounts := map[string]int{}
		for _, link := range hidden.Links {
			for _, candidate := range hiddenNeighbors[link.Peer] {
				sharedCounts[candidate]++
			}
		}
		if len(sharedCounts) == 0 {
			continue
		}
		best := slices.MaxFunc(slices.Collect(maps.Keys(sharedCounts)), func(a, b string) int {
			return cmp.Or(cmp.Compare(sharedCounts[a], sharedCounts[b]), cmp.Compare(b, a))
		})
		if sharedCounts[best] > bestMatches[best].sharedCount {
			bestMatches[best] = match{hidden.ID, sharedCounts[best]}
		}
	}
	for actualID, best := range bestMatches {
		matches[best.inferredID] = actualID
	}
	return matches
}
