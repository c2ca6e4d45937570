package budget

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

// Load bounds what one batch makes each peer relay on a connection: a burst of
// 1+LayerCount messages, and later its replacements.
type Load struct {
	LayerCount int
	// Replacements is indexed by peer. UnlistedReplacements applies to all other peers.
	Replacements         []uint8
	UnlistedReplacements int
	// ExtraReleaseCount further releases lengthen the burst.
	ExtraReleaseCount int
	// CopiedCount bounds the messages that a peer relays without being staged. It is 0 if no peer can.
	CopiedCount int
	// Copiers holds the indexes of those peers in a Backlog, if the batch is exclusive.
	Copiers []int
	// MarkerWindow is that of the plan, and predicts Release.LastMarkerAt.
	MarkerWindow time.Duration
}

// Release is the guard's record of a released batch. Its owner keeps it current.
type Release struct {
	Load
	// StartAt is when the origins get the release, and LastEchoAt when the last observed peer relayed it.
	StartAt, LastEchoAt time.Time
	// ReportedAt, unless zero, bounds the last echo by causality alone.
	ReportedAt time.Time
	// HasSpread is true while every observable peer has relayed the release.
	HasSpread bool
	// AwaitsCalibration is true while further peers will get the release once they are identified.
	AwaitsCalibration bool
	// Hits holds the observed replacements, each once.
	Hits []Hit
	// LastHitAt is the latest time in Hits.
	LastHitAt time.Time
	// With deferred layers, no prober's marker reaches a peer after LastMarkerAt. No burst starts before QuietUntil.
	LastMarkerAt, QuietUntil time.Time
	// IsTiming is true if all layers are deferred.
	IsTiming bool
}

// GetReserveStart returns the latest time at which a source can have relayed its marker.
func (r *Release) GetReserveStart() time.Time { return clock.GetLater(r.LastEchoAt, r.LastMarkerAt) }

// AddHit records an observed replacement.
func (r *Release) AddHit(hit Hit) {
	r.Hits, r.LastHitAt = append(r.Hits, hit), clock.GetLater(r.LastHitAt, hit.At)
}

// Hit is a replacement that Peer relayed no later than At.
type Hit struct {
	Peer measurement.PeerIndex
	At   time.Time
}

// Guard decides whether a batch may be released. It keeps bursts a flood window apart,
// and each peer's burst with its unsettled replacements within the limit.
type Guard struct {
	Limit int
	// Spacing separates two events that must not share a flood window. Slack is its part for jitter.
	Spacing, Slack time.Duration
	// ReportSpacing separates Release.ReportedAt from the next start. It needs no margin for the clocks.
	ReportSpacing time.Duration
	// HitReserve is how long after the last echo of a release a marker can still arrive.
	HitReserve time.Duration
	Rates      *HitRates
	// Lateness is how long after a hit its marker can arrive at a further sink.
	Lateness time.Duration
	// PathReserve is how long after the last echo of a release an unstaged peer can relay it. If that
	// peer then gains a faster link, it relays later batches at the same time.
	PathReserve time.Duration
	// SumsOpenBatches makes all open batches within PathReserve fit into one flood window, instead of any two.
	SumsOpenBatches bool
	// Releases is in release order. The owner removes those that have settled.
	Releases []*Release
}

// GetBurstTime returns the earliest start of the next burst, or false while a release is spreading.
func (g *Guard) GetBurstTime() (earliest time.Time, isKnown bool) {
	for _, release := range g.Releases {
		earliest = clock.GetLater(clock.GetLater(earliest, release.QuietUntil), g.getSpacedTime(release))
	}
	return earliest, !slices.ContainsFunc(g.Releases, func(release *Release) bool { return !release.HasSpread })
}

// getSpacedTime returns the time from which no burst shares a flood window with that of release.
func (g *Guard) getSpacedTime(release *Release) time.Time {
	spacedAt := release.LastEchoAt.Add(g.Spacing)
	if causalTime := release.ReportedAt.Add(g.ReportSpacing); release.HasSpread && !release.ReportedAt.IsZero() && causalTime.Before(spacedAt) {
		return causalTime
	}
	return spacedAt
}

// CountOverlap returns the messages of the largest batch that an unstaged peer can relay together
// with one that follows the queued batches at startAt. With SumsOpenBatches, all open batches count as one.
func (g *Guard) CountOverlap(startAt time.Time, queued ...Load) (count int) {
	openCount := 0
	for _, release := range g.listOverlapping(startAt, queued) {
		if g.SumsOpenBatches && len(release.Copiers) == 0 {
			openCount += release.CopiedCount
		}
		count = max(count, openCount, release.CopiedCount)
	}
	return count
}

// SumOverlap returns the messages of all releases that an unstaged peer can relay together with one at startAt.
func (g *Guard) SumOverlap(startAt time.Time) (count int) {
	for _, release := range g.listOverlapping(startAt, nil) {
		count += release.CopiedCount
	}
	return count
}

func (g *Guard) listOverlapping(startAt time.Time, queued []Load) []*Release {
	return slices.DeleteFunc(g.predictReleases(startAt, queued), func(release *Release) bool {
		return g.PathReserve == 0 || startAt.Sub(release.LastEchoAt) >= g.PathReserve+g.Spacing
	})
}

// predictReleases assumes that a spreading release and the queued batches end as late as a burst at startAt allows.
func (g *Guard) predictReleases(startAt time.Time, queued []Load) []*Release {
	releases, lastEchoAt := slices.Clone(g.Releases), startAt.Add(-time.Duration(1+len(queued))*g.Spacing)
	if last := len(releases) - 1; last >= 0 && !releases[last].HasSpread {
		releases[last] = new(*releases[last])
		releases[last].LastEchoAt = clock.GetLater(releases[last].LastEchoAt, lastEchoAt)
	}
	for _, load := range queued {
		lastEchoAt = lastEchoAt.Add(g.Spacing)
		releases = append(releases, &Release{Load: load, LastEchoAt: lastEchoAt, LastMarkerAt: lastEchoAt.Add(min(load.MarkerWindow, g.Spacing))})
	}
	return releases
}

// CanRelease reports whether load may start at startAt. It must cover the whole roster.
func (g *Guard) CanRelease(load *Load, startAt time.Time) bool {
	if earliest, isKnown := g.GetBurstTime(); !isKnown || startAt.Before(earliest) {
		return false
	}
	if load.CopiedCount > 0 && load.CopiedCount+g.CountOverlap(startAt) > g.Limit {
		return false
	}
	backlog := g.CountBacklog(len(load.Replacements), startAt)
	g.RecountCopiers(backlog, load.Copiers, startAt)
	backlog.AddLoad(load)
	return 1+load.ExtraReleaseCount+load.LayerCount+slices.Max(backlog) <= g.Limit
}

// CanExtendRelease reports whether extended may be injected at further peers now. Peers
// that have missed several releases get them in order, a flood window apart.
func (g *Guard) CanExtendRelease(extended *Release, now time.Time) bool {
	index := slices.Index(g.Releases, extended)
	for otherIndex, other := range g.Releases {
		if otherIndex < index && !other.HasSpread || otherIndex != index && now.Before(g.getSpacedTime(other)) {
			return false
		}
	}
	return true
}

// IsSettled reports whether release cannot share a flood window with an event at the given time.
func (g *Guard) IsSettled(release *Release, at time.Time) bool {
	return release.HasSpread && !release.AwaitsCalibration &&
		at.After(release.GetReserveStart().Add(g.HitReserve+g.Spacing)) && at.After(release.LastHitAt.Add(g.Lateness+g.Spacing))
}
