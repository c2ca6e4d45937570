package execute

import (
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

const (
	// A release is injected at the peers that have not echoed it once it is
	// minSpreadTime old and no echo has been reported for stragglerTimeout, and at
	// maxSpreadTime in any case.
	maxSpreadTime    = 5 * time.Second
	minSpreadTime    = 600 * time.Millisecond
	stragglerTimeout = 200 * time.Millisecond
	// permanentOriginCount is the number of consecutive such injections after which a
	// peer is an origin of every release. It is silent, isolated or behind slow links.
	permanentOriginCount = 2
)

// releaseIfDue injects the release at the origins once the pacer allows it.
func (e *Executor) releaseIfDue(f *flight, now time.Time) {
	if releaseTime, ok := e.pacer.GetReleaseTime(f.shape); !ok || now.Before(releaseTime) || now.Before(f.earliestReleaseAt) {
		return
	}
	e.recordLapses(f, now)
	origins, previous := slices.Clone(f.Batch.Origins), e.findLatestRelease(f.Slot.Channel)
	for index := range f.peers {
		// A peer that got this release before the previous one would relay both at once.
		progress := &f.peers[index]
		progress.staged = progress.staged && (previous == nil || previous.peers[index].released)
		if !progress.staged {
			f.Unstaged = append(f.Unstaged, measurement.PeerIndex(index))
		} else if e.stragglerCounts[index] >= permanentOriginCount {
			origins = append(origins, measurement.PeerIndex(index))
		}
	}
	f.Batch.Origins, f.Batch.PeerCount, f.Batch.ReleasedAt = nil, len(f.peers), e.anchor.Convert(now)
	f.release, f.progressAt = e.pacer.AddRelease(f.shape, now), now
	grants := grantSet{}
	for _, origin := range origins {
		// A peer with stalled credits needs its remaining ones for staging.
		if f.peers[origin].staged && e.placement.stalledCredits[origin] == 0 {
			e.injectRelease(grants, f, origin, now)
		}
	}
	e.saveFlight(f)
}

// findLatestRelease returns the latest released flight on the given channel, or nil.
func (e *Executor) findLatestRelease(channelID uint64) *flight {
	for _, f := range slices.Backward(e.flights) {
		if f.release != nil && f.Slot.Channel == channelID {
			return f
		}
	}
	return nil
}

// injectRelease reports whether a prober and a credit were available for peer.
func (e *Executor) injectRelease(grants grantSet, f *flight, peer measurement.PeerIndex, now time.Time) bool {
	sender := e.chooseSender(f, int(peer), now)
	if sender == nil || e.ledger.GetBalance(peer, now).Available < 1 {
		return false
	}
	e.addWrite(grants, f, sender, control.Write{Peer: peer, Release: true}, now)
	if !f.isChecked() {
		f.Batch.Origins = append(f.Batch.Origins, peer)
	}
	return true
}

// completeRelease makes every staged peer that is available confirm the release.
// That includes peers that become available later: until they confirm it, a
// stalled injection could make them relay two batches at once.
func (e *Executor) completeRelease(f *flight, now time.Time) {
	hasSpreadBefore, age := f.restored || !f.checkAt.IsZero(), now.Sub(f.release.ReleasedAt)
	isOverdue := age > maxSpreadTime || (age > minSpreadTime && (hasSpreadBefore || f.finished || now.Sub(f.progressAt) > stragglerTimeout))
	grants, isComplete, canInject := grantSet{}, true, e.pacer.CanExtendRelease(f.release, now)
	for index := range f.peers {
		progress, peer := &f.peers[index], measurement.PeerIndex(index)
		if progress.released || !progress.staged || !e.placement.isAvailable(index) {
			continue
		}
		isComplete = false
		switch {
		case !isOverdue:
		case hasSpreadBefore && !progress.queried:
			if sender := e.chooseSender(f, index, now); sender != nil {
				e.addWrite(grants, f, sender, control.Write{Peer: peer}, now)
			}
		case canInject && e.injectRelease(grants, f, peer, now):
			progress.straggled = true
		}
	}
	f.release.Spread = isComplete && (!f.checkAt.IsZero() || e.placement.isStable(now))
	if f.release.Spread && f.checkAt.IsZero() {
		e.scheduleCheck(f, now)
	}
}

// scheduleCheck runs once, when the release has spread.
func (e *Executor) scheduleCheck(f *flight, now time.Time) {
	f.checkAt = f.release.LastEchoAt.Add(e.sweep.Settings.MaxLinkDelay)
	unconfirmed := slices.Clone(f.Unstaged)
	for index, progress := range f.peers[:f.Batch.PeerCount] {
		switch {
		case !progress.released:
			unconfirmed = append(unconfirmed, measurement.PeerIndex(index))
		case progress.straggled:
			e.stragglerCounts[index]++
		case e.stragglerCounts[index] < permanentOriginCount:
			e.stragglerCounts[index] = 0
		}
	}
	releasedCount := f.Batch.PeerCount - (len(unconfirmed) - len(f.Unstaged))
	if c := e.findChannel(f.Slot.Channel); c != nil && !c.isMajority(releasedCount) {
		e.removeChannel(f.Slot.Channel, now) // most members may have a gap
	}
	slices.Sort(unconfirmed)
	f.Batch.Unconfirmed = slices.Compact(unconfirmed)
}
