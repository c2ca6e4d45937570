package fleet

import (
	"time"

	"gossipmap/internal/timing"
)

// A control path is slow once every round trip has exceeded maxControlLatency for highLatencyTime,
// and for recoveryTime afterwards. A lease starts at a heartbeat, so it loses one round trip.
const (
	maxControlLatency = 800 * time.Millisecond
	highLatencyTime   = 2 * time.Second
)

func (p *Prober) recordControlLatency(latency time.Duration, now time.Time) {
	switch {
	case latency <= maxControlLatency+p.timeoutExtension:
		if p.highLatencySince = (time.Time{}); now.Sub(p.highLatencyAt) > recoveryTime {
			p.controlLatency = 0
		}
	case p.highLatencySince.IsZero():
		p.highLatencySince = now
	case now.Sub(p.highLatencySince) > highLatencyTime:
		p.controlLatency, p.highLatencyAt = latency, now
	}
}

// offloadDelayedProbers takes the peers from the probers with a slow control path if enough others
// remain and reach those peers. Otherwise they keep their peers, with longer leases.
func (f *Fleet) offloadDelayedProbers(now time.Time) {
	timelyCount := f.countProbers(func(p *Prober) bool {
		return f.isResponsive(p, now) && p.controlLatency == 0 && p.highLatencySince.IsZero() && !p.hasNoConnections(now)
	})
	for _, p := range f.Probers {
		p.isOffloaded = p.controlLatency > 0 && (!p.isRequired || !p.canHoldLease()) && timelyCount >= max(connectionsPerPeer, f.RequiredCount)
	}
}

// hasHighLatency reports whether the prober is offloaded, or no lease can allow for its control path.
func (p *Prober) hasHighLatency() bool {
	return p.isOffloaded || !p.canHoldLease()
}

func (p *Prober) canHoldLease() bool { return p.controlLatency <= timing.MaxTimeoutExtension }

// IsObserving reports whether a batch should wait for the prober's observation.
func (p *Prober) IsObserving(now time.Time) bool {
	return p.IsHeardWithin(timing.ReassignTimeout, now) && !p.isOffloaded
}
