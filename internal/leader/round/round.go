package round

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

const (
	// A step ends without its stragglers once no peer has advanced for stragglerTimeout, and after maxStepDuration in any case.
	stragglerTimeout = 20 * time.Second
	maxStepDuration  = time.Minute
	// A peer whose echo is missing gets a gossip.CutTrigger after triggerDelay, and then every triggerInterval.
	triggerDelay    = 10 * time.Second
	triggerInterval = 3 * time.Second
	// taskTimeout exceeds the time in which a working prober ends a task.
	taskTimeout = timing.ReceiptQueryTimeout + 2*timing.Lease
)

// layerMask has bit i for layer i.
type layerMask uint8

func (m layerMask) contains(layer uint8) bool { return m>>layer&1 != 0 }

// peer is the state of one participant.
type peer struct {
	index measurement.PeerIndex
	// isDropped is true once the peer gets no further task in this round.
	isDropped bool
	// isConfirmed is true once the step needs no further task, and isDone once it has its echoes too.
	isConfirmed, isDone bool
	// delayed holds the layers of the delayed class: the planned ones, until the peer has shown its classes.
	delayed layerMask
	// unreleased holds the layers in which the peer held no release after the lead.
	unreleased layerMask
	// spreadLayers holds those whose versions it had echoed before the horizon, and keptLayers those whose versions it held at the end.
	spreadLayers, keptLayers layerMask
	echoed                   [gossip.CutDelayReplacement + 1]layerMask

	// writer made the latest write. It makes the next one too, so that the other connection still gets echoes.
	writer     *fleet.Prober
	task       *task
	nextTaskAt time.Time
	// lostMessageCount is the number of messages without an answer, which can arrive with any later write.
	lostMessageCount int
	// hasLostTask is true if a prober or a connection has failed the peer in this round.
	hasLostTask     bool
	unavailableTime time.Duration
	triggerAt       time.Time
	triggerCount    uint32
	testCount       int

	// answeredBy holds the probers that have a valid receipt answer in each layer, and failedQueries the layers that get no further query.
	answeredBy    [gossip.MaxCutLayerCount][]*fleet.Prober
	failedQueries layerMask
}

// task is a control.CutTask without a result.
type task struct {
	control.CutTask
	prober      *fleet.Prober
	incarnation uint64
	// step is nil for a trigger.
	step *step
	// startAt, unless zero, is when the task must start. age counts from its command.
	startAt time.Time
	age     time.Duration
}

func (t *task) countMessages() int {
	if t.Kind == control.CutMeasureDelays {
		return 2
	}
	return len(t.Messages)
}

// round is one round of cut layers, or a delay round.
type round struct {
	*control.CutRound
	runner *Runner
	peers  []*peer
	// neighbors holds the other ends of each peer's links in a delay round.
	neighbors map[measurement.PeerIndex][]measurement.PeerIndex
	// steps starts with the current one. stepTime and idleTime omit the pauses of the leader.
	steps              []*step
	stepStartedAt      time.Time
	stepTime, idleTime time.Duration
	lastTaskID         uint32
	isVoid             bool

	batch        measurement.Batch
	observations map[string]*measurement.Observation
}

func newRound(runner *Runner, plan *measurement.CutPlan, number uint32, parameters []byte, now time.Time) *round {
	r := &round{
		CutRound: &control.CutRound{Number: number, Parameters: parameters, LayerCount: plan.LayerCount, IsDelayRound: plan.IsDelayRound()},
		runner:   runner, neighbors: map[measurement.PeerIndex][]measurement.PeerIndex{}, observations: map[string]*measurement.Observation{},
		batch: measurement.Batch{
			Plan: measurement.Plan{Cut: plan}, ID: measurement.BatchID(number), Sweep: runner.Sweep.ID, PeerCount: len(plan.Colors), ReleasedAt: runner.Anchor.Convert(now),
		},
	}
	for index := range measurement.PeerIndex(len(plan.Colors)) {
		if runner.canParticipate(index) {
			r.Peers, r.peers = append(r.Peers, index), append(r.peers, &peer{index: index, delayed: layerMask(plan.Colors[index])})
		}
	}
	for _, link := range plan.TimedLinks {
		if a, b := link[0], link[1]; r.findPeer(a) != nil && r.findPeer(b) != nil {
			r.neighbors[a], r.neighbors[b] = append(r.neighbors[a], b), append(r.neighbors[b], a)
		}
	}
	r.steps = listSteps(plan)
	r.enterStep(now)
	return r
}

