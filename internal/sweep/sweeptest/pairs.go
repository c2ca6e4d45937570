package sweeptest

import (
	"math"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

const (
	// layerCount is the most layers of a batch.
	layerCount = 5
	// The channels of pair n are firstPairChannel + 3n and the next two, of which the last has the filler.
	firstPairChannel = 1 << 32
	// fillAge is the time from every pair's fill to the start of the sweep, so that pairs need no wait.
	fillAge = gossip.ChannelExpiry + measurement.UsualIgnoreDuration - time.Second
)

// choosePair adds the missing pairs, and returns the first use of demand. It returns nil before any channel is exclusive.
func (r *Run) choosePair(demand measurement.ChannelDemand) *measurement.PairUse {
	unused := slices.DeleteFunc(slices.Clone(r.pairs), func(status measurement.PairStatus) bool { return status.HasControlBatch })
	for range demand.PairCount - len(unused) {
		r.pairs = append(r.pairs, measurement.PairStatus{ID: measurement.PairID(firstPairChannel + 3*r.pairCount)})
		r.pairCount++
	}
	if len(demand.Uses) == 0 || r.Elapsed < gossip.ChannelExpiry+r.PairWait {
		return nil
	}
	return &demand.Uses[0]
}

func (r *Run) describeSupply() measurement.PairSupply {
	supply := measurement.PairSupply{Pairs: slices.Clone(r.pairs), LayerCount: layerCount, GossipLeft: math.MaxInt32}
	wait := max(0, gossip.ChannelExpiry+r.PairWait-r.Elapsed)
	for index := range supply.Pairs {
		supply.Pairs[index].ControlIn, supply.Pairs[index].FilledIn = wait, wait
	}
	return supply
}

// LosePairs imitates an outage that outlasts the channels. New pairs are ready after wait.
func (r *Run) LosePairs(wait time.Duration) {
	r.pairs, r.PairWait = nil, r.Elapsed+wait-gossip.ChannelExpiry
}

// assignPair moves an exclusive batch to a channel of a pair.
func (r *Run) assignPair(batch *measurement.Batch, use measurement.PairUse) {
	filled, control, filler := uint64(use.Pair), uint64(use.Pair)+1, uint64(use.Pair)+2
	pair := &measurement.Pair{
		ControlChannel: control, FilledChannel: filled,
		FilledAt: r.record.StartedAt.Add(-fillAge), SeededUntil: r.record.StartedAt, IgnoreDuration: measurement.UsualIgnoreDuration,
	}
	for index := range uint32(layerCount) {
		pair.Frames[0] = append(pair.Frames[0], measurement.Key{Channel: filler, Sequence: index})
		pair.Frames[1] = append(pair.Frames[1], measurement.Key{Channel: filled, Sequence: 2 + index})
	}
	pair.Frames[0] = append(pair.Frames[0], measurement.Key{Channel: filled}, measurement.Key{Channel: filled, Sequence: 1}, measurement.Key{Channel: control})
	pair.Frames[1] = append(pair.Frames[1], measurement.Key{Channel: control, Sequence: 1}, measurement.Key{Channel: filled, Sequence: 2 + layerCount})
	batch.Channel.Pair, batch.Channel.Slot = pair, measurement.Slot{Channel: filled, ReleaseSequence: 1}
	if use.IsControl {
		batch.Channel.Slot = measurement.Slot{Channel: control, ReleaseSequence: 2}
	}
}

func (r *Run) recordPairUse(use *measurement.PairUse) {
	if use == nil {
		return
	}
	index := slices.IndexFunc(r.pairs, func(status measurement.PairStatus) bool { return status.ID == use.Pair })
	if r.pairs[index].HasControlBatch = true; !use.IsControl {
		r.pairs = slices.Delete(r.pairs, index, index+1)
	}
}
