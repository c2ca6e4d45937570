package budgettest

import (
	"cmp"
	"context"
	"flag"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/memory"
	"gossipmap/internal/timing"
	"gossipmap/internal/verify"
	"gossipmap/protocol"
	"gossipmap/snapshot"
)

// testLeader runs the leader's core with random plans, and saves its state in memory.
type testLeader struct {
	t         *testing.T
	scheduler *scheduler
	config    leader.Config
	runtime   leader.Runtime

	core     *leader.Leader
	jobs     []*leader.Job
	sessions []testSession
	results  []*measurement.Result
	// budget is that of the latest calibration.
	budget int
	// batchesByKey holds the batch of each conflict key so far.
	batchesByKey   map[measurement.Slot]measurement.BatchID
	exclusiveSlots map[measurement.Slot]bool
}

// slotRecorder is a store that collects the slot of each exclusive batch.
type slotRecorder struct {
	leader.Store
	slots map[measurement.Slot]bool
}

func (r slotRecorder) SaveState(ctx context.Context, changes map[string][]byte) error {
	for key := range changes {
		var record struct {
			Batch measurement.Batch
			Slot  measurement.Slot
		}
		if strings.HasPrefix(key, state.BatchPrefix) && state.DecodeValue(changes, key, &record) == nil && record.Batch.Members != nil {
			r.slots[record.Slot] = true
		}
	}
	return r.Store.SaveState(ctx, changes)
}

func startTestLeader(t *testing.T, scheduler *scheduler, seed uint64, rules gossip.Rules, configure func(*measurement.Settings), engine leader.Engine) *testLeader {
	config := leader.NewConfig(new(pflag.FlagSet), protocol.Capabilities{ExpiresChannels: true})
	config.Settings.Rules, config.Settings.MaxLinkDelay, config.SweepInterval = rules, maxLinkDelay, 0
	configure(&config.Settings)
	require.NoError(t, config.Resolve())
	var directory gossip.Directory
	for index := range listedPeerCount {
		directory.Peers = append(directory.Peers, gossip.DirectoryEntry{ID: strconv.Itoa(index), Region: "europe"})
	}
	l := &testLeader{t: t, scheduler: scheduler, config: *config, batchesByKey: map[measurement.Slot]measurement.BatchID{}}
	l.exclusiveSlots = map[measurement.Slot]bool{}
	l.runtime = leader.Runtime{
		Store: slotRecorder{memory.NewStore(), l.exclusiveSlots}, Random: rand.New(rand.NewPCG(seed, 2)), Logger: newLogger(t),
		OpenDirectory: func() leader.DirectoryReader {
			return func(context.Context) (*gossip.Directory, error) { return &directory, nil }
		},
		StartJob:      func(job *leader.Job) { l.jobs = append(l.jobs, job) },
		NewEngine:     func(measurement.Sweep, *snapshot.Snapshot, uint64) (leader.Engine, error) { return engine, nil },
		ListWallTimes: func(now time.Time) []time.Time { return []time.Time{now} },
		HandleOutcome: func(record measurement.Sweep) { t.Errorf("sweep %d has ended: %s", record.ID, record.Reason) },
		HandleEvent: func(event measurement.Event) {
			if event.Result != nil {
				l.results = append(l.results, event.Result)
			}
			if event.Calibration != nil {
				l.budget = event.Calibration.Budget
			}
		},
	}
	l.startSweep()
	return l
}

var logsLeader = flag.Bool("leader-log", false, "print the leader's log")

func newLogger(t *testing.T) *slog.Logger {
	if *logsLeader {
		return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	return slog.New(slog.DiscardHandler)
}

// changeLeader drops all unsaved state. Commands that are in transit still arrive.
func (l *testLeader) changeLeader() {
	for _, session := range l.sessions {
		session.Close()
	}
	l.runtime.Term++
	l.jobs, l.sessions = nil, nil
	l.core = leader.New(l.config, l.runtime, l.scheduler.getWallTime())
}

// startSweep starts the next sweep immediately, as if the leader had failed before the
// releases of a cancelled one had settled.
func (l *testLeader) startSweep() {
	_, err := l.runtime.Store.CreateSweep(l.t.Context(), measurement.Sweep{
		Settings: l.config.Settings, StartedAt: l.scheduler.getWallTime(), Outcome: measurement.OutcomeRunning, ProofRulesVersion: verify.RulesVersion,
	})
	require.NoError(l.t, err)
	l.changeLeader()
}

func (l *testLeader) runFor(duration time.Duration) {
	for deadline := l.scheduler.now + duration; l.scheduler.now < deadline; l.scheduler.advanceTime(timing.LeaderTick) {
		l.step()
	}
}

func (l *testLeader) step() {
	for l.core.Step(l.scheduler.getWallTime()); len(l.jobs) > 0; l.jobs = l.jobs[1:] {
		l.core.FinishJob(l.jobs[0], l.jobs[0].Run(l.t.Context()), l.scheduler.getWallTime())
	}
	if err := l.core.Err(); err != nil {
		l.t.Fatal(err)
	}
}

func (l *testLeader) takeResults() []*measurement.Result {
	defer func() { l.results = nil }()
	return l.results
}

// testSession checks that no two batches share a conflict key. A frame has no versions, and the seeds of an abandoned one are repeated.
type testSession struct {
	*sessionEnd
	leader *testLeader
}

func (s testSession) Send(message any) {
	l := s.leader
	for _, watch := range message.(*control.Command).Watches {
		for key := watch.Slot; watch.FirstKey == nil && key.ReleaseSequence <= watch.ReleaseSequence+uint32(watch.LayerCount); key.ReleaseSequence++ {
			require.Equal(l.t, watch.Batch, cmp.Or(l.batchesByKey[key], watch.Batch), "two batches use %+v", key)
			l.batchesByKey[key] = watch.Batch
		}
	}
	s.sessionEnd.Send(message)
}

// serveProber passes the messages of connection to the core that is current at their arrival.
func (l *testLeader) serveProber(connection *sessionEnd) {
	session := testSession{connection, l}
	var hello *control.Hello
	connection.handleMessage = func(data []byte) error {
		if hello != nil {
			return l.core.HandleReport(session, hello.Name, decodeMessage[control.Report](l.t, data), l.scheduler.getWallTime())
		}
		hello, l.sessions = decodeMessage[control.Hello](l.t, data), append(l.sessions, session)
		return l.core.OpenSession(session, *hello, l.scheduler.getWallTime())
	}
	connection.handleClose = func() {
		if hello != nil {
			l.core.CloseSession(session, hello.Name)
		}
	}
}
