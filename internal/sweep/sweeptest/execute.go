package sweeptest

import (
	"slices"
	"strconv"
	"time"

	"gossipmap/internal/measurement"
)

const (
	proberCount = 3
	// fixedOriginStride selects the origins of a plan with HasFixedOrigins.
	fixedOriginStride = 4
	// proberLeg is the one-way delay of every prober connection.
	proberLeg = 5 * time.Millisecond
	// injectionDelay is when the peers that gossip did not reach get the release.
	injectionDelay = 700 * time.Millisecond
)

// executeBatch returns what an owner and a witness observe of each confirmed peer.
func (r *Run) executeBatch(batch *measurement.Batch) *measurement.Result {
	pools, indexes := r.createPools(), make([]measurement.PeerIndex, len(r.network.Peers))
	var staged, origins []int
	for index, position := range r.positions {
		indexes[position] = measurement.PeerIndex(index)
		if slices.Contains(batch.Unconfirmed, indexes[position]) {
			continue
		}
		staged = append(staged, position)
		pools[position].versions = slices.Repeat([]version{{owner: position}}, len(batch.Layers))
		if batch.HasFixedOrigins && index%fixedOriginStride == 0 || !batch.HasFixedOrigins && slices.Contains(batch.Origins, indexes[position]) {
			origins = append(origins, position)
		}
	}
	for layerIndex, layer := range batch.Layers {
		levels := layer.GetLevels(batch.PeerCount)
		r.assignRole(pools, layerIndex, layer.Sources, measurement.RoleSource, levels)
		r.assignRole(pools, layerIndex, layer.Sinks, measurement.RoleSink, levels)
	}
	if batch.Members != nil && !r.network.KeepsChannels {
		use, isPaired := batch.GetPairUse()
		for position := range pools {
			isMember := r.positions[indexes[position]] == position && batch.Members.Contains(indexes[position])
			pools[position].isSilent = pools[position].isSilent || !isMember && (!r.network.Peers[position].KeepsChannels || isPaired && use.IsControl == r.network.Peers[position].LacksFills)
		}
	}
	spreadRelease(pools, origins, proberLeg, r.random)
	spreadRelease(pools, staged, injectionDelay, r.random)
	result := newResult(batch, r.Elapsed)
	for _, position := range staged {
		for _, prober := range [2]int{position % proberCount, (position + 1) % proberCount} {
			observePool(result.Observations[prober], &pools[position], position, indexes)
		}
	}
	r.queryHorizons(result, pools)
	unavailable := r.listUnavailable(r.Elapsed)
	for _, peer := range batch.Unconfirmed {
		if slices.Contains(unavailable, peer) {
			continue
		}
		record := measurement.PeerRecord{Peer: peer, RoundTrip: measurement.Microseconds(2 * proberLeg.Microseconds())} // it is no member
		if r.network.KeepsChannels {
			record.EchoAt = record.RoundTrip
		}
		result.Observations[0].Peers = append(result.Observations[0].Peers, record)
	}
	return result
}

func (r *Run) createPools() []pool {
	peers, pools := r.network.Peers, make([]pool, len(r.network.Peers))
	for _, link := range r.network.Links {
		if link.Closed.contains(r.Elapsed) || peers[link.A].Offline.contains(r.Elapsed) || peers[link.B].Offline.contains(r.Elapsed) {
			continue
		}
		pools[link.A].links = append(pools[link.A].links, link)
		pools[link.B].links = append(pools[link.B].links, Link{A: link.B, B: link.A, Delay: link.Delay})
	}
	for position, peer := range peers {
		pools[position].isSilent = peer.Silent
	}
	return pools
}

func (r *Run) assignRole(pools []pool, layerIndex int, peers []measurement.PeerIndex, role measurement.Role, levels []uint8) {
	for _, peer := range peers {
		if versions := pools[r.positions[peer]].versions; versions != nil {
			versions[layerIndex].role, versions[layerIndex].level = role, levels[peer]
		}
	}
}

func newResult(batch *measurement.Batch, elapsed time.Duration) *measurement.Result {
	result := &measurement.Result{Batch: batch}
	for prober := range proberCount {
		observation := &measurement.Observation{
			Sweep: batch.Sweep, Batch: batch.ID, Prober: "p" + strconv.Itoa(prober), Epoch: elapsed, EpochTime: batch.ReleasedAt,
		}
		result.Observations = append(result.Observations, observation)
		batch.Observations = append(batch.Observations, observation.ID())
	}
	return result
}

func observePool(observation *measurement.Observation, observed *pool, position int, indexes []measurement.PeerIndex) {
	addLeg := func(at time.Duration) measurement.Microseconds {
		return measurement.Microseconds((at + proberLeg).Microseconds())
	}
	record := measurement.PeerRecord{Peer: indexes[position], RoundTrip: addLeg(proberLeg)}
	for layer, held := range observed.versions {
		if held.isOwnAt(position, checkDelay) {
			record.Held |= 1 << layer
		} else if !observed.isSilent {
			observation.Hits = append(observation.Hits, measurement.Hit{
				Peer: record.Peer, Source: indexes[held.owner], Layer: uint8(layer), At: addLeg(held.storedAt), BeforeCheck: true,
			})
		}
	}
	if !observed.isSilent {
		record.EchoAt, record.Echoed = addLeg(observed.releasedAt), 1<<len(observed.versions)-1
	}
	observation.Peers = append(observation.Peers, record)
}
