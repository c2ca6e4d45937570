package sweep

import (
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/canary"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// leakTimeout is how long a finished map waits for the probes that explain a leak.
const leakTimeout = 45 * time.Second

// Supervisor is an Engine that also watches for peers that keep channels. After a
// measurement.Alarm it measures the network again, with a new Engine.
type Supervisor struct {
	*Engine
	// previous has no links.
	previous *snapshot.Snapshot
	// peerEvents holds the roster changes and calibrations.
	peerEvents []measurement.Event
	// canaries is nil if the sweep has none.
	canaries *canaryTask
	// baseline is nil until a sweep that reuses channels may fill them.
	baseline         *baseline
	baselineProgress baselineProgress
	// control holds the control batches since the latest result or instant of the engine.
	control controlTest
	// needsControl caches NeedsControlBatches, and is nil after each event.
	needsControl *bool
}

// NewSupervisor is New for a Supervisor.
func NewSupervisor(record measurement.Sweep, previous *snapshot.Snapshot, seed uint64) (*Supervisor, error) {
	engine, err := New(record, previous, seed)
	if err != nil {
		return nil, err
	}
	s := &Supervisor{Engine: engine}
	if previous != nil {
		s.previous = new(*previous)
		s.previous.Links = nil
	}
	if record.Settings.Canaries && !record.Settings.ReusedChannels {
		s.canaries = &canaryTask{}
		s.tasks = append(taskList{s.canaries, &s.canaries.triangles}, s.tasks...)
	}
	return s, nil
}

// GetSupervisor returns s, also through the types that embed it.
func (s *Supervisor) GetSupervisor() *Supervisor { return s }

// Apply is Engine.Apply, and also takes an alarm and the result of a fill or a control batch.
func (s *Supervisor) Apply(event measurement.Event) {
	if event.Result != nil && event.Result.Batch != nil && event.Result.Batch.IsFill {
		return
	}
	s.needsControl = nil
	if event.Result != nil && s.state.ValidateResult(event.Result) == nil && event.Result.Batch.IsControl {
		s.control.applyResult(s.state.GetTable(), event.Result)
		return
	}
	if event.Roster == nil && event.Calibration == nil { // a control probe must follow the proofs of its link
		s.control = controlTest{inFlight: s.control.inFlight}
	}
	if event.Alarm == nil {
		if s.Engine.Apply(event); event.Roster != nil || event.Calibration != nil {
			s.peerEvents = append(s.peerEvents, event)
		} else if s.needsBaseline() {
			s.baselineProgress.recordResult(s.Engine)
		}
		return
	}
	if s.record.Settings.ReusedChannels || s.isBaselineComplete(s.countOpenPairs()) {
		previous := s.baseline
		if s.baseline = newBaseline(s.Engine, previous); previous != nil && s.control.outcomes != nil {
			s.control.selectPairs(s.Engine, previous)
			s.baseline.keeperShare = s.control.estimateKeeperShare()
		}
	}
	record := s.record
	record.Settings.ReusedChannels, record.AlarmAt = true, event.Alarm.At
	earlierLinks := s.listObservedLinks()
	s.Engine, _ = New(record, s.previous, s.random.Uint64()) // NewSupervisor has validated the settings
	s.earlierLinks = earlierLinks
	for _, peerEvent := range s.peerEvents {
		s.Engine.Apply(peerEvent)
	}
	s.canaries, s.control = nil, controlTest{}
}

func (s *Supervisor) needsBaseline() bool {
	return s.record.Settings.ReusedChannels && s.baseline == nil
}

// GetBaselineCount returns the number of baselines. Only fills after the latest may be used.
func (s *Supervisor) GetBaselineCount() int { return s.baseline.getCount() }

// IsBaselineDue reports whether the driver must make the results so far a baseline, with an alarm before any other step.
func (s *Supervisor) IsBaselineDue() bool {
	if s.GetBaselineCount() >= measurement.MinFillRoundCount {
		return s.GetStep() == StepPublish && s.baseline.needsSuccessor(s.Engine, &s.control)
	}
	return s.needsBaseline() && s.baselineProgress.isComplete || s.record.Settings.ReusedChannels && s.GetStep() == StepCommitInstant
}

// GetSecondProofStart returns the earliest release of a second proof, or zero if the sweep has no instant.
func (s *Supervisor) GetSecondProofStart() time.Time {
	if !s.hasInstant() {
		return time.Time{}
	}
	return s.state.GetInstant().Add(infer.InstantGuard)
}

// BuildSnapshot is Engine.BuildSnapshot, without the links that a baseline or the control batches do not allow.
func (s *Supervisor) BuildSnapshot(end time.Time) (*snapshot.Snapshot, error) {
	if s.baseline == nil {
		return s.Engine.BuildSnapshot(end)
	}
	proved, err := s.collectProvedMap()
	if err != nil {
		return nil, err
	}
	s.control.selectPairs(s.Engine, s.baseline)
	if s.checkAssumptions() == nil && s.control.isMostlyUnconfirmed(s.Engine) {
		return nil, measurement.NewRefusal(measurement.RefusalWindow,
			"most links have no probe on a control channel, and max_window (%s) has no time for another wait", s.record.Settings.MaxWindow)
	}
	restricted := s.baseline.restrictMap(s.Engine, &s.control, *proved)
	s.proved = restricted
	result, err := s.Engine.BuildSnapshot(end)
	if s.proved = proved; err == nil && len(restricted.links) == 0 && len(proved.links) > 0 {
		return nil, measurement.NewRefusal(measurement.RefusalEvidence, "all %d proved links are newer than the fills of the reused channels, or have passed no control probe", len(proved.links))
	}
	if err == nil && float64(len(restricted.links)) < minAllowedShare*float64(len(proved.links)) {
		result.Quality.AddReason(missingLinks, "%d of %d proved links are undecided, because they or their peers are newer than the fills of the reused channels, "+
			"or they have passed no control probe",
			len(proved.links)-len(restricted.links), len(proved.links))
	}
	return result, err
}

// GetAlarmReason returns the reason of the alarm that the driver must apply before any other step, or "".
func (s *Supervisor) GetAlarmReason() string {
	if s.canaries == nil {
		return ""
	}
	peers := s.state.GetRoster().Peers
	switch leak, err := s.canaries.review.GetConfirmedLeak(), s.state.CheckExclusion(); {
	case leak != nil:
		return fmt.Sprintf("a hidden peer has twice carried a canary to peer %q, which has no link with its holders", peers[leak.Sink].ID)
	case err != nil:
		return err.Error()
	case s.canaries.keeper != nil:
		return fmt.Sprintf("peer %q keeps idle channels for longer than the others, and hidden peers may do the same", peers[*s.canaries.keeper].ID)
	case s.GetStep() == StepPublish && s.proved != nil && s.isExclusionDoubtful(s.proved):
		return "more refuted pairs have passed again in exclusive batches than churn explains"
	}
	return ""
}

// ChooseCanaryRoles leaves out the peers with mostly undecided pairs, whose unknown links would leak.
func (s *Supervisor) ChooseCanaryRoles(maxCount int) *measurement.CanaryRoles {
	roles := canary.ChooseRoles(s.state.GetTable(), s.selectDecidedPeers(s.state.SelectPeers(s.canTakeRole)), s.state.ListRefutedPairs(), maxCount, s.random)
	roles.LongestDelay = s.estimateLongestDelay()
	return roles
}

// estimateLongestDelay leaves out the slowest 0.1% of the candidates, whose markers have probably crossed several links.
func (s *Supervisor) estimateLongestDelay() time.Duration {
	delays := []float32{0}
	for _, link := range listCandidates(&s.state) {
		delays = append(delays, s.timing.EstimateDelay(getProbe(link)))
	}
	slices.Sort(delays)
	return time.Duration(delays[len(delays)*999/1000]) * time.Millisecond
}

// AddCanaryReport takes what the executor has seen of the canaries.
func (s *Supervisor) AddCanaryReport(report measurement.CanaryReport) {
	if s.canaries == nil {
		return
	}
	if s.canaries.review.AddReport(report); report.IsRestarted && s.sequencer.phase == (publishPhase{}) {
		s.sequencer.phase = &finishPhase{}
	}
	if s.canaries.updateReview(s.Engine); s.work != nil {
		s.sequencer.advancePhase()
	}
}

// TakeCanaryVerdict returns each repetition only once.
func (s *Supervisor) TakeCanaryVerdict() (verdict measurement.CanaryVerdict) {
	if t := s.canaries; t != nil {
		verdict, t.repetitions = measurement.CanaryVerdict{Repetitions: t.repetitions, HasPassed: t.review.HasPassed()}, 0
		verdict.NeedsSecondTest = slices.ContainsFunc(t.triangles.triangles, infer.Triangle.SuggestsKeeper)
	}
	return verdict
}

// canaryTask holds the publication until every leak is explained.
type canaryTask struct {
	review      canary.Review
	repetitions measurement.CanaryMask
	triangles   triangleTask
	// keeper, if set, is a reachable peer that keeps channels.
	keeper *measurement.PeerIndex
}

func (t *canaryTask) applyEvent(e *Engine, event measurement.Event) {
	if event.Result != nil {
		t.updateReview(e)
	} else if event.Calibration != nil {
		for _, tested := range event.Calibration.Peers {
			if tested.KeepsChannels {
				t.keeper = &tested.Peer
			}
		}
	}
}

func (t *canaryTask) updateReview(e *Engine) {
	t.repetitions |= t.review.Update(&e.state, e.state.SelectPeers(e.state.IsMeasurable))
}

// planBatch gives one layer of the phase's batch to the retests. Their sinks get no other role.
func (t *canaryTask) planBatch(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	lastEnded, nonSinks := slot.Batch, pairs.NewSet(e.state.GetPeerCount(), slot.NonSinks...)
	if len(e.inFlight) > 0 {
		lastEnded = e.inFlight[0].id - 1
	}
	retests := t.review.PlanRetests(e.state.GetTable(), slot.usable, e.state.SelectPeers(func(peer measurement.PeerIndex) bool {
		hasSinkRole := slot.SinkRoleLimits == nil || int(peer) < len(slot.SinkRoleLimits) && slot.SinkRoleLimits[peer] > 0
		return hasSinkRole && slot.usable.Contains(peer) && !nonSinks.Contains(peer)
	}), slot.Batch, lastEnded)
	if len(retests.Sinks) == 0 {
		return measurement.Plan{}, false
	}
	var planned measurement.Plan
	if slot.Shape.LayerCount--; slot.Shape.LayerCount > 0 {
		slot.usable = slices.Clone(slot.usable)
		slot.usable.Subtract(pairs.NewSet(e.state.GetPeerCount(), retests.Sinks...))
		needed := e.sequencer.phase.listDemand(e.sequencer)
		planned, _ = e.planner.planBatch(e, slot, needed, e.planner.buildRequest(e, slot, needed))
	}
	planned.Layers = append(planned.Layers, retests)
	return planned, true
}

func (t *canaryTask) isFinished(e *Engine) bool {
	t.review.DropSuspects(e.state.GetTime().Add(-leakTimeout))
	t.updateReview(e)
	return t.review.HasPassed()
}
