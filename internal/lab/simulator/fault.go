package simulator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/measurement"
)

// electionTime is the virtual time from the failure of a leader to the start of the next.
const electionTime = 1200 * time.Millisecond

func (s *simulation) applyDueFaults(elapsed time.Duration, progress *measurement.Progress) {
	s.trigger.RecordProgress(progress, elapsed)
	s.faults = slices.DeleteFunc(s.faults, func(fault scenario.Fault) bool {
		isDue := s.trigger.IsDue(&fault, elapsed, 1)
		if isDue {
			s.cluster.ApplyFault(fault)
		}
		return isDue
	})
}

// ApplyFault kills, pauses or partitions the target of fault now. The other actions, and
// faults of followers, concern what the simulator does not model.
func (c *Cluster) ApplyFault(fault scenario.Fault) {
	if !slices.Contains([]scenario.Action{scenario.ActionKill, scenario.ActionPause, scenario.ActionPartition}, fault.Action) {
		return
	}
	region, _ := fault.Target.GetRegion()
	for rank, index := range c.random.Perm(len(c.probers)) {
		if fault.Target == scenario.TargetEverything || c.probers[index].region.String() == region || fault.Target == scenario.TargetProber && rank < fault.Count {
			c.failProber(index, fault)
		}
	}
	switch fault.Target {
	case scenario.TargetLeader:
		c.failLeader(electionTime)
	case scenario.TargetAllCoordinators, scenario.TargetEverything:
		c.leader.lostFollowers = c.leader.lostFollowers || fault.Action == scenario.ActionKill
		c.failLeader(fault.Duration + electionTime)
	}
}

func (c *Cluster) failProber(index int, fault scenario.Fault) {
	p, now := c.probers[index], c.network.GetWallTime()
	c.proberFaults = append(c.proberFaults, timeline.Fault{
		Action: fault.Action, Nodes: []string{p.core.Hello.Name}, Start: now, End: now.Add(cmp.Or(fault.Duration, math.MaxInt64)),
	})
	if fault.Action != scenario.ActionKill {
		p.suspend(fault)
		return
	}
	if p.core.Stop(); p.session != nil {
		p.session.Close()
	}
	if !p.isKilled && fault.Duration > 0 {
		c.network.ScheduleAfter(fault.Duration, func() { c.probers[index] = c.startProber(p.core.Hello.Name, p.region) })
	}
	p.isKilled = true
}

// failLeader starts a new term after outage. A failed leader can save, and so command, nothing.
func (c *Cluster) failLeader(outage time.Duration) {
	l := c.leader
	l.isKilled = true
	c.network.ScheduleAfter(outage, func() {
		if c.leader == l {
			c.startLeader()
		}
	})
}

func (p *process) suspend(fault scenario.Fault) {
	closed := &p.traffic
	if fault.Action == scenario.ActionPause {
		closed = &p.execution
	}
	if open := closed.close(); fault.Duration > 0 {
		p.network.ScheduleAfter(fault.Duration, open)
	}
}
