package verify_test

import (
	"slices"
	"testing"
	"time"

	"gossipmap/internal/measurement"
)

const (
	controlChannel = 10
	filledChannel  = 11
	otherChannel   = 12
)

func newKey(channel uint64, sequence uint32) measurement.Key {
	return measurement.Key{Channel: channel, Sequence: sequence}
}

// fixtureSeededUntil is 100 s before the batches of a linkFixture, and 670 s after its fill.
var fixtureSeededUntil = time.Unix(-100, 0)

// newPair has one layer.
func newPair() *measurement.Pair {
	return &measurement.Pair{
		ControlChannel: controlChannel, FilledChannel: filledChannel,
		Frames: [2][]measurement.Key{
			{newKey(1, 0), newKey(filledChannel, 0), newKey(filledChannel, 1), newKey(controlChannel, 0)},
			{newKey(filledChannel, 2), newKey(controlChannel, 1), newKey(filledChannel, 3), newKey(2, 0)},
		},
		FilledAt: fixtureSeededUntil.Add(-670 * time.Second), SeededUntil: fixtureSeededUntil, IgnoreDuration: 10 * time.Minute,
	}
}

// setChannel makes result exclusive, with every peer but y as a member.
func setChannel(result *measurement.Result, channel uint64, releaseSequence uint32, pair *measurement.Pair) {
	members := measurement.Membership{PeerCount: fixturePeerCount, Excluded: []measurement.PeerIndex{peerY}}
	result.Observations[0].Peers[peerY] = measurement.PeerRecord{Peer: peerY}
	result.Batch.Members, result.Batch.Channel = &members, &measurement.ChannelHistory{
		Slot: measurement.Slot{Channel: channel, ReleaseSequence: releaseSequence}, RelayedUntil: fixtureSeededUntil, Pair: pair,
		Renewals: []measurement.Renewal{{StartedAt: fixtureSeededUntil, EndedAt: result.Batch.ReleasedAt, Peers: members}},
	}
	if channel == controlChannel {
		result.Batch.Channel.Lacking = members.Excluded
	}
}

func useChannelPair(f *linkFixture) {
	f.Settings.ExclusiveChannels, f.Settings.ReusedChannels, f.events[1].Calibration.LongestExpiry = true, true, time.Minute
	setChannel(f.first, controlChannel, 2, newPair())
	setChannel(f.last, filledChannel, 1, newPair())
}

// addMiddleBatch adds a batch that probes x and y, and that a test can edit.
func addMiddleBatch(f *linkFixture) { f.middle = f.addAbsence(peerX, peerY) }

// runPairTests has the first proof on the control channel, and the last on the filled one. middle precedes both.
func runPairTests(t *testing.T, tests ruleTests) {
	t.Helper()
	runRuleTests(t, tests, rebuildFixture([]modification{addMiddleBatch}), stateCurrentRules, useChannelPair)
}

// editPair edits the facts in the batches of both proofs.
func editPair(edit func(*measurement.Pair)) []modification {
	return []modification{func(f *linkFixture) {
		edit(f.first.Batch.Channel.Pair)
		edit(f.last.Batch.Channel.Pair)
	}}
}

func editFilledBatch(edit func(*measurement.Batch)) []modification {
	return []modification{func(f *linkFixture) { edit(f.last.Batch) }}
}

const (
	notFilled     = "not on the filled channel of a pair"
	notExclusive  = "the batch is not exclusive"
	noControlPass = "no probe on control channel 10"
)