func (r *round) getStep() *step { return r.steps[0] }

// findPeer returns nil for a peer that is no participant.
func (r *round) findPeer(index measurement.PeerIndex) *peer {
	position, found := slices.BinarySearch(r.Peers, index)
	if !found {
		return nil
	}
	return r.peers[position]
}

// announce sends the round to each prober whose session lacks it.
func (r *round) announce() {
	for _, prober := range r.runner.Fleet.Probers {
		if prober.IsActive() && prober.CutRound != r.CutRound {
			prober.GetCommand().CutRound, prober.CutRound = r.CutRound, r.CutRound
		}
	}
}

func (r *round) enterStep(now time.Time) {
	r.stepStartedAt, r.stepTime, r.idleTime = now, 0, 0
	current, remainingCount := r.getStep(), 0
	if current.enter != nil {
		current.enter(r, now)
	}
	for _, p := range r.peers {
		p.isDone = current.newTask == nil || current.isTest && r.runner.calibrator.hasVerdict(p.index)
		p.isConfirmed, p.triggerAt = p.isDone, now.Add(triggerDelay)
		if !p.isDropped {
			remainingCount++
		}
	}
	r.isVoid = remainingCount < 2
}

// advance reports whether the round has ended.
func (r *round) advance(elapsed time.Duration, now time.Time) bool {
	r.stepTime, r.idleTime = r.stepTime+elapsed, r.idleTime+elapsed
	current, pendingCount := r.getStep(), 0
	for _, p := range r.peers {
		r.checkConnections(p, elapsed, now)
		if !p.isDropped && !p.isDone {
			r.advancePeer(p, now)
		}
		if !p.isDropped && !p.isDone {
			pendingCount++
		}
	}
	isWaiting := current.waitsFor != "" && now.Sub(r.stepStartedAt) < r.runner.Sweep.Settings.AbsenceHorizon
	if r.isVoid || isWaiting || pendingCount > 0 && r.idleTime < stragglerTimeout && r.stepTime < cmp.Or(current.maxDuration, maxStepDuration) {
		return r.isVoid
	}
	r.runner.Logger.Info("round step ended", "round", r.Number, "step", current.name, "seconds", r.stepTime.Round(100*time.Millisecond).Seconds(), "straggler_count", pendingCount)
	for _, p := range r.peers {
		p.isDropped = p.isDropped || current.isRequired && !p.isConfirmed
	}
	if len(r.steps) == 1 {
		return true
	}
	r.steps = r.steps[1:]
	r.enterStep(now)
	return r.isVoid
}

// checkConnections ends a task whose prober has failed, and drops a peer that stays unreachable.
func (r *round) checkConnections(p *peer, elapsed time.Duration, now time.Time) {
	if t := p.task; t != nil {
		t.age += elapsed
		if t.age > taskTimeout || t.prober.Incarnation != t.incarnation || !t.prober.IsHeardWithin(timing.Lease, now) {
			p.hasLostTask = true
			r.applyResult(p, &control.CutResult{Status: control.CutFailed}, now)
		}
	}
	if r.runner.Placement.IsAvailable(p.index) {
		p.unavailableTime = 0
	} else {
		p.unavailableTime, p.hasLostTask = p.unavailableTime+elapsed, true
	}
	p.isDropped = p.isDropped || p.unavailableTime > stragglerTimeout || !r.runner.Placement.Roster.Listed[p.index] || r.runner.calibrator.isExcluded(p.index)
}

func (r *round) advancePeer(p *peer, now time.Time) {
	current := r.getStep()
	var silentLayers layerMask
	if current.listSilentLayers != nil {
		silentLayers = current.listSilentLayers(p) & r.getAllLayers()
	}
	switch {
	case p.isConfirmed && silentLayers == 0:
		p.isDone, r.idleTime = true, 0
	case p.task != nil || now.Before(p.nextTaskAt) || len(r.runner.Placement.ListSenders(p.index)) == 0:
	case !p.isConfirmed:
		next := current.newTask(r, p)
		if p.isConfirmed = next == nil; next != nil {
			next.step = current
			r.sendTask(p, next, now)
		}
	case now.After(p.triggerAt):
		r.sendTask(p, &task{CutTask: control.CutTask{Messages: r.listMessages(silentLayers, gossip.CutTrigger, p.triggerCount)}}, now)
		p.triggerAt, p.triggerCount = now.Add(triggerInterval), p.triggerCount+1
	}
}

