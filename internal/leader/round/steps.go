package round

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

const (
	// The withholding and each delay layer start at all peers together, scheduleTime after the start of their step.
	// That covers the flood window of the previous write, and the path to the probers.
	scheduleTime = 2 * time.Second
	// maxStartLateness is how long after that moment such a task may still write.
	maxStartLateness = protocol.WithholdSetupTime + 500*time.Millisecond
	// maxFinalCheckTime allows for the failure of one prober, and is short because the delay round should follow the instant soon.
	maxFinalCheckTime = 8 * time.Second
	// maxTestCount limits the writes to a peer that rejects the staging test.
	maxTestCount = 3
	// queriesPerLayer is the number of probers that ask each peer, so that any two proofs of a link can cite different ones.
	queriesPerLayer = 2
)

// step is a part of a round that all peers finish before the next one starts.
type step struct {
	name string
	// isTest limits the step to the peers without a verdict. isRequired drops the peers that it does not confirm.
	isTest, isRequired bool
	// maxDuration, unless 0, replaces maxStepDuration.
	maxDuration time.Duration
	// waitsFor, unless empty, makes the step last for Settings.AbsenceHorizon.
	waitsFor string
	enter    func(r *round, now time.Time)
	// newTask returns nil to confirm the peer. It is called again after each task, until the peer is confirmed.
	newTask func(r *round, p *peer) *task
	// applyAnswer reports whether the peer has advanced.
	applyAnswer func(r *round, p *peer, a answer) bool
	// listSilentLayers, unless nil, returns the layers whose echo the step still awaits.
	listSilentLayers func(p *peer) layerMask
}

// answer is the result of a task with the status control.CutAnswered.
type answer struct {
	task *task
	*control.CutResult
	receivedAt time.Time
}

// listHeldLayers returns the layers in which the peer holds a queried message of one of kinds.
func (a answer) listHeldLayers(kinds ...gossip.CutKind) (layers layerMask) {
	for index, message := range a.task.Query {
		if a.Held>>index&1 != 0 && slices.Contains(kinds, message.Kind) {
			layers |= 1 << message.Layer
		}
	}
	return layers
}

var (
	classKinds   = []gossip.CutKind{gossip.CutOriginClass, gossip.CutDelayedClass}
	releaseKinds = []gossip.CutKind{gossip.CutOriginRelease, gossip.CutDelayedRelease}
)

// listSteps returns the steps of a round. docs/cut-layers.md has the reasons.
func listSteps(plan *measurement.CutPlan) []*step {
	steps := []*step{
		{name: "test staging", isTest: true, isRequired: true, newTask: newStagingTest, applyAnswer: applyStagingTest},
		{name: "test conflict", isTest: true, isRequired: true, newTask: newConflictTest, applyAnswer: applyConflictTest},
		{name: "test receipts", isTest: true, isRequired: true, newTask: newReceiptTest, applyAnswer: applyReceiptTest},
		{name: "versions", isRequired: true, newTask: newVersionWrite, applyAnswer: confirmStored},
	}
	if plan.IsDelayRound() {
		for layer := range uint8(plan.LayerCount) {
			steps = append(steps, newDelayStep(layer))
		}
		return steps
	}
	return append(steps,
		&step{name: "classes", isRequired: true, newTask: newClassWrite, applyAnswer: applyClasses, listSilentLayers: listSilentClasses},
		newReleaseStep("origin release", gossip.CutOriginRelease, func(p *peer) layerMask { return ^p.delayed }, startRelease),
		&step{name: "lead", waitsFor: "hidden peers to take the origins' versions", enter: startLead},
		&step{name: "check delayed peers", newTask: newReleaseQuery, applyAnswer: applyReleaseQuery, enter: endLead},
		newReleaseStep("delayed release", gossip.CutDelayedRelease, func(p *peer) layerMask { return p.delayed }, recordDelayedPeers),
		&step{name: "horizon", waitsFor: "the versions to cross slow links", enter: startHorizon},
		&step{name: "receipts", maxDuration: protocol.ReceiptLifetime, newTask: newReceiptQuery, applyAnswer: applyReceipts, enter: startQueries},
		&step{name: "check versions", maxDuration: maxFinalCheckTime, newTask: newVersionQuery, applyAnswer: applyVersionQuery},
	)
}

func newWrite(messages, query []gossip.CutMessage) *task {
	return &task{CutTask: control.CutTask{Messages: messages, Query: query}}
}

// confirmStored leaves the write to be repeated while the peer rejects it, as it does until it has learned of the round's preparation.
func confirmStored(_ *round, p *peer, a answer) bool {
	p.isConfirmed = a.Held == 1<<len(a.task.Query)-1
	return p.isConfirmed
}

func (r *round) newTest(number uint32) gossip.CutMessage {
	return gossip.CutMessage{Round: r.Number, Kind: gossip.CutTest, Number: number}
}

func newStagingTest(r *round, _ *peer) *task {
	return newWrite([]gossip.CutMessage{r.newTest(0)}, []gossip.CutMessage{r.newTest(0)})
}

