package plan

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"

	"gossipmap/internal/sweep/pairs"
)

// ordering chooses the sinks of one layer in order. It takes first the peer with
// the best score: what it gains as a sink, divided by the weight of the peers that
// it closes. Scores are computed once a round, and a round takes many sinks.
type ordering struct {
	draft
	backlog *backlog
	demand  *demand
	// pairPrice is the value of testing one backlog pair.
	pairPrice float32
	// hubDegree is the known degree above which a peer counts as a hub.
	hubDegree int
	// ranked lists the peers that were open when the round began.
	ranked []peerIndex
	// candidates lists the peers that may still gain something as a sink.
	candidates []peerIndex
	// value is the sum of the gains of the sinks so far.
	value float32
	// roleCost is the cost of a sink role in this round.
	roleCost float32
	// pairCounts holds each ranked peer's backlog pairs with open peers, and
	// sourcePairCounts those with discoverySinks. A peer gives up the latter as a sink,
	// because a pair of two sinks is not tested.
	pairCounts, sourcePairCounts []float32
	// gains holds the pairs that each ranked peer is expected to decide as a sink.
	gains []float32
	// weights holds what the layer loses when a peer closes.
	weights []float32
	// tieBreaks holds a random factor for each peer.
	tieBreaks []float32
	queue     sinkQueue
	// discoverySinks holds the sinks so far that serve no proof request.
	discoverySinks pairs.Set
}

func newOrdering(b *batch, pending *backlog, prices *demand, participants []peerIndex) *ordering {
	o := &ordering{
		backlog:          pending,
		demand:           prices,
		pairPrice:        float32(1 / max(1, pending.countPairs()*prices.testedShare)),
		hubDegree:        2 * len(b.neighbors) / max(1, b.usable.Count()),
		pairCounts:       make([]float32, b.peerCount),
		sourcePairCounts: make([]float32, b.peerCount),
		gains:            make([]float32, b.peerCount),
		weights:          make([]float32, b.peerCount),
		tieBreaks:        make([]float32, b.peerCount),
		discoverySinks:   pairs.NewSet(b.peerCount),
		queue:            make(sinkQueue, len(participants)),
	}
	if pending.isTail && prices.meanValue > 0 && b.IsDiscovery {
		o.pairPrice = min(o.pairPrice, prices.meanValue/float32(linkValue))
	}
	o.draft, o.ranked, o.candidates = newDraft(b, participants), slices.Clone(participants), slices.Clone(participants)
	return o
}

// chooseSinks adds sinks until the layer is full or no sink gains anything. Each peer's
// score gets a random factor between 1 and 1 + noiseShare.
func (o *ordering) chooseSinks(random *rand.Rand, noiseShare float64) {
	for _, peer := range o.ranked {
		o.tieBreaks[peer] = 1 + float32(noiseShare)*random.Float32()
	}
	for !o.isFull() {
		openWeight := o.updateWeights()
		if o.rankSinks(openWeight); len(o.queue) == 0 {
			return
		}
		sinkCount := len(o.layer.Sinks)
		if o.runRound(openWeight); len(o.layer.Sinks) == sinkCount && !o.raiseLevel() {
			return
		}
	}
}

// runRound takes sinks from the queue until the ranking is stale: a share of the
// open peers, by count or by weight, have closed.
func (o *ordering) runRound(openWeight float32) {
	// A ranking's cost grows with the candidates and their links, so large rounds are coarser.
	cost := float64(len(o.queue) * (o.hubDegree/2 + sampleWordLimit))
	roundShare := min(maxRoundShare, minRoundShare*math.Sqrt(max(1, cost/fineRoundCost)))
	minOpenCount, weightAllowance := int(float64(o.openCount)*(1-roundShare)), openWeight*float32(roundShare)
	for len(o.queue) > 0 && o.openCount > minOpenCount && weightAllowance > 0 && !o.isFull() {
		best := o.queue[0]
		heap.Pop(&o.queue)
		weightAllowance -= o.trySink(best)
	}
}

// rankSinks fills the queue with the peers that gain something as the next sink.
func (o *ordering) rankSinks(openWeight float32) {
	o.roleCost = float32(sinkRolePrice) * openWeight / float32(max(1, len(o.ranked)))
	o.queue = o.queue[:len(o.candidates)]
	splitRange(len(o.candidates), func(first, end int) {
		for index := first; index < end; index++ {
			o.queue[index] = o.scoreSink(o.candidates[index])
		}
	})
	o.queue = slices.DeleteFunc(o.queue, func(entry scoredSink) bool { return entry.score == 0 })
	o.candidates = o.candidates[:len(o.queue)]
	for index, entry := range o.queue {
		o.candidates[index] = entry.peer
	}
	heap.Init(&o.queue)
}

