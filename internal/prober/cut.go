package prober

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

// CutRuntime makes the calls of cut layers. No method blocks. Each handleResult is a later event of the core, and gets nil after a failure.
type CutRuntime interface {
	protocol.RoundConfigurer
	WithholdMessages(connection protocol.Connection, classes []gossip.Message) error
	QueryReceipts(connection protocol.Connection, own gossip.Message, others []gossip.Message, handleResult func([]bool))
	MeasureDelays(connection protocol.Connection, own, replacement gossip.Message, neighbors []gossip.Message, handleResult func([]protocol.DelayRange))
}

// cutRound is the prober's state of the latest round.
type cutRound struct {
	control.CutRound
	prober *Prober
	// waiting holds the tasks that have not started.
	waiting []*cutTask
	// echoes holds each echo once, and the first reportedEchoCount were sent in this session.
	echoes            []control.CutEcho
	hasEcho           map[control.CutEcho]bool
	reportedEchoCount int
	unreportedResults []control.CutResult
}

// cutTask implements request.
type cutTask struct {
	control.CutTask
	round *cutRound
}

func (p *Prober) applyCutRound(started *control.CutRound) {
	switch {
	case p.Cut == nil:
		p.Logger.Error("the sweep uses cut layers, but the peer protocol has none")
	case p.round != nil && p.round.Number == started.Number:
		p.round.reportedEchoCount = 0
	default:
		p.round = &cutRound{CutRound: *started, prober: p, hasEcho: map[control.CutEcho]bool{}}
		p.logProtocolError(p.Cut.ConfigureRound(started.Parameters, p.round.listMessages()))
	}
}

func (r *cutRound) listMessages() []gossip.Message {
	commonKinds := []gossip.CutKind{gossip.CutOriginClass, gossip.CutDelayedClass, gossip.CutOriginRelease, gossip.CutDelayedRelease}
	peerKinds := []gossip.CutKind{gossip.CutVersion}
	if r.IsDelayRound {
		commonKinds, peerKinds = []gossip.CutKind{gossip.CutDelayReplacement}, append(peerKinds, gossip.CutDelayVersion)
	}
	messages := listVersions(gossip.CutMessage{Round: r.Number, Kind: gossip.CutTest}, []measurement.PeerIndex{0, 1})
	for layer := range uint8(r.LayerCount) {
		for _, kind := range commonKinds {
			messages = append(messages, gossip.CutMessage{Round: r.Number, Layer: layer, Kind: kind}.Encode())
		}
		for _, kind := range peerKinds {
			messages = append(messages, listVersions(gossip.CutMessage{Round: r.Number, Layer: layer, Kind: kind}, r.Peers)...)
		}
	}
	return messages
}

// listVersions returns template with each of numbers.
func listVersions(template gossip.CutMessage, numbers []measurement.PeerIndex) []gossip.Message {
	versions := make([]gossip.Message, len(numbers))
	for index, number := range numbers {
		template.Number = uint32(number)
		versions[index] = template.Encode()
	}
	return versions
}

func encodeMessages(messages []gossip.CutMessage) (encoded []gossip.Message) {
	for _, message := range messages {
		encoded = append(encoded, message.Encode())
	}
	return encoded
}

func (r *cutRound) addTasks(tasks []control.CutTask) {
	for _, task := range tasks {
		r.waiting = append(r.waiting, &cutTask{task, r})
	}
}

func (r *cutRound) recordEchoes(peer measurement.PeerIndex, messages []gossip.Message) {
	for _, encoded := range messages {
		message := gossip.DecodeCutMessage(encoded)
		echo := control.CutEcho{Peer: peer, Layer: message.Layer, Kind: message.Kind}
		if message.Round == r.Number && (message.Kind != gossip.CutVersion || message.Number == uint32(peer)) && !r.hasEcho[echo] {
			r.echoes, r.hasEcho[echo] = append(r.echoes, echo), true
		}
	}
}