func applyStagingTest(r *round, p *peer, a answer) bool {
	p.testCount++
	p.isDropped = !confirmStored(r, p, a) && p.testCount == maxTestCount
	return p.isConfirmed
}

func newConflictTest(r *round, _ *peer) *task {
	return newWrite([]gossip.CutMessage{r.newTest(1)}, []gossip.CutMessage{r.newTest(0), r.newTest(1)})
}

func applyConflictTest(r *round, p *peer, a answer) bool {
	if a.Held&2 != 0 {
		r.runner.calibrator.failPeer(measurement.PeerCalibration{Peer: p.index, ReplacesEqual: true}, "it replaces a version by an equal one")
	}
	p.isConfirmed, p.isDropped = true, a.Held != 1
	return true
}

func newReceiptTest(r *round, _ *peer) *task {
	return &task{CutTask: control.CutTask{Kind: control.CutQueryReceipts, Own: r.newTest(0), Others: []measurement.PeerIndex{1}}}
}

// applyReceiptTest drops a peer that forgets what it has rejected. All of its links would look absent.
func applyReceiptTest(r *round, p *peer, a answer) bool {
	p.isConfirmed, p.isDropped = true, len(a.Received) == 0
	if !p.isDropped && !r.runner.calibrator.hasVerdict(p.index) {
		r.runner.calibrator.setVerdict(measurement.PeerCalibration{Peer: p.index})
	}
	return true
}

func newVersionWrite(r *round, p *peer) *task {
	versions := r.listMessages(r.getAllLayers(), gossip.CutVersion, uint32(p.index))
	return newWrite(versions, versions)
}

// listKinds returns the messages of kinds, which have no number, in each of layers.
func (r *round) listKinds(layers layerMask, kinds []gossip.CutKind) (messages []gossip.CutMessage) {
	for _, kind := range kinds {
		messages = append(messages, r.listMessages(layers, kind, 0)...)
	}
	return messages
}

func (r *round) listClasses(delayed layerMask) []gossip.CutMessage {
	return append(r.listMessages(^delayed, gossip.CutOriginClass, 0), r.listMessages(delayed, gossip.CutDelayedClass, 0)...)
}

func newClassWrite(r *round, p *peer) *task {
	t := newWrite(r.listClasses(p.delayed), r.listKinds(r.getAllLayers(), classKinds))
	if r.stepTime < scheduleTime {
		t.Withheld, t.startAt = r.listClasses(^p.delayed), r.stepStartedAt.Add(scheduleTime)
	}
	return t
}

// applyClasses gives the peer the roles of the classes that it holds, because a neighbor can have been faster than the prober.
func applyClasses(r *round, p *peer, a answer) bool {
	if p.isConfirmed = a.listHeldLayers(classKinds...) == r.getAllLayers(); p.isConfirmed {
		p.delayed = a.listHeldLayers(gossip.CutDelayedClass)
	}
	return p.isConfirmed
}

// listSilentClasses awaits only the delayed classes. A peer rejects the origins' release once it has relayed that class.
func listSilentClasses(p *peer) layerMask { return p.delayed &^ p.echoed[gossip.CutDelayedClass] }

func newReleaseStep(name string, kind gossip.CutKind, listLayers func(*peer) layerMask, enter func(*round, time.Time)) *step {
	listSilentLayers := func(p *peer) layerMask { return listLayers(p) &^ p.echoed[gossip.CutVersion] }
	return &step{
		name: name, enter: enter, listSilentLayers: listSilentLayers,
		newTask: func(r *round, p *peer) *task {
			layers := listSilentLayers(p) & r.getAllLayers()
			if layers == 0 {
				return nil
			}
			return newWrite(r.listMessages(layers, kind, 0), r.listKinds(layers, releaseKinds))
		},
		applyAnswer: func(r *round, p *peer, a answer) bool {
			p.isConfirmed = listSilentLayers(p)&r.getAllLayers()&^a.listHeldLayers(releaseKinds...) == 0
			return p.isConfirmed
		},
	}
}

func startRelease(r *round, now time.Time) {
	r.batch.ReleasedAt, r.batch.CutRound = r.runner.Anchor.Convert(now), &measurement.CutRound{Layers: make([]measurement.CutLayer, r.LayerCount)}
}

// recordPeers adds each peer to the list that getList selects, in the layers that listLayers returns.
func (r *round) recordPeers(getList func(*measurement.CutLayer) *[]measurement.PeerIndex, listLayers func(*peer) layerMask) {
	for layer := range uint8(r.LayerCount) {
		list := getList(&r.batch.CutRound.Layers[layer])
		for _, p := range r.peers {
			if !p.isDropped && listLayers(p).contains(layer) {
				*list = append(*list, p.index)
			}
		}
	}
}

func listRelayedLayers(p *peer) layerMask { return p.echoed[gossip.CutVersion] }

