package execute

import (
	"math/bits"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

const (
	preparationMargin = 50 * time.Millisecond
	// stagingTimeout is how long a release waits for unstaged peers after the
	// last confirmation. It allows for one takeover and one return of credits.
	stagingTimeout = 4 * time.Second
	// maxStagedTime is the age at which an unreleased batch is abandoned, well
	// before peers expire its channel.
	maxStagedTime = gossip.ChannelExpiry * 2 / 3
)

// stageAndRelease advances the unreleased flight.
func (e *Executor) stageAndRelease(f *flight, now time.Time) {
	if now.Sub(f.plannedAt) > maxStagedTime {
		f.finished = true
		e.removeChannel(f.Slot.Channel, now) // its release leaves a gap
		e.outcomes = append(e.outcomes, Outcome{Batch: f.Batch.ID})
		return
	}
	isStaged := e.stagePeers(f, now)
	if isStaged && !f.requestedAt.IsZero() {
		sample := now.Sub(f.requestedAt) + preparationMargin
		e.preparationTime, f.requestedAt = max(sample, (3*e.preparationTime+sample)/4), time.Time{}
	}
	if !e.placement.isStable(now) {
		f.progressAt = now
		return
	}
	if isStaged || now.Sub(f.progressAt) > stagingTimeout {
		e.releaseIfDue(f, now)
	}
}

// stagePeers grants the versions that peers lack, and reports whether none does.
func (e *Executor) stagePeers(f *flight, now time.Time) bool {
	layerCount, allLayers := len(f.Batch.Layers), f.getAllLayers()
	grants, isStaged := grantSet{}, true
	for index := range f.peers {
		peer, missing := measurement.PeerIndex(index), allLayers&^f.peers[index].delivered
		if f.peers[index].staged || missing == 0 || !e.placement.isAvailable(index) || !f.Batch.Members.Contains(peer) {
			continue
		}
		isStaged = isStaged && !e.placement.canStage(index, layerCount)
		sender := e.chooseSender(f, index, now)
		if sender == nil {
			continue
		}
		// The versions go in one write, unless unconfirmed credits leave too few.
		balance := e.ledger.GetBalance(peer, now)
		count := min(bits.OnesCount32(uint32(missing)), e.sweep.Settings.Budget-balance.Unconfirmed)
		if count > 0 && count <= balance.Available {
			e.addWrite(grants, f, sender, control.Write{Peer: peer, Layers: f.selectLayers(peer, missing, count)}, now)
		}
	}
	return isStaged
}

// selectLayers returns count of the missing layers of peer, its decoys last. A
// partly staged peer copies decoys from a neighbor, and must not hold its own too.
func (f *flight) selectLayers(peer measurement.PeerIndex, missing measurement.LayerMask, count int) measurement.LayerMask {
	var selected measurement.LayerMask
	for _, selectSinks := range []bool{false, true} {
		for layerIndex := range f.Batch.Layers {
			if count > 0 && missing.Contains(layerIndex) && (f.watch.GetRole(layerIndex, peer) == measurement.RoleSink) == selectSinks {
				selected |= 1 << layerIndex
				count--
			}
		}
	}
	return selected
}
