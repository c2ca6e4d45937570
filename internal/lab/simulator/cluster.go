package simulator

import (
	"fmt"
	"maps"
	"time"

	"gossipmap/internal/coordinator"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/leader/execute"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

const (
	// saveTime is the virtual time of an fsync on a majority of coordinators.
	saveTime = 5 * time.Millisecond
	// registrationTime is how long the cluster runs before a sweep is requested.
	registrationTime = time.Second
)

// cluster connects the leader's executor to virtual probers for one sweep.
type cluster struct {
	network *virtual.Network
	fleet   *execute.Fleet
	// executor is nil until the sweep starts.
	executor  *execute.Executor
	probers   []*prober
	isStopped bool
}

// startCluster returns once every prober has a session.
func startCluster(s *simulation) (*cluster, error) {
	c := &cluster{network: s.network, fleet: execute.NewFleet(1, s.network.GetWallTime())}
	for index, region := range s.config.Network.AssignRegions(s.config.Mapper.Probers) {
		p := newProber(c, fmt.Sprintf("p%d", index), region, s.random)
		if err := c.fleet.OpenSession(p.hello, s.network.GetWallTime()); err != nil {
			return nil, err
		}
		c.probers = append(c.probers, p)
		phase := time.Duration(s.random.Int64N(int64(tickInterval)))
		s.network.ScheduleAfter(phase, func() { c.repeatAction(tickInterval, p.handleTick) })
		c.repeatAction(keepaliveInterval, p.pingIdlePeers)
	}
	c.repeatAction(coordinator.StepInterval, c.stepLeader)
	s.network.AdvanceTime(registrationTime)
	return c, nil
}

func (c *cluster) startExecutor(record measurement.Sweep, config execute.Config) (err error) {
	now := c.network.GetWallTime()
	config.Fleet, config.Sweep, config.Anchor = c.fleet, record, clock.Anchor{Local: now, Cluster: now}
	c.executor, err = execute.New(config, now)
	return err
}

// stopCluster lets the last releases settle, closes all connections, and returns what the next executor needs
// to keep the budget.
func (c *cluster) stopCluster() (execute.Config, error) {
	for deadline := c.network.GetTime() + coordinator.SettleTimeout; c.network.GetTime() < deadline && !c.executor.Stop(c.network.GetWallTime()); {
		c.network.AdvanceTime(coordinator.StepInterval)
	}
	c.isStopped = true
	for _, p := range c.probers {
		for _, peer := range p.peers {
			peer.connection.Close()
		}
	}
	state, err := c.executor.TakeStateChanges()
	maps.DeleteFunc(state, func(_ string, value []byte) bool { return value == nil })
	return execute.Config{State: state, PredecessorStoppedAt: c.network.GetWallTime()}, err
}

func (c *cluster) stepLeader() {
	now := c.network.GetWallTime()
	if c.executor == nil {
		c.fleet.StepIdle()
	} else {
		c.executor.Step(now)
	}
	commands := c.fleet.TakeCommands(now)
	for _, p := range c.probers {
		if command := commands[p.hello.Name]; command != nil {
			c.scheduleAfter(saveTime+p.leaderDelay, func() { p.applyCommand(command) })
		}
	}
}

func (c *cluster) scheduleAfter(delay time.Duration, action func()) {
	c.network.ScheduleAfter(delay, func() {
		if !c.isStopped {
			action()
		}
	})
}

func (c *cluster) repeatAction(interval time.Duration, action func()) {
	c.scheduleAfter(interval, func() {
		action()
		c.repeatAction(interval, action)
	})
}
