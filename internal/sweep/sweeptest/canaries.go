package sweeptest

import (
	"slices"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// runCanaries does what the leader does for a sweep with canaries.
func (r *Run) runCanaries() {
	if reason := r.engine.GetAlarmReason(); reason != "" {
		r.record.AlarmAt, r.inFlight, r.horizons, r.canaryRoles = r.getTime(), nil, nil, nil
		r.applyEvent(measurement.Event{Alarm: &measurement.Alarm{At: r.getTime(), Reason: reason}})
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
