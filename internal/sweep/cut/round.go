package cut

import (
	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// pair holds two peers in ascending order.
type pair = [2]measurement.PeerIndex

func newPair(a, b measurement.PeerIndex) pair { return pair{min(a, b), max(a, b)} }

// verdict is what a round shows of a pair.
type verdict uint8

const (
	// untested: the two peers completed no layer together.
	untested verdict = iota
	// absent: an answer of one lacks the other's version.
	absent
	// passed: every answer has it. Two hidden paths can cause that too.
	passed
)

// proof is the receipt of a delayed peer's version at origin.
type proof struct {
	round       *round
	origin      measurement.PeerIndex
	layer       uint8
	observation *measurement.Observation
}

// round is what one round of cut layers shows.
type round struct {
	*measurement.Batch
	// answerCounts holds each peer's number of answers in each layer in which it is a source. A peer with one has completed that layer.
	answerCounts [][gossip.MaxCutLayerCount]uint8
	// receipts has an entry for each tested pair with a receipt.
	receipts map[pair]*receipts
}

type receipts struct {
	count  uint8
	proofs []proof
	// directions holds, for each end, the layers in which it has the other's version although that had no lead.
	directions [2]uint8
}

func readRound(result *measurement.Result) *round {
	batch := result.Batch
	r := &round{Batch: batch, answerCounts: make([][gossip.MaxCutLayerCount]uint8, batch.PeerCount), receipts: map[pair]*receipts{}}
	for layer, roles := range batch.CutRound.Layers {
		sources := pairs.NewSet(batch.PeerCount, roles.Sources...)
		visitAnswers(result, layer, func(answer *measurement.CutAnswer, _ *measurement.Observation) {
			if sources.Contains(answer.Peer) {
				r.answerCounts[answer.Peer][layer]++
			}
		})
		origins, delayed := pairs.NewSet(batch.PeerCount, roles.Origins...), pairs.NewSet(batch.PeerCount, roles.Delayed...)
		visitAnswers(result, layer, func(answer *measurement.CutAnswer, observation *measurement.Observation) {
			r.addAnswer(answer, observation, origins, delayed)
		})
	}
	return r
}

func visitAnswers(result *measurement.Result, layer int, visit func(*measurement.CutAnswer, *measurement.Observation)) {
	for _, observation := range result.Observations {
		for index := range observation.CutAnswers {
			if answer := &observation.CutAnswers[index]; int(answer.Layer) == layer {
				visit(answer, observation)
			}
		}
	}
}

func (r *round) addAnswer(answer *measurement.CutAnswer, observation *measurement.Observation, origins, delayed pairs.Set) {
	for _, other := range answer.Received {
		if r.answerCounts[answer.Peer][answer.Layer] == 0 || r.answerCounts[other][answer.Layer] == 0 {
			continue
		}
		ends := newPair(answer.Peer, other)
		if r.receipts[ends] == nil {
			r.receipts[ends] = &receipts{}
		}
		entry, end := r.receipts[ends], 0
		if entry.count++; answer.Peer == ends[1] {
			end = 1
		}
		if origins.Contains(answer.Peer) && delayed.Contains(other) {
			entry.proofs = append(entry.proofs, proof{r, answer.Peer, answer.Layer, observation})
		} else if origins.Contains(answer.Peer) == origins.Contains(other) {
			entry.directions[end] |= 1 << answer.Layer
		}
	}
}

// listCompletedLayers returns a mask with bit i for layer i.
func (r *round) listCompletedLayers(peer measurement.PeerIndex) (layers uint64) {
	for layer := 0; layer < gossip.MaxCutLayerCount && int(peer) < r.PeerCount; layer++ {
		layers |= uint64(min(1, r.answerCounts[peer][layer])) << layer
	}
	return layers
}

func (r *round) getVerdict(ends pair) verdict {
	var answerCount uint8
	for layer := 0; layer < gossip.MaxCutLayerCount && int(ends[1]) < r.PeerCount; layer++ {
		if a, b := r.answerCounts[ends[0]][layer], r.answerCounts[ends[1]][layer]; a > 0 && b > 0 {
			answerCount += a + b
		}
	}
	switch entry := r.receipts[ends]; {
	case answerCount == 0:
		return untested
	case entry == nil || entry.count < answerCount:
		return absent
	default:
		return passed
	}
}

// side holds the rounds on one side of the instant, the nearest to it first.
type side struct {
	rounds []*round
	// idleRoundCount is the number of the latest rounds that have not reduced the work.
	idleRoundCount int
}

// getVerdict returns that of the nearest round that has tested the pair.
func (s *side) getVerdict(ends pair) verdict {
	for _, r := range s.rounds {
		if found := r.getVerdict(ends); found != untested {
			return found
		}
	}
	return untested
}

// listCompletedLayers returns a mask over the layers of all rounds. A pair is tested if the masks of its peers intersect.
func (s *side) listCompletedLayers(peer measurement.PeerIndex) (layers uint64) {
	for _, r := range s.rounds {
		layers = layers<<gossip.MaxCutLayerCount | r.listCompletedLayers(peer)
	}
	return layers
}

func (s *side) listProofs(ends pair) (proofs []proof) {
	for _, r := range s.rounds {
		if entry := r.receipts[ends]; entry != nil {
			proofs = append(proofs, entry.proofs...)
		}
	}
	return proofs
}

// countUntestedPairs returns the number of pairs among peers that no round has tested.
func (s *side) countUntestedPairs(peers pairs.Set) int64 {
	peerCounts := map[uint64]int64{}
	for peer := range peers.All() {
		peerCounts[s.listCompletedLayers(peer)]++
	}
	orderedCount := -peerCounts[0]
	for a, aCount := range peerCounts {
		for b, bCount := range peerCounts {
			if a&b == 0 {
				orderedCount += aCount * bCount
			}
		}
	}
	return orderedCount / 2
}