func startLead(r *round, now time.Time) {
	r.batch.CutRound.LeadStartedAt = r.runner.Anchor.Convert(now)
	r.recordPeers(func(l *measurement.CutLayer) *[]measurement.PeerIndex { return &l.Origins }, listRelayedLayers)
}

func endLead(r *round, now time.Time) { r.batch.CutRound.LeadEndedAt = r.runner.Anchor.Convert(now) }

func newReleaseQuery(r *round, _ *peer) *task {
	return newWrite(nil, r.listKinds(r.getAllLayers(), releaseKinds))
}

func applyReleaseQuery(_ *round, p *peer, a answer) bool {
	p.isConfirmed, p.unreleased = true, ^a.listHeldLayers(releaseKinds...)
	return true
}

func recordDelayedPeers(r *round, _ time.Time) {
	r.recordPeers(func(l *measurement.CutLayer) *[]measurement.PeerIndex { return &l.Delayed }, func(p *peer) layerMask { return p.unreleased &^ listRelayedLayers(p) })
}

func startHorizon(r *round, now time.Time) {
	r.batch.CutRound.SpreadAt = r.runner.Anchor.Convert(now)
	for _, p := range r.peers {
		p.spreadLayers, p.failedQueries = listRelayedLayers(p), ^listRelayedLayers(p)
	}
}

func startQueries(r *round, now time.Time) { r.batch.CutRound.QueriedAt = r.runner.Anchor.Convert(now) }

// newReceiptQuery asks for every layer once, before it asks for any through a second prober.
func newReceiptQuery(r *round, p *peer) *task {
	senders := r.runner.Placement.ListSenders(p.index)
	for answerCount := range queriesPerLayer {
		for layer := range uint8(r.LayerCount) {
			index := slices.IndexFunc(senders, func(prober *fleet.Prober) bool { return !slices.Contains(p.answeredBy[layer], prober) })
			if len(p.answeredBy[layer]) == answerCount && !p.failedQueries.contains(layer) && index >= 0 {
				own := gossip.CutMessage{Round: r.Number, Layer: layer, Kind: gossip.CutVersion, Number: uint32(p.index)}
				return &task{CutTask: control.CutTask{Kind: control.CutQueryReceipts, Own: own}, prober: senders[index]}
			}
		}
	}
	return nil
}

func applyReceipts(r *round, p *peer, a answer) bool {
	checkedAt, layer := r.runner.Anchor.Convert(a.receivedAt), a.task.Own.Layer
	if checkedAt.Sub(r.batch.ReleasedAt) > protocol.ReceiptLifetime {
		p.isConfirmed = true
		return false
	}
	received := slices.DeleteFunc(slices.Sorted(slices.Values(a.Received)), func(other measurement.PeerIndex) bool { return other == p.index || r.findPeer(other) == nil })
	observation := r.getObservation(a.task.prober)
	observation.CutAnswers = append(observation.CutAnswers, measurement.CutAnswer{Peer: p.index, Layer: layer, Received: slices.Compact(received)})
	p.answeredBy[layer], r.batch.CheckedAt = append(p.answeredBy[layer], a.task.prober), checkedAt
	return true
}

// newVersionQuery shows that the peer has not restarted before the last answer of the round, which can become the instant.
func newVersionQuery(r *round, p *peer) *task {
	return newWrite(nil, r.listMessages(r.getAllLayers(), gossip.CutVersion, uint32(p.index)))
}

func applyVersionQuery(_ *round, p *peer, a answer) bool {
	p.isConfirmed, p.keptLayers = true, a.listHeldLayers(gossip.CutVersion)
	return true
}

// recordSources keeps the peers that had echoed their versions before the horizon, and have held them to the end.
func (r *round) recordSources() {
	r.recordPeers(func(l *measurement.CutLayer) *[]measurement.PeerIndex { return &l.Sources }, func(p *peer) layerMask { return p.spreadLayers & p.keptLayers })
}

// newDelayStep also runs the layer at a peer without timed links, which would otherwise pass its neighbors' versions on.
func newDelayStep(layer uint8) *step {
	return &step{
		name: "delay layer",
		newTask: func(r *round, p *peer) *task {
			if r.stepTime >= scheduleTime {
				return nil
			}
			own := gossip.CutMessage{Round: r.Number, Layer: layer, Kind: gossip.CutDelayVersion, Number: uint32(p.index)}
			return &task{CutTask: control.CutTask{Kind: control.CutMeasureDelays, Own: own, Others: r.neighbors[p.index]}, startAt: r.stepStartedAt.Add(scheduleTime)}
		},
		applyAnswer: func(r *round, p *peer, a answer) bool {
			observation := r.getObservation(a.task.prober)
			for _, sample := range a.Samples {
				sample.At = measurement.Microseconds(r.runner.Anchor.Convert(a.task.startAt).Sub(observation.EpochTime).Microseconds())
				if sample.Peer == p.index && slices.Contains(a.task.Others, sample.Neighbor) && sample.Lower <= sample.Upper {
					observation.DelaySamples = append(observation.DelaySamples, sample)
				}
			}
			p.isConfirmed = true
			return true
		},
	}
}