func TestLinkNeedsBothChannelsOfOnePair(t *testing.T) {
	moveFirstProof := func(f *linkFixture) { setChannel(f.first, otherChannel, 1, nil) }
	moveToOtherPair := func(f *linkFixture) {
		f.first.Batch.Channel.Slot.Channel, f.first.Batch.Channel.Pair = 20, &measurement.Pair{ControlChannel: 20, FilledChannel: 21}
	}
	removePairs := func(f *linkFixture) { f.first.Batch.Channel.Pair, f.last.Batch.Channel.Pair = nil, nil }
	waivePairs := func(f *linkFixture) { f.Settings.ReusedChannels = false }
	insertAlarm := func(index int) modification {
		return func(f *linkFixture) {
			f.Settings.Canaries, f.events = true, slices.Insert(f.events, index, measurement.Event{Alarm: &measurement.Alarm{}})
		}
	}
	addStage := func(f *linkFixture) {
		f.events = append(f.events, measurement.Event{Stage: &measurement.StageChange{}})
	}
	swapChannels := func(f *linkFixture) {
		f.first.Batch.Channel, f.last.Batch.Channel = f.last.Batch.Channel, f.first.Batch.Channel
	}
	runPairTests(t, ruleTests{
		"proofs on both channels":         {},
		"stage change":                    {[]modification{addStage}, ""},
		"no control batch":                {[]modification{moveFirstProof}, noControlPass},
		"control channel of another pair": {[]modification{moveToOtherPair}, noControlPass},
		"filled channel first":            {[]modification{swapChannels}, notFilled},
		"no pair":                         {[]modification{removePairs}, notFilled},
		"no pair, and none required":      {[]modification{removePairs, waivePairs}, ""},
		"no pair after an alarm":          {[]modification{removePairs, waivePairs, insertAlarm(2)}, notFilled},
		"pair after an alarm":             {[]modification{waivePairs, insertAlarm(2)}, ""},
		"alarm after the first proof":     {[]modification{insertAlarm(4)}, "do not contain the batch"},
		"alarm after the instant":         {[]modification{insertAlarm(5)}, "no instant"},
		"pair that the settings deny":     {[]modification{waivePairs}, "require none"},
		"pair under version 6":            {[]modification{func(f *linkFixture) { f.ProofRulesVersion = 6 }}, "require none"},
		"result of a fill":                {[]modification{func(f *linkFixture) { f.middle.Batch.IsFill = true }}, "belongs to a fill round"},
		"result of a control probe":       {[]modification{func(f *linkFixture) { f.middle.Batch.IsControl = true }}, "belongs to a fill round"},
	})
}

func TestControlPassRules(t *testing.T) {
	// The middle batch probes the link on the control channel, from t to s, and the first proof is on another channel.
	probeInMiddle := func(f *linkFixture) {
		setChannel(f.first, otherChannel, 1, nil)
		setChannel(f.middle, controlChannel, 2, newPair())
		f.middle.Batch.Layers[0] = measurement.Layer{Sources: []measurement.PeerIndex{sink}, Sinks: []measurement.PeerIndex{source, peerX}}
		f.middle.Observations[0].Peers[source] = measurement.PeerRecord{Peer: source}
	}
	echoAt := func(peer measurement.PeerIndex) modification {
		return func(f *linkFixture) {
			observation := f.middle.Observations[0]
			observation.Peers[peer].Held, observation.Hits = 0, append(observation.Hits, measurement.Hit{Peer: peer, Source: sink})
		}
	}
	stageAt := func(peer measurement.PeerIndex) modification {
		return func(f *linkFixture) {
			observation := f.middle.Observations[0]
			observation.StagedHits = append(observation.StagedHits, measurement.Hit{Peer: peer, Source: sink})
		}
	}
	addGap := func(f *linkFixture) { f.middle.Batch.Channel.Lacking = []measurement.PeerIndex{source, peerY} }
	silenceX := func(f *linkFixture) { f.middle.Observations[0].Peers[peerX] = measurement.PeerRecord{Peer: peerX} }
	separateX := func(f *linkFixture) { f.first.Batch.Layers[0].Sinks = []measurement.PeerIndex{sink, peerX} }
	removeSink := func(f *linkFixture) { f.middle.Batch.Layers[0].Sinks = []measurement.PeerIndex{peerX} }
	makeOpen := func(f *linkFixture) { f.middle.Batch.Channel.RelayedUntil = time.Time{} }
	discardByAlarm := func(f *linkFixture) {
		f.Settings.Canaries, f.events = true, slices.Insert(f.events, 3, measurement.Event{Alarm: &measurement.Alarm{}})
	}
	tests := ruleTests{
		"echo":                             {[]modification{echoAt(source)}, ""},
		"no echo":                          {nil, noControlPass},
		"echo in an open batch":            {[]modification{echoAt(source), makeOpen}, noControlPass},
		"echo before an alarm":             {[]modification{echoAt(source), discardByAlarm}, noControlPass},
		"echo by a peer without a role":    {[]modification{echoAt(source), removeSink}, noControlPass},
		"staged at a gap":                  {[]modification{stageAt(source), addGap}, ""},
		"staged at a member":               {[]modification{stageAt(source)}, noControlPass},
		"staged at another sink":           {[]modification{stageAt(peerX), addGap}, noControlPass},
		"another holder":                   {[]modification{echoAt(source), echoAt(peerX)}, noControlPass},
		"another holder, staged at a gap":  {[]modification{stageAt(source), addGap, echoAt(peerX)}, noControlPass},
		"another holder that is absent":    {[]modification{echoAt(source), echoAt(peerX), separateX}, ""},
		"holder that is no member":         {[]modification{echoAt(source), echoAt(peerY)}, noControlPass},
		"unaccounted member":               {[]modification{echoAt(source), silenceX}, noControlPass},
		"unaccounted member, staged":       {[]modification{stageAt(source), addGap, silenceX}, noControlPass},
		"unaccounted member that's absent": {[]modification{echoAt(source), silenceX, separateX}, ""},
	}
	runRuleTests(t, tests, rebuildFixture([]modification{addMiddleBatch}), stateCurrentRules, useChannelPair, probeInMiddle)
}

