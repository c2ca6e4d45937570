package sweep

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
)

// A link that the baselines allow is still false if in each fill round another keeper between its peers has joined,
// or gained its first link, since the fills. This file estimates that risk for each link.

const (
	// falseLinkShare is the share of a keeper's links that pass as links of the peer that it copies.
	falseLinkShare = 0.3
	// priorJoinCount allows for a network that is too small to show its churn.
	priorJoinCount = 0.25
	// priorLinkCount true links are expected with a change of delay that no other link has.
	priorLinkCount = 0.1
	// pairSampleCount is the number of pairs in sampleAllowedPairs.
	pairSampleCount = 200000
)

// delayChangeShares holds the chances that two paths between the same peers differ by up to 2, 4, 8 and 16 ms, and by more.
// The last is for a pair without both delays.
var delayChangeShares = [...]float64{0.1, 0.1, 0.15, 0.2, 0.35, 0.1}

// restrictMap returns the links of proved that the baseline and control allow, with the risk of a joined keeper added.
func (b *baseline) restrictMap(e *Engine, control *controlTest, proved provedMap) *provedMap {
	var links []provedLink
	binding := b.selectBindingBaselines(e, control)
	for _, link := range proved.links {
		if pair := getProbe(link.History); binding.allowsLink(control, pair) {
			links = append(links, link)
		} else if b.showsNewPair(link.A, link.B) || binding.allowsPair(link.A, link.B) && !control.isUnconfirmed(e, pair) { // it is not stable, so the grade does not count it as a candidate
			proved.candidateCount--
		}
	}
	changes, falseCount := make([]int, len(links)), binding.estimateFalseLinks(e, control)
	var linkCounts [len(delayChangeShares)]float64
	for index, link := range links {
		changes[index] = len(delayChangeShares) - 1
		if difference, found := b.compareDelay(e, link); found {
			changes[index] = min(bits.Len(uint(difference/2)), len(delayChangeShares)-2)
		}
		linkCounts[changes[index]]++
	}
	for index, change := range changes {
		// Only the other links show how many true ones have such a change.
		expectedCount := falseCount * delayChangeShares[change]
		links[index].risk += min(1, expectedCount/(linkCounts[change]-1+priorLinkCount))
	}
	proved.links, proved.candidateCount = links, proved.candidateCount-b.countUnprovedNewLinks(e, proved.links)
	proved.baseline = b
	return &proved
}

// countUnprovedNewLinks counts the candidates of collectProvedLinks that are neither among proved nor stable.
func (b *baseline) countUnprovedNewLinks(e *Engine, proved []provedLink) (count int) {
	graded := e.selectGradedPeers()
	isProved := make(map[*infer.History]bool, len(proved))
	for _, link := range proved {
		isProved[link.History] = true
	}
	for _, link := range listCandidates(&e.state) {
		if e.isAttemptedLink(link, graded) && b.showsNewPair(link.A, link.B) && !isProved[link] {
			count++
		}
	}
	return count
}

// compareDelay returns the change of the delay of link since the baseline, in milliseconds, or false if that is unknown.
func (b *baseline) compareDelay(e *Engine, link provedLink) (difference float64, found bool) {
	pair := getProbe(link.History)
	if earlier, found := b.delays[pair]; found {
		return math.Abs(link.delay.Estimate - earlier), true
	}
	return b.timing.CompareDelay(&e.timing, pair)
}

// estimateFalseLinks assumes that any hidden peer that joins keeps channels, and that they join or gain their first link as often as listed peers.
func (b *baseline) estimateFalseLinks(e *Engine, control *controlTest) float64 {
	mapped := e.selectMappedPeers()
	peerCount, relayCount := float64(max(1, mapped.Count())), max(1, e.state.EstimateRelayCount(mapped))
	joinCount := float64(e.countPeers(func(peer measurement.PeerIndex) bool {
		return mapped.Contains(peer) && (int(peer) >= b.table.GetPeerCount() ||
			b.peers.Contains(peer) && len(b.table.GetNeighbors(peer)) == 0 && len(e.state.GetTable().GetNeighbors(peer)) > 0)
	}))
	allowed, sampleCount := b.sampleAllowedPairs(e)
	allowed = slices.DeleteFunc(allowed, func(pair measurement.Probe) bool {
		return control.getOutcome(pair).isRefuted() || !e.isListedPeer(pair.Source) || !e.isListedPeer(pair.Sink)
	})
	// A false link that has survived is not among the sampled pairs, so the share counts one more pair.
	allowedShare := float64(len(allowed))/float64(1+sampleCount) + 1/max(1, (peerCount-joinCount)*(peerCount-joinCount)/2)
	// A joiner can also take over the neighbors of the relay that it replaces, after each baseline.
	// An older keeper must then carry the control probe.
	pairsPerRelay := 1.0
	if b.getCount() < b.countFillRounds() { // without the first baseline, the first joiner can have any neighbors
		pairsPerRelay = max(1, e.getMeanDegree())
	}
	return relayCount*(joinCount+priorJoinCount)/peerCount*e.getMeanDegree()*falseLinkShare*allowedShare +
		max(b.keeperShare, control.estimateKeeperShare())*relayCount*pairsPerRelay*math.Pow(joinCount/peerCount*falseLinkShare, float64(b.countFillRounds()))
}

// sampleAllowedPairs samples two neighbors of a peer, as those of a keeper would be. It returns those
// of the sampleCount pairs that have no link and that the baseline allows, with repetitions.
func (b *baseline) sampleAllowedPairs(e *Engine) (allowed []measurement.Probe, sampleCount int) {
	random := rand.New(rand.NewPCG(0, 0)) // a snapshot depends only on the events
	for index := range pairSampleCount {
		neighbors := e.state.GetTable().GetNeighbors(measurement.PeerIndex(index % e.state.GetPeerCount()))
		if len(neighbors) < 2 {
			continue
		}
		if first, second := neighbors[random.IntN(len(neighbors))], neighbors[random.IntN(len(neighbors))]; first != second {
			if sampleCount++; b.allowsPair(first, second) && e.state.GetPairState(first, second) != pairs.Candidate {
				allowed = append(allowed, measurement.Probe{Source: first, Sink: second})
			}
		}
	}
	return allowed, sampleCount
}
