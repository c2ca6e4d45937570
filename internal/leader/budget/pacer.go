// Package budget keeps every peer within its marked-message budget. The Pacer
// bounds what peers relay to each other, and the Ledger bounds what probers
// inject. Neither performs I/O. docs/budget.md has the argument.
package budget

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

// MinLimit is the smallest usable budget: a release, one layer and one replacement.
const MinLimit = 3

const (
	// spacing separates two events that must not share a flood window. The excess
	// over the window absorbs jitter on peer links.
	spacing = gossip.FloodWindow + 40*time.Millisecond
	// layersPerSinkRole is the number of layers that the planner can fill when each
	// peer is a sink in one of them.
	layersPerSinkRole = 8
)

// Release is the pacer's record of a released batch.
type Release struct {
	Shape measurement.Shape
	// ReleasedAt is when the release was authorized.
	ReleasedAt time.Time
	// LastEchoAt is an upper bound of the time at which the last observed peer
	// relayed the release. LastHitAt is the same for relayed replacements.
	LastEchoAt, LastHitAt time.Time
	// Spread is true once every observable peer has relayed the release.
	Spread bool
}

// Pacer decides when the next batch may be released, and its shape.
//
// A release makes a peer send one burst of 1+LayerCount messages on each
// connection and, until the batch settles, up to SinkRoleLimit replacements.
// The pacer keeps bursts a flood window apart, and keeps a burst plus the
// replacements of all unsettled batches within the limit.
type Pacer struct {
	limit        int
	maxLinkDelay time.Duration
	releases     []*Release
	// spreadTime and activeTime are moving averages of the time from a release to
	// its last echo and to its last relay. They affect only the choice of shape.
	spreadTime, activeTime time.Duration
}

// NewPacer returns a pacer for a limit of at least MinLimit messages per window.
func NewPacer(limit int, maxLinkDelay time.Duration) *Pacer {
	return &Pacer{limit: limit, maxLinkDelay: maxLinkDelay, spreadTime: time.Second / 2, activeTime: time.Second}
}

// ChooseShape returns the shape with the highest layer rate among those with at
// most maxLayerCount layers.
func (p *Pacer) ChooseShape(maxLayerCount int) measurement.Shape {
	best, bestRate := measurement.Shape{LayerCount: 1, SinkRoleLimit: 1}, 0.0
	for layerCount := 1; layerCount <= min(maxLayerCount, measurement.MaxLayerCount); layerCount++ {
		sinkRoleLimit := (layerCount + layersPerSinkRole - 1) / layersPerSinkRole
		unsettledCount := (p.limit - 1 - layerCount) / sinkRoleLimit
		if unsettledCount < 1 {
			break
		}
		period := max(p.spreadTime+spacing, (p.activeTime+p.maxLinkDelay+spacing)/time.Duration(unsettledCount))
		if rate := float64(layerCount) / period.Seconds(); rate > bestRate {
			best, bestRate = measurement.Shape{LayerCount: layerCount, SinkRoleLimit: sinkRoleLimit}, rate
		}
	}
	return best
}

// AddRelease registers a release at time now. The caller updates the returned
// record as echoes arrive.
func (p *Pacer) AddRelease(shape measurement.Shape, now time.Time) *Release {
	if count := len(p.releases); count >= 2 {
		sample := p.releases[count-2] // the latest one can still receive most of its hits
		p.spreadTime += (sample.LastEchoAt.Sub(sample.ReleasedAt) - p.spreadTime) / 4
		p.activeTime += (sample.getLastRelayTime().Sub(sample.ReleasedAt) - p.activeTime) / 4
	}
	p.releases = slices.DeleteFunc(p.releases, func(release *Release) bool {
		return now.Sub(p.GetSettleTime(release)) > gossip.ChannelExpiry
	})
	release := &Release{Shape: shape, ReleasedAt: now, LastEchoAt: now, LastHitAt: now}
	p.releases = append(p.releases, release)
	return release
}

// GetReleaseTime returns the earliest time at which a batch of the given shape
// may be released. It returns false while an earlier release is still spreading,
// and for a shape that exceeds the limit by itself. A later hit can move the time, so
// the caller asks again before it releases.
func (p *Pacer) GetReleaseTime(shape measurement.Shape) (time.Time, bool) {
	isSpreading := slices.ContainsFunc(p.releases, func(release *Release) bool { return !release.Spread })
	return p.computeEarliestTime(shape), !isSpreading && p.getHeadroom(shape) >= 0
}

// CanExtendRelease reports whether extended may be injected at further peers now. Peers
// that have missed several releases get them in order, a flood window apart.
func (p *Pacer) CanExtendRelease(extended *Release, now time.Time) bool {
	index := slices.Index(p.releases, extended)
	for otherIndex, other := range p.releases {
		if otherIndex < index && !other.Spread || otherIndex != index && now.Before(other.LastEchoAt.Add(spacing)) {
			return false
		}
	}
	return true
}

// EstimateReleaseTime predicts the result of GetReleaseTime. It authorizes nothing.
func (p *Pacer) EstimateReleaseTime(shape measurement.Shape) time.Time {
	estimate := p.computeEarliestTime(shape)
	for _, release := range p.releases {
		if !release.Spread {
			estimate = clock.GetLater(estimate, release.ReleasedAt.Add(p.spreadTime+spacing))
		}
	}
	return estimate
}

// getHeadroom returns the number of messages that shape leaves for earlier batches.
func (p *Pacer) getHeadroom(shape measurement.Shape) int {
	return p.limit - 1 - shape.LayerCount - shape.SinkRoleLimit
}

func (p *Pacer) computeEarliestTime(shape measurement.Shape) time.Time {
	var earliest time.Time
	for _, release := range p.releases {
		earliest = clock.GetLater(earliest, release.LastEchoAt.Add(spacing))
	}
	latestFirst := slices.SortedFunc(slices.Values(p.releases), func(a, b *Release) int {
		return b.getLastRelayTime().Compare(a.getLastRelayTime())
	})
	headroom := p.getHeadroom(shape)
	for _, release := range latestFirst {
		if headroom -= release.Shape.SinkRoleLimit; headroom < 0 {
			return clock.GetLater(earliest, p.GetSettleTime(release).Add(spacing))
		}
	}
	return earliest
}

// IsSettled reports whether release has stopped constraining later releases.
func (p *Pacer) IsSettled(release *Release, now time.Time) bool {
	return release.Spread && now.After(p.GetSettleTime(release).Add(spacing))
}

// GetSettleTime returns the time after which no marker of release is in flight.
func (p *Pacer) GetSettleTime(release *Release) time.Time {
	return release.getLastRelayTime().Add(p.maxLinkDelay)
}

// RecordEcho notes that a peer relayed the release no later than at.
func (r *Release) RecordEcho(at time.Time) { r.LastEchoAt = clock.GetLater(r.LastEchoAt, at) }

// RecordHit notes that a peer relayed a replacement no later than at.
func (r *Release) RecordHit(at time.Time) { r.LastHitAt = clock.GetLater(r.LastHitAt, at) }

func (r *Release) getLastRelayTime() time.Time { return clock.GetLater(r.LastEchoAt, r.LastHitAt) }
