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
// measurement.Alarm it measures the network again, with a new Engine and channel pairs.
type Supervisor struct {
	*Engine
	// previous has no links.
	previous *snapshot.Snapshot
	// peerEvents holds the roster changes and calibrations.
	peerEvents []measurement.Event
	// canaries is nil if the sweep has none.
	canaries *canaryTask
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

// Apply is Engine.Apply, and also takes an alarm.
func (s *Supervisor) Apply(event measurement.Event) {
	if event.Alarm == nil {
		if s.Engine.Apply(event); s.canaries != nil && (event.Roster != nil || event.Calibration != nil) {
			s.peerEvents = append(s.peerEvents, event)
		}
		return
	}
	record := s.record
	record.Settings.ReusedChannels, record.AlarmAt = true, event.Alarm.At
	s.Engine, _ = New(record, s.previous, s.random.Uint64()) // NewSupervisor has validated the settings
	for _, peerEvent := range s.peerEvents {
		s.Engine.Apply(peerEvent)
	}
	s.canaries = nil
}

// GetSecondProofStart returns the earliest release of a second proof, or zero if the sweep has no instant.
func (s *Supervisor) GetSecondProofStart() time.Time {
	if !s.hasInstant() {
		return time.Time{}
	}
	return s.state.GetInstant().Add(infer.InstantGuard)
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
	case s.sequencer.updateStage() == measurement.StagePublish && s.proved != nil && s.isExclusionDoubtful(s.proved):
		return "more refuted pairs have passed again in exclusive batches than churn explains"
	}
	return ""
}

// selectDecidedPeers returns the members of peers whose pairs with the others are mostly decided.
func (e *Engine) selectDecidedPeers(peers pairs.Set) pairs.Set {
	count := peers.Count()
	return e.state.SelectPeers(func(peer measurement.PeerIndex) bool {
		return peers.Contains(peer) && 2*e.state.GetTable().CountUndecidedAmong(peer, peers) < count
	})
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
	if s.canaries.review.AddReport(report); report.IsRestarted && s.sequencer.stage == measurement.StagePublish {
		s.sequencer.enterStage(measurement.StageFinish)
	}
	if s.canaries.updateReview(s.Engine); s.work != nil {
		s.sequencer.advanceStage()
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
		needed := e.sequencer.listDemand()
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

func (*canaryTask) canUseIdleTime(*Engine) bool { return false }
