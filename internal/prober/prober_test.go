package prober

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

const decoyRank = measurement.MarkerRank / 2

var testSlot = measurement.Slot{Channel: 5<<32 | 1}

// script is the runtime, the leader's connection and the one peer connection of a prober.
// In batch 1, that peer is a sink, a source and a blocker.
type script struct {
	Runtime
	t            *testing.T
	prober       *Prober
	now          time.Duration
	stream       *Stream
	dialed       []string
	requests     []protocol.Request
	leader       scriptedLeader
	observations []*measurement.Observation
	lastGrant    control.GrantID
}

type scriptedLeader struct{ reports []*control.Report }

func (l *scriptedLeader) Send(message any) { l.reports = append(l.reports, message.(*control.Report)) }
func (*scriptedLeader) Close()             {}

func (s *script) ReadClock() time.Duration                  { return s.now }
func (*script) ReadWallOrigins() (origins [2]time.Time)     { return origins }
func (*script) RemoveObservation(measurement.ObservationID) {}
func (*script) Close() error                                { return nil }

func (s *script) DialPeer(entry gossip.DirectoryEntry, stream *Stream) {
	s.stream, s.dialed = stream, append(s.dialed, entry.Address)
}

func (s *script) SpoolObservation(o *measurement.Observation) {
	s.observations = append(s.observations, o)
}

func (s *script) Send(request protocol.Request) error {
	request.Messages, request.Query = slices.Clone(request.Messages), slices.Clone(request.Query)
	s.requests = append(s.requests, request)
	return nil
}

func newScript(t *testing.T) *script {
	s := &script{t: t, now: time.Hour}
	s.prober = New(Config{Runtime: s, Logger: slog.New(slog.DiscardHandler)})
	s.sendCommand(control.Command{
		Scope:       &control.Scope{Sweep: 1, ClusterID: 5, Batches: []measurement.BatchID{1, 2}},
		Assignments: []control.Assignment{{Entry: gossip.DirectoryEntry{Address: "first", AlternateAddresses: []string{"second"}}}},
		Shard:       bitset.New(1).Set(0),
		Watches: []*control.Watch{{
			Slot: testSlot, Batch: 1, LayerCount: 3, Peers: []measurement.PeerIndex{0},
			Ranks: []uint32{decoyRank, measurement.MarkerRank, measurement.BlockerRank},
		}},
	})
	s.stream.HandleDial(s, nil)
	return s
}

func (s *script) sendCommand(command control.Command) {
	command.Term = 2
	require.NoError(s.t, s.prober.HandleCommand(&s.leader, &command, s.now))
}

func (s *script) newGrant(write control.Write) *control.Grant {
	s.lastGrant++
	return &control.Grant{ID: s.lastGrant, Batch: 1, Deadline: s.now + timing.Lease, Writes: []control.Write{write}}
}

func (s *script) sendGrant(grant *control.Grant) {
	s.sendCommand(control.Command{Grants: []*control.Grant{grant}})
}

func (s *script) advanceTime(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now += timing.ProberTick
		s.sendCommand(control.Command{})
		s.prober.HandleTick(0)
	}
}

func (s *script) answerLatest(held ...bool) {
	request := s.requests[len(s.requests)-1]
	s.stream.HandleAnswer(request.ID, append(held, make([]bool, len(request.Query)-len(held))...), Timestamp{At: s.now})
}

func (s *script) hasReported(kind control.UpdateKind) bool {
	s.advanceTime(timing.UpdateInterval)
	return slices.ContainsFunc(s.leader.reports, func(report *control.Report) bool {
		return report.Heartbeat != nil && slices.ContainsFunc(report.Heartbeat.Updates, func(update *control.Update) bool { return update.Kind == kind })
	})
}

func (s *script) runCheck(check control.Check, held ...bool) *measurement.Observation {
	check.PeerCount = 9
	s.sendCommand(control.Command{Checks: []control.Check{check}})
	s.answerLatest(held...)
	s.advanceTime(timing.ProberTick)
	return s.observations[len(s.observations)-1]
}

var stagingWrite = control.Write{Layers: 0b111, FrameSize: 3, Allowance: 3}

func TestWriteStaysWithinItsLease(t *testing.T) {
	s := newScript(t)
	expired := s.newGrant(stagingWrite)
	s.advanceTime(timing.Lease)
	s.sendGrant(expired)
	require.True(t, s.hasReported(control.UpdateFailed))

	scheduled := s.newGrant(stagingWrite)
	scheduled.NotBefore = s.now + time.Second
	s.sendGrant(scheduled)
	s.advanceTime(time.Second - timing.ProberTick)
	require.Empty(t, s.requests)
	s.advanceTime(timing.ProberTick)
	require.Len(t, s.requests, 1)
}

func TestGrantIsUsedOnce(t *testing.T) {
	s := newScript(t)
	grant := s.newGrant(control.Write{Release: true, FrameSize: 1, Allowance: 9})
	s.sendGrant(grant)
	s.sendGrant(grant)
	require.Len(t, s.requests, 1)
}

