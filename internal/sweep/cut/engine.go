// Package cut is the engine of a sweep with cut layers: it plans the rounds, infers links, absences and delays
// from their results, and builds the snapshot. It performs no I/O and reads time only from events.
//
//	discover -> instant -> bracket (delays) -> prove -> finish (missing delays) -> publish
//
// docs/cut-layers.md has the method.
package cut

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
	"gossipmap/internal/sweep/pairs"
)

const (
	// maxRoundsPerSide keeps the layers of a side within the mask of side.listCompletedLayers.
	maxRoundsPerSide = 7
	// maxIdleRoundCount rounds without a gain end a side, even if too many peers have missed the last one.
	maxIdleRoundCount = 2
	// The last round before the instant is repeated if over 1 in missedPeerInverse usable peers have missed it.
	missedPeerInverse = 400
	// instantGuard separates the instant from the rounds by more than the resolution of published times.
	instantGuard = 2 * time.Millisecond
)

// Engine runs one sweep. Its methods must not be called concurrently.
type Engine struct {
	record       measurement.Sweep
	roster       measurement.Roster
	calibrations map[measurement.PeerIndex]*measurement.PeerCalibration
	random       *rand.Rand
	stage        measurement.Stage
	// instant is zero until it is committed. resultAt is the end of the latest round, or the start of the sweep.
	instant, resultAt time.Time
	instantCount      int
	before, after     side
	// candidates lists, in ascending order, the pairs that have passed a round, and that none shows absent.
	candidates []pair
	delays     delaySamples
	// progress is nil until it is needed.
	progress *measurement.Progress
}

// New returns the engine of a sweep. The seed affects only planning.
func New(record measurement.Sweep, seed uint64) *Engine {
	return &Engine{
		record: record, calibrations: map[measurement.PeerIndex]*measurement.PeerCalibration{}, random: rand.New(rand.NewPCG(seed, uint64(record.ID))),
		stage: measurement.StageDiscover, resultAt: record.StartedAt, delays: delaySamples{ranges: map[pair][]delayRange{}, firstSampledAt: map[pair]time.Time{}},
	}
}

// Apply adds the next event, which must be one that a leader has saved. Applying a sweep's events resumes it.
func (e *Engine) Apply(event measurement.Event) {
	e.progress = nil
	switch {
	case event.Roster != nil:
		e.roster.Apply(*event.Roster)
	case event.Calibration != nil:
		for _, tested := range event.Calibration.Peers {
			e.calibrations[tested.Peer] = &tested
		}
	case event.Instant != nil:
		e.instant, e.stage, e.instantCount = *event.Instant, measurement.StageBracket, e.instantCount+1
		slices.Reverse(e.after.rounds)
		e.before.rounds, e.after = append(e.after.rounds, e.before.rounds...), side{}
		clear(e.delays.firstSampledAt)
	case event.Result != nil && event.Result.Batch.Cut.IsDelayRound():
		e.resultAt, e.stage = event.Result.Batch.CheckedAt, measurement.StageProve
		if len(e.after.rounds) > 0 {
			e.stage, e.delays.finalRoundCount = measurement.StageFinish, e.delays.finalRoundCount+1
		}
		e.delays.addResult(event.Result)
	case event.Result != nil:
		e.resultAt = event.Result.Batch.CheckedAt
		e.addRound(readRound(event.Result))
	}
}

func (e *Engine) addRound(added *round) {
	peers := e.selectPeers(e.isMapped)
	previous, current := e.surveyWork(peers), e.getCurrentSide()
	if e.instant.IsZero() {
		current.rounds = slices.Insert(current.rounds, 0, added)
	} else {
		current.rounds, e.stage = append(current.rounds, added), measurement.StageProve
	}
	isCandidate := map[pair]bool{}
	for _, ends := range slices.AppendSeq(e.candidates, maps.Keys(added.receipts)) {
		if !slices.ContainsFunc(e.listRounds(), func(r *round) bool { return r.getVerdict(ends) == absent }) {
			isCandidate[ends] = true
		}
	}
	e.candidates = slices.SortedFunc(maps.Keys(isCandidate), comparePairs)
	// A round that an outage has spoiled does not show that the remaining work is impossible.
	completeCount := e.selectPeers(func(peer measurement.PeerIndex) bool { return added.listCompletedLayers(peer) != 0 }).Count()
	remaining := e.surveyWork(peers)
	if remaining.untestedCount < previous.untestedCount || len(remaining.demands) < len(previous.demands) {
		current.idleRoundCount = 0
	} else if 2*completeCount > peers.Count() {
		current.idleRoundCount++
	}
}

