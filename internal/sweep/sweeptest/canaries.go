package sweeptest

import (
	"slices"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// runCanaries does what the leader does for a sweep with canaries. Reused channels need no time.
func (r *Run) runCanaries() {
	if reason := r.engine.GetAlarmReason(); reason != "" {
		r.record.AlarmAt, r.inFlight, r.horizons, r.canaryRoles = r.getTime(), nil, nil, nil
		r.applyEvent(measurement.Event{Alarm: &measurement.Alarm{At: r.getTime(), Reason: reason}})
		r.startControlChannel()
	}
	if r.engine.IsBaselineDue() {
		r.inFlight, r.horizons = nil, nil
		r.applyEvent(measurement.Event{Alarm: &measurement.Alarm{At: r.record.AlarmAt}})
		r.startControlChannel()
	}
	if !r.record.Settings.Canaries || r.record.ReusesChannels() || r.Elapsed < gossip.ChannelExpiry {
		return
	}
	canaries := r.engine.TakeCanaryVerdict().Repetitions
	if r.canaryRoles == nil {
		r.canaryRoles, canaries = r.engine.ChooseCanaryRoles(measurement.CanaryCount), ^canaries
	}
	report := measurement.CanaryReport{At: r.getTime(), IsRoundComplete: true}
	for canary := range uint8(measurement.CanaryCount) {
		if canaries>>canary&1 != 0 {
			report.Leaks = append(report.Leaks, r.listLeaks(canary)...)
		}
	}
	if canaries != 0 {
		r.engine.AddCanaryReport(report)
	}
}

// listLeaks spreads one canary among its members and the peers that keep channels.
func (r *Run) listLeaks(canary uint8) (leaks []measurement.Leak) {
	pools, sources := r.createPools(), map[int]measurement.PeerIndex{}
	var queue []int
	for peer, mask := range r.canaryRoles.Sources {
		if mask>>canary&1 != 0 {
			sources[r.positions[peer]], queue = measurement.PeerIndex(peer), append(queue, r.positions[peer])
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, link := range pools[queue[0]].links {
			peer := slices.Index(r.positions[:len(r.canaryRoles.Sinks)], link.B)
			isSink := peer >= 0 && r.canaryRoles.Sinks[peer]>>canary&1 != 0
			if _, hasVersion := sources[link.B]; hasVersion || !isSink && !r.network.Peers[link.B].KeepsChannels {
				continue
			}
			if sources[link.B], queue = sources[queue[0]], append(queue, link.B); isSink {
				leaks = append(leaks, measurement.Leak{Source: sources[link.B], Sink: measurement.PeerIndex(peer), Canary: canary})
			}
		}
	}
	return leaks
}

// startControlChannel applies the result of the fill that starts a control channel.
func (r *Run) startControlChannel() {
	r.lastBatch++
	r.controlChannel = uint64(r.lastBatch)
	r.applyFill(r.lastBatch, true)
}

// newFill applies the result of a fill of the channel of batch. It returns nil unless the sweep has a baseline.
func (r *Run) newFill(batch *measurement.Batch) *measurement.Fill {
	if r.engine.GetBaselineCount() == 0 {
		return nil
	}
	return r.applyFill(batch.ID, false)
}

// applyFill applies the result of a fill whose batch and channel are both id.
func (r *Run) applyFill(id measurement.BatchID, isControl bool) *measurement.Fill {
	const layerCount = measurement.MaxLayerCount
	observation := &measurement.Observation{Sweep: r.record.ID, Batch: id, Prober: "fill"}
	for peer := range measurement.PeerIndex(len(r.positions)) {
		observation.Peers = append(observation.Peers, measurement.PeerRecord{Peer: peer, Held: 1<<layerCount - 1})
	}
	fill := &measurement.Batch{
		Plan: measurement.Plan{Layers: make([]measurement.Layer, layerCount), IsFill: true, IsControl: isControl}, ID: id, Sweep: r.record.ID, PeerCount: len(r.positions),
		Channel:    &measurement.ChannelHistory{Slot: measurement.Slot{Channel: uint64(id)}},
		ReleasedAt: r.getTime().Add(-gossip.ChannelExpiry - measurement.IgnoreDuration), Observations: []measurement.ObservationID{observation.ID()},
	}
	r.applyEvent(measurement.Event{Result: &measurement.Result{Batch: fill, Observations: []*measurement.Observation{observation}}})
	return &measurement.Fill{SequenceCount: 1 + layerCount, ReleasedAt: fill.ReleasedAt}
}

// GetBaselineCount returns the number of baselines that the sweep has ended.
func (r *Run) GetBaselineCount() int { return r.engine.GetBaselineCount() }
