package channel

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/measurement"
)

// silentResultCount is the number of open batches without an echo after which a peer counts as silent.
const silentResultCount = 3

// ListRelaying returns the peers that should be members. A silent one would add nothing, and
// void every proof once it left.
func (p *Pool) ListRelaying() *bitset.BitSet {
	relaying := p.Placement.Available.Intersection(p.Tested).Difference(&p.NonExpiring)
	for peer, count := range p.echolessCounts {
		if count == silentResultCount {
			relaying.Clear(uint(peer))
		}
	}
	return relaying
}

// RecordResult notes the peers that held a batch of the channel and did not relay it.
func (p *Pool) RecordResult(id uint64, result *measurement.Result, now time.Time) {
	var echoless, echoed bitset.BitSet
	// listenerCounts holds, by peer, the probers that have heard other peers relay the batch.
	listenerCounts := make([]uint8, result.Batch.PeerCount)
	for _, observation := range result.Observations {
		isListener := slices.ContainsFunc(observation.Peers, func(record measurement.PeerRecord) bool { return record.EchoAt != 0 })
		for _, record := range observation.Peers {
			if isListener {
				listenerCounts[record.Peer]++
			}
			if record.EchoAt != 0 {
				echoed.Set(uint(record.Peer))
			} else if record.Held != 0 {
				echoless.Set(uint(record.Peer))
			}
		}
	}
	p.echolessCounts = append(p.echolessCounts, make([]int8, max(0, result.Batch.PeerCount-len(p.echolessCounts)))...)
	isInformative := result.Batch.Members == nil && echoless.DifferenceCardinality(&echoed) < echoed.Count()
	for peer, count := range p.echolessCounts {
		if echoed.Test(uint(peer)) {
			p.echolessCounts[peer] = -1
		} else if echoless.Test(uint(peer)) && count >= 0 && listenerCounts[peer] > 1 && isInformative {
			p.echolessCounts[peer] = min(count+1, silentResultCount)
		}
	}
	if echoless.InPlaceDifference(&echoed); result.Batch.Members == nil {
		p.silent = echoless
	} else if c := p.FindChannel(id); c != nil {
		if c.gapped = *echoless.Difference(&p.silent); c.gapped.Count() > echoed.Count() {
			p.RemoveChannel(id, now)
		}
	}
}

// IsSilent reports whether peer has never relayed, although it has held several open batches.
func (p *Pool) IsSilent(peer measurement.PeerIndex) bool {
	return int(peer) < len(p.echolessCounts) && p.echolessCounts[peer] == silentResultCount
}
