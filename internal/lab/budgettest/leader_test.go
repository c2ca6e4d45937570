package budgettest

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/execute"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

// testLeader drives an executor with random plans, and saves its state in memory.
type testLeader struct {
	t      *testing.T
	ctx    context.Context
	random *rand.Rand

	mutex    sync.Mutex
	term     uint64
	config   execute.Config
	executor *execute.Executor
	sessions map[string]*control.Connection
	results  []*measurement.Result
	// batchesByKey holds the batch of each conflict key so far.
	batchesByKey map[measurement.Slot]measurement.BatchID
}

// changeLeader drops all unsaved state. Commands that are in transit still arrive.
func (l *testLeader) changeLeader() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, connection := range l.sessions {
		connection.Close()
	}
	l.term++
	l.config.Fleet, l.sessions = execute.NewFleet(l.term, time.Now()), map[string]*control.Connection{}
	l.createExecutor()
}

// startSweep cancels the running sweep and starts the next one immediately.
func (l *testLeader) startSweep() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.config.Sweep.ID++
	l.createExecutor()
}

func (l *testLeader) createExecutor() {
	l.config.Anchor, l.config.PredecessorStoppedAt = clock.NewAnchor(), time.Now()
	var err error
	l.executor, err = execute.New(l.config, time.Now())
	require.NoError(l.t, err)
}

func (l *testLeader) runFor(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		l.step()
	}
}

func (l *testLeader) step() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if request, isDue := l.executor.GetPlanRequest(l.config.Sweep.Settings.ExclusiveChannels, now); isDue {
		l.executor.AddPlan(request, l.drawPlan(request.Shape), now)
	}
	l.executor.Step(now)
	changes, err := l.executor.TakeStateChanges()
	require.NoError(l.t, err)
	maps.Copy(l.config.State, changes)
	maps.DeleteFunc(l.config.State, func(_ string, value []byte) bool { return value == nil })
	for name, command := range l.config.Fleet.TakeCommands(now) {
		l.sessions[name].Send(command)
		l.checkKeysAreNew(command.Watches)
	}
	for _, outcome := range l.executor.TakeOutcomes() {
		if outcome.Result != nil {
			l.results, l.config.LastResult = append(l.results, outcome.Result), outcome.Batch
			l.executor.MarkSaved(outcome.Batch)
		}
	}
}

func (l *testLeader) checkKeysAreNew(watches []*control.Watch) {
	for _, watch := range watches {
		for key := watch.Slot; key.ReleaseSequence <= watch.ReleaseSequence+uint32(len(watch.Layers)); key.ReleaseSequence++ {
			require.Equal(l.t, watch.Batch, cmp.Or(l.batchesByKey[key], watch.Batch), "two batches use %+v", key)
			l.batchesByKey[key] = watch.Batch
		}
	}
}

// drawPlan uses every permitted sink role, to cause as many relays as possible.
func (l *testLeader) drawPlan(shape measurement.Shape) measurement.Plan {
	plan := measurement.Plan{Layers: make([]measurement.Layer, shape.LayerCount)}
	originFraction := l.random.Float64() * l.random.Float64()
	for index := range measurement.PeerIndex(listedPeerCount) {
		for rank, layerIndex := range l.random.Perm(shape.LayerCount) {
			if layer := &plan.Layers[layerIndex]; rank < shape.SinkRoleLimit {
				layer.Sinks = append(layer.Sinks, index)
			} else if l.random.IntN(3) == 0 {
				layer.Sources = append(layer.Sources, index)
			}
		}
		if l.random.Float64() < originFraction {
			plan.Origins = append(plan.Origins, index)
		}
	}
	return plan
}

func (l *testLeader) serveProber(socket net.Conn) {
	connection := control.NewConnection(l.ctx, socket)
	defer connection.Close()
	var hello control.Hello
	if connection.Receive(&hello) != nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.config.Fleet.OpenSession(hello, time.Now()) != nil {
		return
	}
	l.sessions[hello.Name] = connection
	for {
		var report control.Report
		l.mutex.Unlock()
		err := connection.Receive(&report)
		l.mutex.Lock()
		switch {
		case l.sessions[hello.Name] != connection:
			return
		case err != nil:
			l.config.Fleet.CloseSession(hello.Name)
			return
		case report.Heartbeat != nil:
			l.config.Fleet.HandleHeartbeat(hello.Name, report.Heartbeat, time.Now())
		default:
			l.config.Fleet.Acknowledge(report.Observation)
		}
	}
}

// leaderDialer implements probe.ContextDialer.
type leaderDialer struct {
	leader  *testLeader
	delay   time.Duration
	blocked *stall
}

func (d leaderDialer) DialContext(context.Context, string, string) (net.Conn, error) {
	near, far := newDelayedPipe(d.leader.ctx, d.delay, d.blocked)
	go d.leader.serveProber(far)
	return near, nil
}
