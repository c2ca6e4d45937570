package execute

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// A renewal is a flight that stages one blocker at each member of a channel, behind a gap
// that is never filled. Storing it postpones the channel's expiry, and nothing is relayed.

const (
	// renewalInterval lets a channel survive an outage of twice that duration.
	renewalInterval = gossip.ChannelExpiry / 3
	// renewalSpacing lets one renewal's credit return before the next takes one.
	renewalSpacing = 3 * gossip.FloodWindow / 2
	// maxRenewalCount leaves room for a batch among a channel's staged messages.
	maxRenewalCount      = gossip.MaxStagedPerChannel - measurement.MaxLayerCount
	firstRenewalSequence = 2 * maxSequenceCount
	// renewalIDFlag distinguishes the IDs of renewals from those of batches.
	renewalIDFlag measurement.BatchID = 1 << 63
)

// stepRenewals advances the running renewals, and starts one if it is due.
func (e *Executor) stepRenewals(now time.Time) {
	for _, f := range e.flights {
		if f.IsRenewal && !f.finished {
			e.advanceRenewal(f, now)
		}
	}
	if len(e.channels) == 0 || now.Sub(e.lastRenewalAt) < renewalSpacing {
		return
	}
	c := slices.MinFunc(e.channels, func(a, b *channel) int { return a.renewedAt.Compare(b.renewedAt) })
	switch {
	case now.Sub(c.renewedAt) < renewalInterval:
	case c.RenewalCount == maxRenewalCount:
		e.removeChannel(c.NextSlot.Channel, now)
	default:
		e.startRenewal(c, now)
	}
}

func (e *Executor) startRenewal(c *channel, now time.Time) {
	e.counters.LastRenewal++
	c.RenewalCount++
	c.renewedAt, e.lastRenewalAt = now, now
	e.saveChannels(now)
	// Each slot has two sequences: a release that is never sent, and the blocker.
	e.saveFlight(e.addFlight(flightRecord{
		Batch: measurement.Batch{
			Plan: measurement.Plan{Layers: make([]measurement.Layer, 1)},
			ID:   renewalIDFlag | e.counters.LastRenewal, Sweep: e.sweep.ID, Members: c.Members,
		},
		Slot:      measurement.Slot{Channel: c.NextSlot.Channel, ReleaseSequence: firstRenewalSequence + 2*c.RenewalCount},
		IsRenewal: true,
	}, now))
}

// advanceRenewal waits for unavailable members until the next renewal is due.
func (e *Executor) advanceRenewal(f *flight, now time.Time) {
	e.stagePeers(f, now)
	isComplete := true
	for peer, progress := range f.peers {
		isAwaited := e.placement.roster.Listed[peer] && f.Batch.Members.Contains(measurement.PeerIndex(peer))
		isComplete = isComplete && (progress.delivered != 0 || !isAwaited)
	}
	if isComplete || now.Sub(f.plannedAt) >= renewalInterval {
		f.closed, f.finished = true, true
		e.recordLapses(f, now)
	}
}
