package budget

import (
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// outlierLifetime is how long the lateness of a single batch counts. A slow link is probed
// again within it, and a stalled connection does not slow the rest of the sweep.
const outlierLifetime = 45 * time.Second

// sufficientRoleCount roles without a late hit show that hardly any peer has a slow link.
const sufficientRoleCount = 1000

const (
	// In a sparse network, one peer in sparseInverse may have no fast link. A count of 0
	// leaves unseenPeerCount such peers plausible.
	sparseInverse   = 150
	unseenPeerCount = 3
	// slowPathLateness is the tail from which two paths to a peer can differ by enough bursts to close a link.
	slowPathLateness = 2 * time.Second
	// After maxUnmeasuredBatchCount aged batches the tail counts as measured, however few roles they had.
	maxUnmeasuredBatchCount = 8
)

// Tail measures the lateness of hits: how long after the last echo of a release a marker can arrive.
type Tail struct {
	// Repeated is the highest lateness that two batches have shown, and Outlier the highest of OutlierBatch.
	Repeated, Outlier time.Duration
	OutlierBatch      measurement.BatchID
	// Highest includes the outliers that have expired.
	Highest time.Duration
	// AgedBatchCount batches have reached the horizon, with AgedRoleCount sink roles that were not hit.
	AgedBatchCount, AgedRoleCount int
	// UnreachedCount is the most peers that the gossip of one seed did not reach in time.
	UnreachedCount int
	Rates          HitRates
	outlierAt      time.Time
}

// RecordHit reports whether lateness has changed the tail.
func (t *Tail) RecordHit(batch measurement.BatchID, lateness time.Duration, now time.Time) bool {
	if lateness <= t.Repeated {
		return false
	}
	if t.Highest = max(t.Highest, lateness); batch != t.OutlierBatch {
		t.Repeated = min(lateness, t.Outlier)
	}
	if lateness > t.GetLateness(now) {
		t.Outlier, t.OutlierBatch, t.outlierAt = lateness, batch, now
	}
	return true
}

// GetLateness returns the highest lateness that is expected.
func (t *Tail) GetLateness(now time.Time) time.Duration {
	if t.outlierAt.IsZero() { // the tail was restored
		t.outlierAt = now
	}
	if now.Sub(t.outlierAt) > outlierLifetime {
		return t.Repeated
	}
	return t.Outlier
}

// GetHitReserve returns the time within which all hits are expected. A slow link shows only at a sink that
// no faster marker hits, so the measurement replaces the operator's assumption after enough such roles.
func (t *Tail) GetHitReserve(settings *measurement.Settings, peerCount int, now time.Time) (reserve time.Duration) {
	measured := min(max(timing.MinHitReserve, t.GetLateness(now)*3/2), 2*settings.AbsenceHorizon)
	switch {
	case t.AgedBatchCount == 0:
		reserve = settings.AbsenceHorizon
	case t.AgedRoleCount < min(peerCount, sufficientRoleCount):
		reserve = settings.MaxLinkDelay
	}
	return max(reserve, measured)
}

// GetPathReserve returns Guard.PathReserve. It is 0 unless the network is sparse and has slow links. On a
// small network, whose first minute has idle time, any tail counts, and an unmeasured one is the horizon.
func (t *Tail) GetPathReserve(settings *measurement.Settings, peerCount int, now time.Time) time.Duration {
	isMeasured := t.AgedRoleCount >= peerCount || t.AgedBatchCount >= maxUnmeasuredBatchCount
	isSmall, lateness := peerCount <= sparseInverse*unseenPeerCount, t.GetLateness(now)
	if isSmall {
		lateness = max(lateness, t.Highest)
	}
	switch {
	case peerCount > sparseInverse*(t.UnreachedCount+unseenPeerCount):
		return 0
	case isSmall && !isMeasured && settings.MaxLinkDelay >= slowPathLateness:
		return settings.AbsenceHorizon
	case lateness >= slowPathLateness, isSmall:
		return min(2*lateness, settings.AbsenceHorizon)
	}
	return 0
}

// HasSlowPaths reports whether a hit has been late enough for three batches to be in flight on one path.
func (t *Tail) HasSlowPaths(now time.Time) bool {
	return max(t.GetLateness(now), t.Highest) >= slowPathLateness
}