func comparePairs(a, b pair) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) }

func (e *Engine) listRounds() []*round { return slices.Concat(e.before.rounds, e.after.rounds) }

func (e *Engine) getCurrentSide() *side {
	if e.instant.IsZero() {
		return &e.before
	}
	return &e.after
}

// isExcluded is true for an alias, and for a peer that has failed calibration.
func (e *Engine) isExcluded(peer measurement.PeerIndex) bool {
	tested := e.calibrations[peer]
	return tested != nil && (tested.HasFailed || tested.AliasOf != nil)
}

// isMapped is true for a peer that has passed calibration.
func (e *Engine) isMapped(peer measurement.PeerIndex) bool {
	return e.calibrations[peer] != nil && !e.isExcluded(peer)
}

func (e *Engine) selectPeers(predicate func(measurement.PeerIndex) bool) pairs.Set {
	selected := pairs.NewSet(len(e.roster.Peers))
	for peer := range measurement.PeerIndex(len(e.roster.Peers)) {
		if predicate(peer) {
			selected.Add(peer)
		}
	}
	return selected
}

// selectListedPeers returns the mapped peers that the directory lists.
func (e *Engine) selectListedPeers() pairs.Set {
	return e.selectPeers(func(peer measurement.PeerIndex) bool { return e.isMapped(peer) && e.roster.Listed[peer] })
}

// findProofs returns a proof on each side of the instant, with each end as the origin and from different probers.
func (e *Engine) findProofs(ends pair) (first, second proof, found bool) {
	later := e.after.listProofs(ends)
	for _, first := range e.before.listProofs(ends) {
		for _, second := range later {
			if first.origin != second.origin && first.observation.Prober != second.observation.Prober {
				return first, second, true
			}
		}
	}
	return proof{}, proof{}, false
}

// listProvableLinks returns the candidates among peers that have a proof before the instant, and have passed the last round
// before it. A peer that has missed that round may have been down at the instant.
func (e *Engine) listProvableLinks(peers pairs.Set) []pair {
	return slices.DeleteFunc(slices.Clone(e.candidates), func(ends pair) bool {
		return !peers.Contains(ends[0]) || !peers.Contains(ends[1]) || len(e.before.listProofs(ends)) == 0 || e.before.rounds[0].getVerdict(ends) != passed
	})
}

// listProvedLinks returns the provable links that have both proofs.
func (e *Engine) listProvedLinks(peers pairs.Set) []pair {
	return slices.DeleteFunc(e.listProvableLinks(peers), func(ends pair) bool {
		_, _, isProved := e.findProofs(ends)
		return !isProved
	})
}

// GetReady returns the stage and the progress. Only PlanBatch ends a stage.
func (e *Engine) GetReady() sweep.Ready {
	if e.progress == nil {
		e.progress = e.describeProgress()
	}
	return sweep.Ready{Stage: e.stage, Progress: *e.progress}
}

// ChooseInstant returns the end of the latest round, even if a change of leader has followed it.
func (e *Engine) ChooseInstant(time.Time) time.Time { return e.resultAt.Add(instantGuard) }

// AddEarlyHits does nothing, because a round has no markers.
func (*Engine) AddEarlyHits(measurement.BatchID, []measurement.Probe) {}

// AbandonBatch does nothing, because the engine keeps no state of a planned round.
func (*Engine) AbandonBatch(measurement.BatchID) {}

// GetSupervisor returns nil, because the sweep has no canaries.
func (*Engine) GetSupervisor() *sweep.Supervisor { return nil }
