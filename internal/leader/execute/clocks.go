package execute

import (
	"math/rand/v2"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const (
	// One release can miss an error: a fault delays writes, and a new connection has no round trip yet.
	clockTestLength = 2
	// The owners inject the last release at about ownerOriginCount peers, because they stand in for witnesses.
	ownerOriginCount = 256
	// A margin above toleratedClockError is tested again, at doubling intervals and at most
	// maxClockRetryCount times: the first round trips of a connection overstate its legs.
	toleratedClockError = 10 * time.Millisecond
	maxClockRetryCount  = 5
	// A margin above maxTestedClockMargin shows asymmetric paths. A test does not pair every injecting
	// prober with every observing one, so it does not bound the sum of their errors.
	maxTestedClockMargin = 50 * time.Millisecond
)

// clockTest measures the error of the estimates by which releases are scheduled and echoes are timed.
//
// On asymmetric paths those estimates have constant errors, which matter only if they let a release reach some
// peer before its start by the clock of that peer's prober. A test makes every peer an origin, and so tries all paths.
type clockTest struct {
	// epoch is the fleet.Fleet.PathEpoch of the latest test, and isComplete is true once one has ended in it.
	epoch      int
	isComplete bool
	// batch is the latest release of a test, which still needs missingCount releases.
	batch                    measurement.BatchID
	missingCount, retryCount int
	// earliness is the most by which an echo has preceded the start of its release. A retry replaces it by recentEarliness.
	earliness, recentEarliness time.Duration
}

// getMargin bounds the error of a comparison between an echo and a later start, if the clocks of epoch are tested.
// A prober's tick can have hidden a part of an error.
func (t *clockTest) getMargin(epoch int) (margin time.Duration, isTested bool) {
	return t.earliness + min(t.earliness, timing.ProberTick), t.isComplete && t.epoch == epoch
}

// addRelease reports whether every peer must be an origin of batch.
func (t *clockTest) addRelease(batch measurement.BatchID, epoch int) bool {
	switch {
	case t.epoch != epoch:
		*t = clockTest{epoch: epoch, missingCount: clockTestLength, earliness: t.earliness, recentEarliness: t.earliness}
	case t.missingCount > 0:
	case t.earliness > toleratedClockError && t.retryCount < maxClockRetryCount && batch > t.batch+4<<t.retryCount:
		t.missingCount, t.retryCount, t.recentEarliness = clockTestLength, t.retryCount+1, 0
	default:
		return false
	}
	t.batch = batch
	return true
}

// canTestClocks reports whether every peer can be an origin of b.
func (r *releaser) canTestClocks(b *batch) bool {
	return b.isProbe() || b.Kind == source.KindSeed && r.rules.isReady && r.sweep.ReusesChannels()
}

// needsOwner reports whether the owner must inject the release of b at peer.
func (t *clockTest) needsOwner(b *batch, peer measurement.PeerIndex) bool {
	return b.Batch.ID == t.batch && t.missingCount == 1 && rand.NewPCG(0, uint64(peer)).Uint64()%uint64(len(b.peers)) < ownerOriginCount
}

// recordSpread takes the time by which the first echo of batch has preceded its start.
func (t *clockTest) recordSpread(batch measurement.BatchID, earliness time.Duration) {
	t.earliness, t.recentEarliness = max(t.earliness, earliness), max(t.recentEarliness, earliness)
	if batch != t.batch {
		return
	}
	if t.missingCount--; t.missingCount == 0 {
		t.isComplete, t.earliness = true, t.recentEarliness
	}
}

// pingWitnesses lets the witnesses measure their round trips while the network is idle. Most of their
// later requests are releases, whose answers queue behind the wave.
func (r *releaser) pingWitnesses(now time.Time) {
	group, ping := r.issuer.NewGroup(0, func(grant.Result) {}, now), &control.Payload{}
	group.ReportBy = now.Add(gossip.FloodWindow)
	for index := range r.placement.Available.EachSet() {
		if senders := r.placement.ListSenders(measurement.PeerIndex(index)); len(senders) > 1 {
			group.AddExchange(senders[1], control.Write{Peer: measurement.PeerIndex(index)}, ping)
		}
	}
}