func TestCommandOfAnEarlierTermIsRejected(t *testing.T) {
	s := newScript(t)
	stale := &control.Command{Term: 1, Grants: []*control.Grant{s.newGrant(stagingWrite)}}
	require.ErrorContains(t, s.prober.HandleCommand(&scriptedLeader{}, stale, s.now), "term 2 has started")
	require.Empty(t, s.requests)
}

func TestCreditsReturnAWindowAfterTheAnswer(t *testing.T) {
	s := newScript(t)
	s.sendGrant(s.newGrant(stagingWrite))
	s.advanceTime(2 * time.Second)
	s.sendGrant(s.newGrant(control.Write{Release: true, FrameSize: 1, Allowance: 3}))
	s.answerLatest()
	s.advanceTime(gossip.FloodWindow)
	require.Len(t, s.requests, 1)
	s.advanceTime(timing.ProberTick)
	require.Len(t, s.requests, 2)
}

func TestFramesWaitForEachOtherAndEndWithTheDecoy(t *testing.T) {
	s := newScript(t)
	s.sendGrant(s.newGrant(control.Write{Layers: 0b111, FrameSize: 2, Allowance: 9}))
	s.advanceTime(time.Second)
	require.Len(t, s.requests, 1)
	s.answerLatest()
	require.Equal(t, []gossip.Message{testSlot.NewRankedVersion(0, 0, decoyRank)}, s.requests[1].Messages)
	require.False(t, s.hasReported(control.UpdateAnswered))
	s.answerLatest(false, true, true, false)
	require.True(t, s.hasReported(control.UpdateAnswered))
	require.False(t, s.hasReported(control.UpdateStaged), "the peer lacks a version")
}

func TestOnlyThePeersCloseEndsAnUnansweredWrite(t *testing.T) {
	for _, cause := range []error{errors.New("connection reset"), protocol.ErrClosedByPeer} {
		s := newScript(t)
		s.sendGrant(s.newGrant(stagingWrite))
		s.stream.HandleClose(cause)
		require.Equal(t, errors.Is(cause, protocol.ErrClosedByPeer), s.hasReported(control.UpdateFailed))
	}
}

func TestQueriesStayBelowThePeersLimit(t *testing.T) {
	s := newScript(t)
	for range 2 * gossip.QueryFrameLimit {
		s.sendGrant(s.newGrant(control.Write{}))
	}
	require.Len(t, s.requests, gossip.QueryFrameLimit-1)
}

func TestOnlyHitsBeforeTheCutoffPrecedeTheCheck(t *testing.T) {
	s := newScript(t)
	cutoff := s.now + time.Second
	for layerIndex, at := range []time.Duration{cutoff - time.Millisecond, cutoff + time.Millisecond} {
		s.stream.HandleEcho([]gossip.Message{testSlot.NewRankedVersion(layerIndex, 4, measurement.MarkerRank)}, Timestamp{At: at})
	}
	s.stream.HandleEcho([]gossip.Message{testSlot.NewRankedVersion(2, 4, measurement.BlockerRank)}, Timestamp{At: cutoff})
	s.advanceTime(2 * time.Second)
	hits := s.runCheck(control.Check{Batch: 1, Cutoff: cutoff}).Hits
	require.Len(t, hits, 2, "a copied blocker is no hit")
	require.Equal(t, []bool{true, false}, []bool{hits[0].BeforeCheck, hits[1].BeforeCheck})
}

func TestVersionsCountOnlyWithTheRelease(t *testing.T) {
	require.EqualValues(t, 0b101, newScript(t).runCheck(control.Check{Batch: 1}, true, true, false, true).Peers[0].Held)
	require.Zero(t, newScript(t).runCheck(control.Check{Batch: 1}, false, true, true, true).Peers[0].Held)
}

func TestHorizonListsOnlyHeldDecoys(t *testing.T) {
	for isHeld, expected := range map[bool][]measurement.LayerMask{true: {1}, false: nil} {
		s := newScript(t)
		s.sendCommand(control.Command{Watches: []*control.Watch{{Batch: 2}}})
		observation := s.runCheck(control.Check{Batch: 2, HorizonBatches: []measurement.BatchID{1}}, true, isHeld)
		require.Equal(t, testSlot.NewRankedVersion(0, 0, decoyRank), s.requests[0].Query[1])
		require.Equal(t, expected, observation.Horizons[0].Held)
	}
}

func TestNewLeaderGetsUnacknowledgedObservationsAndHistory(t *testing.T) {
	s := newScript(t)
	s.stream.HandleEcho([]gossip.Message{testSlot.NewRelease()}, Timestamp{At: s.now})
	observation := s.runCheck(control.Check{Batch: 1})
	s.prober.SubmitObservation(observation)
	s.prober.CloseSession(&s.leader)
	s.leader.reports = nil
	require.True(t, s.hasReported(control.UpdateReleased))
	require.Same(t, observation, s.leader.reports[0].Observation)
}

func TestEveryAddressIsDialed(t *testing.T) {
	s := newScript(t)
	s.stream.HandleClose(protocol.ErrClosedByPeer)
	s.advanceTime(time.Second)
	s.stream.HandleDial(nil, errors.New("connection refused"))
	s.advanceTime(time.Second)
	require.Equal(t, []string{"first", "first", "second"}, s.dialed)
	require.Equal(t, map[string]int{"connection refused": 1}, s.prober.dials.errorCounts)
}
