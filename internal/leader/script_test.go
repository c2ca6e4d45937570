package leader

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/memory"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// script drives a core step by step. Its probers send heartbeats and reach no peer.
type script struct {
	*Leader
	t   *testing.T
	now time.Time
	// wallOffset is the error of the leader's wall clock.
	wallOffset time.Duration
	probers    []*scriptedProber
	jobs       []*Job
	holdsJobs  bool
}

type scriptedProber struct {
	name       string
	wallOffset time.Duration
	commands   []*control.Command
}

func (p *scriptedProber) Send(message any) {
	p.commands = append(p.commands, message.(*control.Command))
}
func (p *scriptedProber) Close() {}

func newScript(t *testing.T, arguments ...string) *script {
	var flags pflag.FlagSet
	config := NewConfig(&flags, protocol.Capabilities{ExpiresChannels: true})
	require.NoError(t, flags.Parse(append([]string{"--sweep-interval=0", "--reused-channels=false"}, arguments...)))
	require.NoError(t, config.Resolve())
	s := &script{t: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	s.Leader = New(*config, Runtime{
		Term: 1, Store: memory.NewStore(), NewEngine: NewSweepEngine, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
		OpenDirectory: func() DirectoryReader {
			return func(context.Context) (*gossip.Directory, error) {
				return &gossip.Directory{Peers: []gossip.DirectoryEntry{{ID: "a"}, {ID: "b"}}}, nil
			}
		},
		StartJob:      func(job *Job) { s.jobs = append(s.jobs, job) },
		ListWallTimes: func(now time.Time) []time.Time { return []time.Time{now.Add(s.wallOffset)} },
		HandleEvent:   func(measurement.Event) {}, HandleOutcome: func(measurement.Sweep) {},
	}, s.now)
	return s
}

// changeLeader starts the next term, without probers.
func (s *script) changeLeader() {
	s.runtime.Term++
	s.jobs, s.probers = nil, nil
	s.Leader = New(s.config, s.runtime, s.now)
}

func (s *script) connectProbers(wallOffset time.Duration, names ...string) {
	for _, name := range names {
		p := &scriptedProber{name: name, wallOffset: wallOffset}
		require.NoError(s.t, s.OpenSession(p, control.Hello{Name: name}, s.now))
		s.probers = append(s.probers, p)
	}
}

func (s *script) disconnectProbers() {
	for _, p := range s.probers {
		s.CloseSession(p, p.name)
	}
	s.probers = nil
}

func (s *script) advanceTime(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(timing.LeaderTick) {
		for _, p := range s.probers {
			reading, origin := s.now.Sub(s.startedAt), s.startedAt.Add(p.wallOffset)
			heartbeat := &control.Heartbeat{Time: reading, CommandSentAt: reading, CommandReceivedAt: reading, WallOrigins: [2]time.Time{origin, origin}}
			require.NoError(s.t, s.HandleReport(p, p.name, &control.Report{Heartbeat: heartbeat}, s.now))
		}
		for s.Step(s.now); len(s.jobs) > 0 && !s.holdsJobs; s.jobs = s.jobs[1:] {
			s.FinishJob(s.jobs[0], s.jobs[0].Run(s.t.Context()), s.now)
		}
	}
}

type sweepReply struct {
	measurement.Sweep
	err error
}

// requestSweep returns the value that the reply will fill.
func (s *script) requestSweep() *sweepReply {
	var reply sweepReply
	s.StartSweep(status.SweepRequest{}, s.now, func(record measurement.Sweep, err error) { reply = sweepReply{record, err} })
	return &reply
}

func (s *script) getLatestSweep() measurement.Sweep {
	record, err := s.runtime.Store.GetLatestSweep(s.t.Context())
	require.NoError(s.t, err)
	return record
}

func (p *scriptedProber) hasAcknowledgement() bool {
	return slices.ContainsFunc(p.commands, func(command *control.Command) bool { return len(command.Acknowledged) > 0 })
}
