package execute

import (
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

// The control test shows that peers do expire channels. Until it has passed, each exclusive
// batch leaves out a reachable control peer. Inference refuses the sweep if that peer echoes.

func (e *Executor) needsControl() bool { return e.counters.ControlledSweep != e.sweep.ID }

func (e *Executor) canControl(c *channel) bool {
	return c.IsControl && (c.ControlPeer == nil || e.placement.isAvailable(int(*c.ControlPeer)))
}

// makeControl removes from c a member that the release of its open batch f reached by gossip.
func (e *Executor) makeControl(c *channel, f *flight) {
	c.IsControl = true
	// The offset gives the channels of the pool different control peers.
	offset := len(e.channels) * len(f.peers) / (maxChannelCount + 1)
	for step := range f.peers {
		peer := measurement.PeerIndex((offset + step) % len(f.peers))
		if f.peers[peer].released && !f.echoless.Test(uint(peer)) && c.Members.Contains(peer) && !slices.Contains(f.Batch.Origins, peer) {
			c.ControlPeer, c.Members.Excluded = &peer, slices.Sorted(slices.Values(append(slices.Clone(c.Members.Excluded), peer)))
			return
		}
	}
}

// queryControlPeer asks the control peer whether it holds the release of f. A missing
// echo would not show that, because its connections may have been down.
func (e *Executor) queryControlPeer(f *flight, now time.Time) {
	c := e.findChannel(f.Slot.Channel)
	if c == nil || c.ControlPeer == nil {
		return
	}
	if sender := e.chooseSender(f, int(*c.ControlPeer), now); sender != nil {
		e.addWrite(grantSet{}, f, sender, control.Write{Peer: *c.ControlPeer}, now)
	}
}

func (c *channel) hasPassedControl(f *flight) bool {
	return c.IsControl && (c.ControlPeer == nil || f.peers[*c.ControlPeer].queried && !f.peers[*c.ControlPeer].released)
}
