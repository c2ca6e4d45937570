package plan

import "gossipmap/internal/sweep/pairs"

// pricedPair is a backlog pair in the tail of discovery. Few pairs are left by then, most of
// them between hubs. Each link among them needs a hit, so the links set the number of layers.
type pricedPair struct {
	partner peerIndex
	// value is 1 on average, and linkOdds the estimated odds that the pair is a link.
	value, linkOdds float32
}

// pricePairs fills backlogRow.priced. A pair's value is proportional to the work that is left at its
// ends, so that all peers finish together.
func (l *backlog) pricePairs(b *batch) {
	loads, pairCount := make([]float32, b.peerCount), 0
	for _, proof := range b.Proofs {
		loads[proof.Source] += float32(linkValue)
		loads[proof.Sink] += float32(linkValue)
	}
	var valueSum float32
	for peer := range l.rows {
		row := &l.rows[peer]
		oddsPerDegree := float32(hubSaturation) * l.estimateDegree(b, peerIndex(peer)) / float32(1+len(b.neighbors))
		for position, index := range row.indexes {
			for offset := range pairs.Set(row.words[position : position+1]).All() {
				partner := peerIndex(index)*64 + offset
				odds := oddsPerDegree * l.estimateDegree(b, partner)
				row.priced = append(row.priced, pricedPair{partner: partner, linkOdds: odds})
				loads[peer] += 1 + float32(linkValue)*odds/(1+odds)
			}
		}
		pairCount, valueSum = pairCount+len(row.priced), valueSum+2*loads[peer]*float32(len(row.priced))
	}
	for peer, row := range l.rows {
		for index, pair := range row.priced {
			row.priced[index].value = (loads[peer] + loads[pair.partner]) * float32(pairCount) / valueSum
		}
	}
}

// estimateDegree adds to the known links of peer those that its backlog pairs hold at the mean density.
func (l *backlog) estimateDegree(b *batch, peer peerIndex) float32 {
	return float32(len(b.getNeighbors(peer))) + l.rows[peer].pairCount*float32(len(b.neighbors))/float32(b.peerCount*b.peerCount)
}

// weighPairs returns the value of the row's pairs with open and with sinks, and the gain of the peer
// as a sink of open: all of that value if it is not hit, and otherwise that of one link.
func (r *backlogRow) weighPairs(open, sinks pairs.Set) (openValue, sinkValue, gain float32) {
	var hitOdds, hitValue float32
	for _, pair := range r.priced {
		if open.Contains(pair.partner) {
			openValue, hitOdds, hitValue = openValue+pair.value, hitOdds+pair.linkOdds, hitValue+pair.linkOdds*pair.value
		} else if sinks.Contains(pair.partner) {
			sinkValue += pair.value
		}
	}
	return openValue, sinkValue, (openValue + float32(linkValue)*hitValue) / (1 + hitOdds)
}