// advance starts the tasks that are due, and reports to the leader.
func (r *cutRound) advance(now time.Duration) {
	r.waiting = slices.DeleteFunc(r.waiting, func(task *cutTask) bool { return now >= task.NotBefore && task.tryStart(now) })
	sender := r.prober.session.sender
	if sender == nil || len(r.unreportedResults) == 0 && r.reportedEchoCount == len(r.echoes) {
		return
	}
	sender.Send(&control.Report{Cut: &control.CutReport{
		SweepStartedAt: r.prober.scope.SweepStartedAt, Round: r.Number, Echoes: r.echoes[r.reportedEchoCount:], Results: r.unreportedResults,
	}})
	r.reportedEchoCount, r.unreportedResults = len(r.echoes), nil
}

// tryStart returns false if the task must wait until its new NotBefore.
func (t *cutTask) tryStart(now time.Duration) bool {
	p := t.round.prober
	peer := p.peersByIndex[t.Peer]
	switch {
	case now > t.Deadline || peer == nil || !peer.isUsable():
		t.finish(control.CutResult{Status: control.CutNotSent})
	case len(t.Withheld) > 0:
		err := p.Cut.WithholdMessages(peer.stream.connection, encodeMessages(t.Withheld))
		if err != nil {
			peer.stream.HandleClose(err)
		}
		t.Withheld, t.NotBefore = nil, now+protocol.WithholdSetupTime
		return false
	case t.Kind == control.CutQueryReceipts:
		t.queryReceipts(peer.stream.connection)
	case t.Kind == control.CutMeasureDelays:
		t.measureDelays(peer.stream.connection)
	default:
		p.Statistics.MessageCount += len(t.Messages)
		peer.stream.sendRequest(t, encodeMessages(t.Messages), encodeMessages(t.Query))
	}
	return true
}

func (t *cutTask) queryReceipts(connection protocol.Connection) {
	others := t.Others
	if others == nil {
		others = slices.DeleteFunc(slices.Clone(t.round.Peers), func(peer measurement.PeerIndex) bool { return peer == t.Peer })
	}
	t.round.prober.Cut.QueryReceipts(connection, t.Own.Encode(), listVersions(t.Own, others), func(isReceived []bool) {
		if isReceived == nil || len(isReceived) != len(others) {
			t.finish(control.CutResult{Status: control.CutFailed})
			return
		}
		var result control.CutResult
		for index, other := range others {
			if isReceived[index] {
				result.Received = append(result.Received, other)
			}
		}
		t.finish(result)
	})
}

func (t *cutTask) measureDelays(connection protocol.Connection) {
	p, replacement := t.round.prober, gossip.CutMessage{Round: t.Own.Round, Layer: t.Own.Layer, Kind: gossip.CutDelayReplacement}
	p.Statistics.MessageCount += 2
	p.Cut.MeasureDelays(connection, t.Own.Encode(), replacement.Encode(), listVersions(t.Own, t.Others), func(ranges []protocol.DelayRange) {
		if len(ranges) != len(t.Others) {
			t.finish(control.CutResult{Status: control.CutFailed})
			return
		}
		var result control.CutResult
		for index, sample := range ranges {
			if sample.Upper > 0 {
				result.Samples = append(result.Samples, measurement.DelaySample{
					Peer: t.Peer, Neighbor: t.Others[index],
					Lower: measurement.Microseconds(sample.Lower.Microseconds()), Upper: measurement.Microseconds(sample.Upper.Microseconds()),
				})
			}
		}
		t.finish(result)
	})
}

func (t *cutTask) finish(result control.CutResult) {
	result.ID, result.Peer = t.ID, t.Peer
	t.round.unreportedResults = append(t.round.unreportedResults, result)
}

func (t *cutTask) handleAnswer(_ *Stream, held []bool, _ time.Duration, _ Timestamp) {
	t.finish(control.CutResult{Held: packBits(held)})
}

func (t *cutTask) handleLoss(bool) { t.finish(control.CutResult{Status: control.CutFailed}) }
