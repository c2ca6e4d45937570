package simulator

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/memory"
	"gossipmap/internal/timing"
)

// Cluster runs the cores of one leader and its probers on a virtual network, which
// several clusters can share.
type Cluster struct {
	Store leader.Store
	// HandleEvent, if set, is called after the engine has applied a new event.
	HandleEvent func(measurement.Event)
	// handleTask, if set, is called when a prober sees an observation acknowledged.
	handleTask func(measurement.SweepID, timeline.Task)
	// EditDirectory, if set, is applied to each changed listing. It must not modify its argument.
	EditDirectory func(gossip.Directory) gossip.Directory
	// WallClockOffset is the error of the wall clocks of all processes.
	WallClockOffset time.Duration

	config  leader.Config
	network *virtual.Network
	random  *rand.Rand
	logger  *slog.Logger
	term    uint64
	leader  *leaderProcess
	probers []*proberProcess
	// model is nil unless it replaces the peers of network.
	model PeerModel
	// peerRequests passes the requests of all probers to their peers.
	peerRequests gate
	blockedIDs   []string
	proberFaults []timeline.Fault
}

type leaderProcess struct {
	process
	core *leader.Leader
	sweepSize
	// isRestarted is true if the process was no follower before it led. lostFollowers makes its successor such a process.
	isRestarted, lostFollowers bool
}

// StartCluster starts a leader with a resolved config, and a prober in each of regions.
func StartCluster(network *virtual.Network, config leader.Config, regions []scenario.Region, random *rand.Rand, logger *slog.Logger) *Cluster {
	c := &Cluster{Store: memory.NewStore(), config: config, network: network, random: random, logger: logger}
	c.startProcesses(regions)
	return c
}

func (c *Cluster) startProcesses(regions []scenario.Region) {
	c.startLeader()
	for index, region := range regions {
		c.probers = append(c.probers, c.startProber(fmt.Sprintf("p%d", index), region))
	}
}

// GetLeader returns the core of the latest term.
func (c *Cluster) GetLeader() *leader.Leader { return c.leader.core }

// StallPeerRequests delays the requests of all probers to their peers for duration. Control traffic continues.
func (c *Cluster) StallPeerRequests(duration time.Duration) {
	c.network.ScheduleAfter(duration, c.peerRequests.close())
}

// ScheduleAfter calls action after delay of virtual time.
func (c *Cluster) ScheduleAfter(delay time.Duration, action func()) {
	c.network.ScheduleAfter(delay, action)
}

// BlockPeerID makes id refuse probers and reset their connections at the next request. The
// directory then counts as changed.
func (c *Cluster) BlockPeerID(id string) { c.blockedIDs = append(c.blockedIDs, id) }

func (c *Cluster) startLeader() {
	c.term++
	l := &leaderProcess{process: process{network: c.network}}
	if c.leader != nil {
		l.sweepSize, l.isRestarted = c.leader.sweepSize, c.leader.lostFollowers
	}
	l.core = leader.New(c.config, leader.Runtime{
		Term: c.term, Store: c.Store, OpenDirectory: c.openDirectory, StartJob: l.startJob, NewEngine: leader.NewSweepEngine,
		ListWallTimes: func(now time.Time) []time.Time { return []time.Time{now.Add(c.WallClockOffset)} },
		HandleEvent: func(event measurement.Event) {
			if l.readProgress(); c.HandleEvent != nil {
				c.HandleEvent(event)
			}
		},
		HandleOutcome: func(measurement.Sweep) { l.sweepSize = sweepSize{} }, Random: c.random, Logger: c.logger,
	}, c.network.GetWallTime())
	l.repeatEvent(timing.LeaderTick, func() { l.core.Step(c.network.GetWallTime()) })
	c.leader = l
}

func (c *Cluster) openDirectory() leader.DirectoryReader {
	var previous []gossip.DirectoryEntry
	var blockedCount int
	return func(context.Context) (*gossip.Directory, error) {
		current := c.getDirectory()
		if blockedCount != len(c.blockedIDs) {
			previous, blockedCount = nil, len(c.blockedIDs)
		}
		if len(previous) > 0 && len(previous) == len(current.Peers) && &previous[0] == &current.Peers[0] { // every change replaces the slice
			return nil, nil
		}
		if previous = current.Peers; c.EditDirectory != nil {
			current = c.EditDirectory(current)
		}
		return &current, nil
	}
}
