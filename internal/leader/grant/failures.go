package grant

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const (
	// A peer is failing after minFailureCount consecutive failures over minFailureDuration.
	minFailureCount    = 3
	minFailureDuration = 30 * time.Second
	// maxFailureInterval ends a series. It outlasts the wait for the credits of stalled writes.
	maxFailureInterval = timing.GrantLifetime + timing.ReconnectTimeout
	// If the writes or the connections of a prober fail at over 1 in faultyProberInverse of its peers, the peers are not the cause.
	faultyProberInverse = 4
)

// failureKey names the Stalled stagings, releases or exchanges of one peer, or all of its Failed writes.
// A write also fails if others hold the credits until its lease ends, so any answer ends that series.
type failureKey struct {
	peer                 measurement.PeerIndex
	status               Status
	isStaging, isRelease bool
}

type failureSeries struct {
	count           int
	firstAt, lastAt time.Time
	// prober had the latest write.
	prober *fleet.Prober
}

// trackFailures records the results of g, which has marked messages.
func (i *Issuer) trackFailures(g *Grant) {
	handleResult := g.handler
	g.handler = func(result Result) {
		stalledKey, failedKey := failureKey{result.Peer, Stalled, result.Layers != 0, result.Release}, failureKey{peer: result.Peer, status: Failed}
		switch {
		case result.FrameSize == 0:
		case result.Status == Answered:
			delete(i.failures, stalledKey)
			delete(i.failures, failedKey)
		case result.Status == Stalled:
			i.recordFailure(stalledKey, g, result.LatestAt)
		case !result.HadStalled && i.stalledCredits[result.Peer] == 0:
			i.recordFailure(failedKey, g, result.LatestAt)
		}
		handleResult(result)
	}
}

func (i *Issuer) recordFailure(key failureKey, g *Grant, at time.Time) {
	prober := i.Fleet.FindProber(g.Prober, g.Incarnation)
	if prober == nil || !prober.IsHeardWithin(timing.TakeoverTimeout, at) {
		return
	}
	series := i.failures[key]
	if at.Sub(series.lastAt) > maxFailureInterval {
		series = failureSeries{firstAt: at}
	}
	if i.failures == nil {
		i.failures = map[failureKey]failureSeries{}
	}
	series.count, series.lastAt, series.prober = series.count+1, at, prober
	if i.failures[key] = series; series.count >= minFailureCount && at.Sub(series.firstAt) >= minFailureDuration {
		i.persistentFailures = append(i.persistentFailures, key)
	}
}

// TakeFailingPeers returns the peers at which the marked messages of working probers keep failing.
func (i *Issuer) TakeFailingPeers(placement *fleet.Placement) (peers []measurement.PeerIndex) {
	var faultyProbers []*fleet.Prober
	for _, key := range i.persistentFailures {
		switch series, isFailing := i.failures[key]; {
		case !isFailing || slices.Contains(faultyProbers, series.prober):
		case max(i.countFailedPeers(series.prober, series.firstAt), series.prober.CountLostConnections(series.lastAt.Add(-minFailureDuration))) >
			max(placement.GetToleratedCount(), len(placement.ListPeers(series.prober))/faultyProberInverse):
			faultyProbers = append(faultyProbers, series.prober)
		default:
			peers = append(peers, key.peer)
			delete(i.failures, key)
		}
	}
	i.persistentFailures = nil
	return peers
}

// countFailedPeers counts the peers at which a write of prober has failed after since.
func (i *Issuer) countFailedPeers(prober *fleet.Prober, since time.Time) int {
	var peers bitset.BitSet
	for key, series := range i.failures {
		if series.prober == prober && series.lastAt.After(since) {
			peers.Set(uint(key.peer))
		}
	}
	return int(peers.Count())
}