func TestControlPassMayFollowTheLastProof(t *testing.T) {
	addPass := func(f *linkFixture) {
		f.middle = f.addAbsence(source, sink)
		addHit(f.middle, sink)
	}
	moveControlBatch := func(f *linkFixture) {
		setChannel(f.first, otherChannel, 1, nil)
		setChannel(f.middle, controlChannel, 2, newPair())
	}
	runRuleTests(t, ruleTests{"later pass": {}}, rebuildFixture(nil, addPass), stateCurrentRules, useChannelPair, moveControlBatch)
}

func TestFramesOfAPairHaveAFixedOrder(t *testing.T) {
	swapKeys := func(frame, a, b int) []modification {
		return editPair(func(p *measurement.Pair) {
			p.Frames[frame][a], p.Frames[frame][b] = p.Frames[frame][b], p.Frames[frame][a]
		})
	}
	setKey := func(frame, index int, key measurement.Key) []modification {
		return editPair(func(p *measurement.Pair) { p.Frames[frame][index] = key })
	}
	lengthenBody := editPair(func(p *measurement.Pair) {
		p.Frames[1] = []measurement.Key{newKey(filledChannel, 2), newKey(filledChannel, 3), newKey(filledChannel, 4), newKey(controlChannel, 1), newKey(filledChannel, 5)}
	})
	setBody := func(keys ...measurement.Key) []modification {
		return editPair(func(p *measurement.Pair) { p.Frames[1] = keys })
	}
	const head, body = "does not end with the pair's head", "does not start with the pair's body"
	runPairTests(t, ruleTests{
		"no frames":                    {editPair(func(p *measurement.Pair) { p.Frames = [2][]measurement.Key{} }), head},
		"no body":                      {setBody(), body},
		"one blocker":                  {setBody(newKey(filledChannel, 2), newKey(controlChannel, 1)), ""},
		"control before one blocker":   {setBody(newKey(controlChannel, 1), newKey(filledChannel, 2)), body},
		"control first in the head":    {swapKeys(0, 1, 3), head},
		"filler inside the head":       {swapKeys(0, 0, 1), head},
		"blocker in the first frame":   {setKey(0, 0, newKey(filledChannel, 2)), head},
		"control first in the body":    {swapKeys(1, 0, 1), body},
		"control last in the body":     {swapKeys(1, 1, 2), body},
		"filler inside the body":       {swapKeys(1, 2, 3), body},
		"gap in the body":              {setKey(1, 2, newKey(filledChannel, 4)), body},
		"control after the body":       {setKey(1, 3, newKey(controlChannel, 2)), body},
		"body longer than first frame": {lengthenBody, "has 4 messages, but the body has 5"},
		"one channel for both":         {editPair(func(p *measurement.Pair) { p.ControlChannel = filledChannel }), "is invalid"},
	})
}