// sendTask keeps the budget of the probers' connections: a write follows the answer to the previous one by a flood
// window, so it shares its window only with the lost ones.
func (r *round) sendTask(p *peer, t *task, now time.Time) {
	if p.lostMessageCount+t.countMessages() > r.runner.Sweep.Settings.Budget {
		p.isDropped = true
		return
	}
	if senders := r.runner.Placement.ListSenders(p.index); t.prober == nil {
		if !slices.Contains(senders, p.writer) {
			p.writer = senders[0]
		}
		t.prober = p.writer
	}
	if t.prober.CutRound != r.CutRound { // its session has just opened
		return
	}
	r.lastTaskID++
	t.ID, t.Peer, t.incarnation, t.Deadline = r.lastTaskID, p.index, t.prober.Incarnation, t.prober.EstimateReading(now.Add(t.prober.GetLease()))
	if len(t.Withheld) > 0 {
		t.Deadline += protocol.WithholdSetupTime
	}
	if !t.startAt.IsZero() {
		t.NotBefore = t.prober.EstimateReading(t.startAt)
		t.Deadline = t.NotBefore + maxStartLateness
	}
	command := t.prober.GetCommand()
	command.CutTasks, p.task = append(command.CutTasks, t.CutTask), t
}

func (r *round) applyReport(name string, report *control.CutReport, now time.Time) {
	for _, echo := range report.Echoes {
		p := r.findPeer(echo.Peer)
		if p == nil || int(echo.Kind) >= len(p.echoed) {
			continue
		}
		p.echoed[echo.Kind] |= 1 << echo.Layer
		if echo.Kind == gossip.CutTest || echo.Kind == gossip.CutVersion && r.batch.CutRound == nil && !r.IsDelayRound {
			r.runner.calibrator.failPeer(measurement.PeerCalibration{Peer: p.index}, "it relays a message behind a gap")
		}
	}
	for index := range report.Results {
		result := &report.Results[index]
		if p := r.findPeer(result.Peer); p != nil && p.task != nil && p.task.ID == result.ID && p.task.prober.Name == name {
			r.applyResult(p, result, now)
		}
	}
}

// applyResult ends the task of p. An answer counts only within the step of its task.
func (r *round) applyResult(p *peer, result *control.CutResult, now time.Time) {
	ended := p.task
	if p.task = nil; ended.countMessages() > 0 || result.Status != control.CutAnswered {
		p.nextTaskAt = now.Add(timing.CreditReturn)
	}
	switch {
	case result.Status == control.CutFailed:
		p.lostMessageCount += ended.countMessages()
		if ended.Kind == control.CutQueryReceipts && ended.Own.Kind == gossip.CutVersion {
			p.failedQueries |= 1 << ended.Own.Layer // its announcements can still be in the peer, where they would make another query show false receipts
		}
	case result.Status == control.CutAnswered && ended.step == r.getStep():
		if ended.step.applyAnswer(r, p, answer{ended, result, now}) {
			r.idleTime = 0
		}
	}
}

// getObservation returns the observation of prober, and creates it if needed.
func (r *round) getObservation(prober *fleet.Prober) *measurement.Observation {
	if r.observations[prober.Name] == nil {
		r.observations[prober.Name] = &measurement.Observation{
			Sweep: r.batch.Sweep, Batch: r.batch.ID, Prober: prober.Name, Incarnation: prober.Incarnation, EpochTime: r.batch.ReleasedAt,
		}
	}
	return r.observations[prober.Name]
}

func (r *round) buildResult(now time.Time) *measurement.Result {
	result := &measurement.Result{Batch: &r.batch}
	if r.batch.CutRound != nil {
		r.recordSources()
	}
	if r.batch.CheckedAt.IsZero() {
		r.batch.CheckedAt = r.runner.Anchor.Convert(now)
	}
	for _, name := range slices.Sorted(maps.Keys(r.observations)) {
		result.Observations, r.batch.Observations = append(result.Observations, r.observations[name]), append(r.batch.Observations, r.observations[name].ID())
	}
	return result
}

func (r *round) getAllLayers() layerMask { return 1<<r.LayerCount - 1 }

// listMessages returns the message of kind in each of layers.
func (r *round) listMessages(layers layerMask, kind gossip.CutKind, number uint32) (messages []gossip.CutMessage) {
	for layer := range uint8(r.LayerCount) {
		if layers.contains(layer) {
			messages = append(messages, gossip.CutMessage{Round: r.Number, Layer: layer, Kind: kind, Number: number})
		}
	}
	return messages
}
