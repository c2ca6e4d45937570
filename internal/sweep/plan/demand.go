package plan

import (
	"cmp"
	"math"
	"slices"

	"gossipmap/internal/measurement"
)

// option is a proof request that one sink can serve.
type option struct {
	source peerIndex
	value  float32
	// arrival is when the marker of source reaches the sink.
	arrival interval
	// rivalCount is the number of the sink's first neighbors whose markers could be as
	// early. It includes source.
	rivalCount        int32
	strict, hasFailed bool
}

// demand prices a batch's proof requests. A price or value estimates the share of a
// layer that the sweep saves if the work is done now.
type demand struct {
	// options holds each sink's options that are not served yet.
	options [][]option
	ends    []endDemand
	// testedShare estimates the share of the backlog that one layer tests.
	testedShare float64
	// meanValue is that of the requests if all had the highest weight.
	meanValue float32
}

// endDemand describes the requests of which one peer is an end.
type endDemand struct {
	// load counts the requests, and strictCount the strict ones.
	load, strictCount float32
	// price is what one proof is worth to the peer. It grows with load, so that all
	// peers finish together.
	price float32
	// bottleneckPrice is added for a strict proof, of which a layer serves only one.
	bottleneckPrice float32
	// contention is the price of the peer and its neighbors, relative to the mean. Few
	// links between two contended peers fit into a layer, so they must start first.
	contention float32
}

// newDemand prices requests against a backlog of pairCount pairs.
func newDemand(b *batch, requests []Proof, pairCount float64) *demand {
	peerCount := float64(max(1, b.usable.Count()))
	meanDegree := float64(len(b.neighbors)) / peerCount
	// On a random graph of degree d, a layer tests about 2.5/(d+2) of the pairs.
	sinkShare := min(estimateIndependentShare(meanDegree), float64(b.getSinkQuota())/peerCount)
	sinkCount := max(1, peerCount*sinkShare)
	d := &demand{ends: make([]endDemand, b.peerCount), testedShare: min(2.5/(meanDegree+2), 2*sinkShare)}
	proofs := slices.DeleteFunc(slices.Clone(requests), func(proof Proof) bool { return !b.isUsable(proof.Probe) })
	if totalLoad := float64(len(proofs)); totalLoad > 0 {
		d.countLoads(proofs)
		// The known degree is too low at first, so the assumed rate has a cap.
		discoveryLayers := math.Log(1+pairCount/peerCount) / min(0.1, d.testedShare)
		d.priceEnds(totalLoad, sinkCount, discoveryLayers+totalLoad/sinkCount)
		d.measureContention(b)
	}
	d.listOptions(b, proofs)
	return d
}

func (d *demand) countLoads(proofs []Proof) {
	for _, proof := range proofs {
		for _, peer := range [...]peerIndex{proof.Source, proof.Sink} {
			d.ends[peer].load++
			if proof.Strict {
				d.ends[peer].strictCount++
			}
		}
	}
}

func (d *demand) priceEnds(totalLoad, sinkCount, remainingLayers float64) {
	meanLoad := 0.0 // over the ends of all requests
	for _, end := range d.ends {
		remainingLayers = max(remainingLayers, float64(end.strictCount))
		meanLoad += float64(end.load*end.load) / (2 * totalLoad)
	}
	for peer := range d.ends {
		if end := &d.ends[peer]; end.load > 0 {
			end.price = float32(proofPrice / (2 * sinkCount) * float64(end.load) / meanLoad)
			end.bottleneckPrice = float32(bottleneckPrice * math.Pow(float64(end.strictCount)/remainingLayers, bottleneckExponent))
		}
	}
}

func (d *demand) measureContention(b *batch) {
	var sum, count float32
	for peer := range d.ends {
		end := &d.ends[peer]
		if end.load == 0 {
			continue
		}
		end.contention = end.price
		for _, neighbor := range b.getNeighbors(peerIndex(peer)) {
			end.contention += d.ends[neighbor].price
		}
		sum, count = sum+end.contention, count+1
	}
	for peer := range d.ends {
		d.ends[peer].contention *= count / sum
	}
}

func (d *demand) listOptions(b *batch, proofs []Proof) {
	d.options = make([][]option, b.peerCount)
	storage := make([]option, len(b.neighbors))
	for peer := range d.options {
		d.options[peer] = storage[b.offsets[peer]:b.offsets[peer]:b.offsets[peer+1]]
	}
	maxWeight := float32(1)
	for _, proof := range proofs {
		source, sink := &d.ends[proof.Source], &d.ends[proof.Sink]
		value := (source.price + sink.price) * float32(math.Sqrt(float64(min(source.contention, sink.contention))))
		if proof.Strict {
			value += source.bottleneckPrice + sink.bottleneckPrice
		}
		d.meanValue, maxWeight = d.meanValue+value/float32(len(proofs)), max(maxWeight, proof.Weight)
		value *= cmp.Or(proof.Weight, 1)
		d.options[proof.Sink] = append(d.options[proof.Sink], option{source: proof.Source, value: value, strict: proof.Strict, hasFailed: proof.HasFailed})
		if proof.Direction == DirectionRequired {
			continue
		}
		if proof.Direction == DirectionPreferred {
			value *= float32(reversedProofShare)
		}
		d.options[proof.Source] = append(d.options[proof.Source], option{source: proof.Sink, value: value, strict: proof.Strict, hasFailed: proof.HasFailed})
	}
	d.meanValue *= maxWeight
	splitRange(b.peerCount, func(first, end int) {
		var sorter arrivalSorter
		for sink := first; sink < end; sink++ {
			if len(d.options[sink]) > 0 {
				sorter.sortByArrival(b, peerIndex(sink), d.options[sink])
			}
		}
	})
}

// removeRequest removes both options of the request that target serves.
func (d *demand) removeRequest(target measurement.Probe) {
	for _, ends := range [...][2]peerIndex{{target.Sink, target.Source}, {target.Source, target.Sink}} {
		d.options[ends[0]] = slices.DeleteFunc(d.options[ends[0]], func(o option) bool { return o.source == ends[1] })
	}
}