func TestBatchesOfAPairMustAgree(t *testing.T) {
	useMiddle := func(channel uint64, releaseSequence uint32, pair *measurement.Pair) []modification {
		return []modification{func(f *linkFixture) { setChannel(f.middle, channel, releaseSequence, pair) }}
	}
	editFacts := func(edit func(*measurement.Pair)) []modification {
		return editFilledBatch(func(b *measurement.Batch) { edit(b.Channel.Pair) })
	}
	addLayer := editFilledBatch(func(b *measurement.Batch) { b.Layers = append(b.Layers, measurement.Layer{}) })
	moveFill := func(offset time.Duration) []modification {
		return editFacts(func(p *measurement.Pair) { p.FilledAt = p.FilledAt.Add(offset) })
	}
	seedAfterControlBatch := func(f *linkFixture) {
		f.first.Batch.Channel.Pair.SeededUntil = f.first.Batch.ReleasedAt.Add(time.Millisecond)
	}
	repeatControlStart := func(f *linkFixture) { f.first.Batch.Channel.Slot.ReleaseSequence = 1 }
	const weakerFacts = "than an earlier batch"
	runPairTests(t, ruleTests{
		"layer beyond the fill":       {addLayer, "and 2 layers, but the fill covers"},
		"later release":               {editFilledBatch(func(b *measurement.Batch) { b.Channel.Slot.ReleaseSequence = 2 }), "release sequence 2"},
		"two filled batches":          {useMiddle(filledChannel, 1, newPair()), "second batch on the filled channel"},
		"earlier batch without facts": {useMiddle(controlChannel, 2, nil), "outside the pair"},
		"facts on a third channel":    {useMiddle(otherChannel, 2, newPair()), "do not match"},
		"shared control channel":      {useMiddle(21, 1, &measurement.Pair{ControlChannel: controlChannel, FilledChannel: 21}), "belongs to two pairs"},
		"control before the seed":     {[]modification{seedAfterControlBatch}, "before the seed had spread"},
		"control start repeated":      {[]modification{repeatControlStart}, "repeats sequence 1"},
		"other frames":                {editFacts(func(p *measurement.Pair) { p.Frames[0][0].Channel++ }), "other frames"},
		"fill moved back":             {moveFill(-time.Second), ""},
		"fill moved forward":          {moveFill(time.Second), weakerFacts},
		"earlier seed":                {editFacts(func(p *measurement.Pair) { p.SeededUntil = p.SeededUntil.Add(-time.Second) }), weakerFacts},
		"longer ignore duration":      {editFacts(func(p *measurement.Pair) { p.IgnoreDuration++ }), weakerFacts},
		"seed while it is ignored":    {editPair(func(p *measurement.Pair) { p.IgnoreDuration = time.Hour }), "by more than the ignore duration"},
	})
}

func TestFilledChannelMustHaveExpiredAtNonMembers(t *testing.T) {
	relayAtY := func(result func(*linkFixture) *measurement.Result) modification {
		return func(f *linkFixture) { result(f).Observations[0].Peers[peerY].EchoAt = 1 }
	}
	onControl, onFilled := relayAtY(func(f *linkFixture) *measurement.Result { return f.first }), relayAtY(func(f *linkFixture) *measurement.Result { return f.last })
	markNonExpiring := func(f *linkFixture) { f.events[1].Calibration.Peers[peerY].KeepsChannels = true }
	joinAt := func(offset time.Duration) modification {
		return func(f *linkFixture) { f.events[0].Roster.At = newPair().FilledAt.Add(offset) }
	}
	holdMarker := func(f *linkFixture) { addHit(f.last, peerY) }
	// The last proof is 110 s after the seed.
	setLongestExpiry := func(expiry time.Duration) []modification {
		return editPair(func(p *measurement.Pair) { p.IgnoreDuration = 670*time.Second - expiry })
	}
	seedLate := func(f *linkFixture) {
		history := f.last.Batch.Channel
		history.Pair.SeededUntil = history.Pair.SeededUntil.Add(30 * time.Second)
	}
	lengthenMeasuredExpiry := func(f *linkFixture) {
		f.events[1].Calibration.LongestExpiry, f.first.Batch.Channel.RelayedUntil = 111*time.Second, newPair().FilledAt
	}
	runPairTests(t, ruleTests{
		"idle for the longest expiry":     {setLongestExpiry(109 * time.Second), ""},
		"idle for less":                   {setLongestExpiry(111 * time.Second), notExclusive},
		"seed after RelayedUntil":         {[]modification{seedLate}, notExclusive},
		"idle for under measured expiry":  {[]modification{lengthenMeasuredExpiry}, "batch 5: " + notExclusive},
		"non-member on control channel":   {[]modification{onControl}, ""},
		"non-member on filled channel":    {[]modification{onFilled, joinAt(-time.Second)}, notExclusive},
		"joiner on filled channel":        {[]modification{onFilled, joinAt(time.Second)}, ""},
		"non-expiring on filled channel":  {[]modification{onFilled, markNonExpiring}, ""},
		"non-expiring peer with a marker": {[]modification{onFilled, markNonExpiring, holdMarker}, "not a sink"},
	})
}
