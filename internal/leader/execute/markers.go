package execute

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/deferred"
	"gossipmap/internal/timing"
)

// markerGrantSpan is the part of a marker window that one grant covers. It fits in a lease.
const markerGrantSpan = timing.Lease * 2 / 5

const markerTailTime = deferred.TailTime

// listDecoyHolders returns the peers that stage a decoy in layer, and so have a sink role for the guard.
func listDecoyHolders(layer *measurement.Layer) []measurement.PeerIndex {
	if layer.IsDeferred {
		return slices.Concat(layer.Sinks, layer.Sources)
	}
	return layer.Sinks
}

type markerKey struct {
	source measurement.PeerIndex
	layer  measurement.LayerMask
}

// marker is one deferred marker.
type marker struct {
	markerKey
	level          uint8
	openWriteCount int
	// latest is the latest grant with a write of the marker.
	latest *grant.Grant
}

// markerQueue follows the deferred markers of a batch until none can replace a decoy. A new
// leader follows only those that its predecessor has granted.
type markerQueue struct {
	// startAt and endAt delimit the window.
	startAt, endAt time.Time
	// scheduled holds the markers without a grant, in order of level.
	scheduled []*marker
	// open holds the markers that have an open write, while their source may still hold its decoy.
	open    map[markerKey]*marker
	stalled []*marker
	// lastArrivalAt bounds the arrival of all other markers.
	lastArrivalAt time.Time
}

// isPending reports whether a prober's marker can still replace a decoy.
func (q *markerQueue) isPending() bool { return len(q.scheduled)+len(q.open) > 0 }

func (q *markerQueue) getDueTime(m *marker) time.Time {
	return q.startAt.Add(q.endAt.Sub(q.startAt) * time.Duration(m.level) / math.MaxUint8)
}

func (q *markerQueue) recordWrite(m *marker, granted *grant.Grant) {
	if q.open == nil {
		q.open = map[markerKey]*marker{}
	}
	q.open[m.markerKey], m.latest = m, granted
	m.openWriteCount++
}

func (q *markerQueue) closeMarker(m *marker, at time.Time) {
	delete(q.open, m.markerKey)
	q.lastArrivalAt = clock.GetLater(q.lastArrivalAt, at)
}

func (q *markerQueue) applyWriteResult(result grant.Result) {
	m := q.open[markerKey{result.Peer, result.Layers}]
	if m == nil {
		return
	}
	if result.Status == grant.Failed {
		m.openWriteCount--
	}
	switch {
	case result.Status == grant.Answered:
		q.closeMarker(m, result.EstimatedAt)
	case m.openWriteCount == 0:
		q.closeMarker(m, result.LatestAt)
	case result.Grant == m.latest && !result.HadStalled:
		q.stalled = append(q.stalled, m)
	}
}

func (q *markerQueue) restoreGrant(issuer *grant.Issuer, record grant.Record, now time.Time) {
	restored := issuer.Restore(record, q.applyWriteResult, now)
	for _, write := range record.Writes {
		key := markerKey{write.Peer, write.Layers}
		q.recordWrite(cmp.Or(q.open[key], &marker{markerKey: key, level: record.Markers[write.Peer].Level}), restored)
	}
}

// scheduleMarkers places the marker window of b behind the wave of its release.
func (r *releaser) scheduleMarkers(b *batch) {
	if !b.Batch.HasDeferredLayers() {
		return
	}
	q := &b.markers
	q.startAt = b.release.StartAt.Add(r.policy.SpreadTime + markerTailTime/2)
	q.endAt = q.startAt.Add(b.Batch.MarkerWindow)
	b.release.LastMarkerAt, b.release.QuietUntil = q.endAt, q.endAt.Add(markerTailTime)
	for layerIndex, layer := range b.Batch.Layers {
		levels := layer.GetLevels(len(b.peers))
		for _, source := range layer.Sources {
			if layer.IsDeferred && b.peers[source].isStaged {
				q.scheduled = append(q.scheduled, &marker{markerKey: markerKey{source, 1 << layerIndex}, level: levels[source]})
			}
		}
	}
	slices.SortStableFunc(q.scheduled, func(x, y *marker) int { return cmp.Compare(x.level, y.level) })
}

// injectMarkers grants the markers of a released batch that are due or stalled, and keeps
// its sink roles in the guard's backlog while any marker is pending.
func (r *releaser) injectMarkers(b *batch, now time.Time) {
	if !b.Batch.HasDeferredLayers() {
		return
	}
	q := &b.markers
	if q.endAt.IsZero() || b.State == source.Finished && len(q.scheduled) > 0 { // restored or stopped
		q.scheduled, q.endAt = nil, now
	}
	r.grantScheduledMarkers(b, now)
	r.repeatStalledMarkers(b, now)
	if b.release.LastMarkerAt = clock.GetLater(q.endAt, q.lastArrivalAt); q.isPending() {
		b.release.LastMarkerAt = clock.GetLater(b.release.LastMarkerAt, now)
	}
}

// grantScheduledMarkers omits a marker whose source has no prober or no credit.
func (r *releaser) grantScheduledMarkers(b *batch, now time.Time) {
	q, groups := &b.markers, markerGroups{}
	if len(q.scheduled) == 0 || q.getDueTime(q.scheduled[0]).Sub(now) > markerGrantSpan/2 {
		return
	}
	for endAt := q.getDueTime(q.scheduled[0]).Add(markerGrantSpan); len(q.scheduled) > 0 && q.getDueTime(q.scheduled[0]).Before(endAt); q.scheduled = q.scheduled[1:] {
		m := q.scheduled[0]
		for _, sender := range r.placement.ListSenders(m.source) {
			if r.grantMarker(b, groups, m, sender, sender.EstimateReading(q.getDueTime(m)), now) {
				break
			}
		}
	}
}

// repeatStalledMarkers has another prober inject each stalled marker. The stalled copy is
// then a duplicate, which no peer relays.
func (r *releaser) repeatStalledMarkers(b *batch, now time.Time) {
	q, groups := &b.markers, markerGroups{}
	q.stalled = slices.DeleteFunc(q.stalled, func(m *marker) bool {
		if q.open[m.markerKey] != nil && b.peers[m.source].hit&m.layer != 0 {
			q.closeMarker(m, b.release.LastHitAt)
		}
		return q.open[m.markerKey] == nil || slices.ContainsFunc(r.placement.ListSenders(m.source), func(sender *fleet.Prober) bool {
			return !m.latest.IsHeldBy(sender) && r.grantMarker(b, groups, m, sender, 0, now)
		})
	})
}

// markerGroups holds the groups of one step by layer, because a group takes one write for each peer.
type markerGroups map[measurement.LayerMask]*grant.Group

func (r *releaser) grantMarker(b *batch, groups markerGroups, m *marker, sender *fleet.Prober, dueAt time.Duration, now time.Time) bool {
	if groups[m.layer] == nil {
		groups[m.layer] = r.issuer.NewGroup(b.Batch.ID, b.markers.applyWriteResult, now)
	}
	write := control.Write{Peer: m.source, Layers: m.layer, Allowance: r.guard.Limit - r.placement.CountWitnessCredits(m.source)}
	granted := groups[m.layer].AddMarker(sender, write, control.Marker{Level: m.level, DueAt: dueAt})
	if granted != nil {
		b.markers.recordWrite(m, granted)
	}
	return granted != nil
}