// updateWeights updates ranked, pairCounts and weights, and returns the total weight.
func (o *ordering) updateWeights() float32 {
	for _, peer := range o.ranked {
		o.weights[peer] = 0
	}
	o.ranked = slices.AppendSeq(o.ranked[:0], o.open.All())
	splitRange(len(o.ranked), func(first, end int) {
		for _, peer := range o.ranked[first:end] {
			o.recountPairs(peer)
			o.weights[peer] = o.pairPrice*o.pairCounts[peer] + o.demand.ends[peer].price
			if !o.starSources.Contains(peer) {
				o.weights[peer] += o.demand.ends[peer].bottleneckPrice
			}
		}
	})
	var sum float32
	for _, peer := range o.ranked {
		sum += o.weights[peer]
	}
	return sum
}

// scoreSink returns the best use of peer as the next sink. Its score is 0 if there is none.
func (o *ordering) scoreSink(peer peerIndex) scoredSink {
	best := scoredSink{peer: peer}
	if !o.canBeSink(peer) || o.windows[peer].earliest == never {
		return best
	}
	neighbors, options := o.getNeighbors(peer), o.demand.options[peer]
	loss, closedWeight, closedCount := o.pairPrice*o.sourcePairCounts[peer], o.weights[peer], int32(0)
	for index := range options {
		served := &options[index]
		if !o.canServe(peer, served) {
			continue
		}
		closedWeight, closedCount = closedWeight+o.sumWeights(neighbors[closedCount:served.rivalCount]), served.rivalCount
		if score := (served.value - loss) / (o.roleCost + closedWeight); score > best.score && o.canJoinStar(peer, served.source) {
			best = scoredSink{peer, int32(index), closedWeight, score}
		}
	}
	if gain := o.pairPrice*o.gains[peer] - loss; gain > 0 && o.canDiscover(peer) {
		closedWeight += o.sumWeights(neighbors[closedCount:])
		if score := gain / (o.roleCost + closedWeight); score >= best.score {
			best = scoredSink{peer, -1, closedWeight, score}
		}
	}
	best.score *= o.tieBreaks[peer]
	return best
}

func (o *ordering) sumWeights(peers []peerIndex) (sum float32) {
	for _, peer := range peers {
		sum += o.weights[peer]
	}
	return sum
}

// recountPairs updates the counts and the gain of peer. A hub probably has a link among its
// pairs, which voids the rest, so it is better as a source.
func (o *ordering) recountPairs(peer peerIndex) {
	row := &o.backlog.rows[peer]
	if o.backlog.isTail {
		o.pairCounts[peer], o.sourcePairCounts[peer], o.gains[peer] = row.weighPairs(o.open, o.discoverySinks)
		return
	}
	o.pairCounts[peer], o.sourcePairCounts[peer] = row.countPairsWithEach(o.open, o.discoverySinks)
	linkShare := float32(max(0, len(o.getNeighbors(peer))-o.hubDegree)) / float32(o.peerCount)
	o.gains[peer] = o.pairCounts[peer] / (1 + float32(hubSaturation)*linkShare*o.pairCounts[peer])
}

// updateScore returns entry for the sinks added since its ranking. It reads the neighbors
// and pairs again only if those sinks can have changed much.
func (o *ordering) updateScore(entry scoredSink) scoredSink {
	sink := entry.peer
	switch options := o.demand.options[sink]; {
	case !o.canBeSink(sink) || o.windows[sink].earliest == never:
		return scoredSink{}
	case entry.optionIndex < 0:
		if o.pairCounts[sink] > stablePairCount && o.canDiscover(sink) {
			return entry
		}
	case o.pairCounts[sink] == 0:
		if served := &options[entry.optionIndex]; o.canServe(sink, served) && o.canJoinStar(sink, served.source) {
			return entry
		}
	}
	o.recountPairs(sink)
	return o.scoreSink(sink)
}

// trySink adds entry.peer, unless the sinks added since the ranking have halved its score.
// It returns the weight that has closed.
func (o *ordering) trySink(entry scoredSink) (closedWeight float32) {
	sink, current := entry.peer, o.updateScore(entry)
	if current.score <= entry.score/2 {
		return 0
	}
	served := o.newDiscoveryOption(sink)
	if current.optionIndex >= 0 {
		served = o.demand.options[sink][current.optionIndex]
	}
	switch {
	case !o.makeLevelSafe(sink, &served):
		return 0
	case current.optionIndex < 0:
		o.addSink(sink, &served)
		o.discoverySinks.Add(sink)
	default:
		o.addTarget(sink, &served)
	}
	o.value += current.score / o.tieBreaks[sink] * (o.roleCost + current.closedWeight)
	return current.closedWeight
}

type scoredSink struct {
	peer peerIndex
	// optionIndex is the position among the peer's options, or -1 for discovery.
	optionIndex         int32
	closedWeight, score float32
}

// sinkQueue implements heap.Interface with the highest score first. Pop returns nil,
// which saves an allocation: the caller reads element 0 beforehand.
type sinkQueue []scoredSink

func (q *sinkQueue) Len() int           { return len(*q) }
func (q *sinkQueue) Less(i, j int) bool { return (*q)[i].score > (*q)[j].score }
func (q *sinkQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *sinkQueue) Push(entry any)     { *q = append(*q, entry.(scoredSink)) }

func (q *sinkQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}
