package calibrate

import (
	"cmp"
	"encoding/binary"
	"strings"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

// openFrame is the saved intent of a flood frame.
type openFrame struct {
	Peer       measurement.PeerIndex
	Generation int32
}

func (c *Calibrator) countOpenFrame(e *entry) {
	c.current.openFloodFrameAt = clock.GetLater(c.current.openFloodFrameAt, e.openFloodFrameAt)
	c.current.framesAbsentAt = min(e.frameAbsentAt, cmp.Or(c.current.framesAbsentAt, e.frameAbsentAt))
	c.current.openFrames = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(c.current.openFrames, uint32(e.Peer)), uint32(e.floodGeneration))
}

// restoreOpenFrames leaves out the peers whose frame had a result. State.LowestLimit covers them, so they accept another.
func (c *Calibrator) restoreOpenFrames() {
	var frame openFrame
	for reader := strings.NewReader(c.state.OpenFrames); binary.Read(reader, binary.BigEndian, &frame) == nil; {
		e := c.entries[frame.Peer]
		e.openFloodFrameAt, e.frameAbsentAt, e.floodGeneration = c.state.FloodIntentAt, c.state.FramesAbsentAt, int(frame.Generation)
	}
}

// recoverFloodFrame learns the result of a frame without a second one. The budget only falls, so
// the frame had at least the length of the budget. A frame cannot expire before the claim that preceded it.
func (c *Calibrator) recoverFloodFrame(e *entry) {
	if !c.canSend(e) {
		return
	}
	frameLength, canStillArrive, queriedAt := c.GetBudget(), c.host.CountUsedCredits(e.Peer) >= c.GetBudget(), c.now
	// A longer combined frame can have a rung or its bucket at frameLength-1. The query includes its next plain message.
	claimIndex := max(frameLength+1, minCombinedLength)
	query := append(c.newFloodFrame(claimIndex), c.newGenerationMessage(e.floodGeneration, claimKey, int(e.Peer)))
	c.sendExchange(e, nil, query, func(answer Answer) {
		held := answer.Held &^ (1 << claimIndex)
		isAbsent := answer.isHeld(claimIndex) || c.now-e.frameAbsentAt < max(minExpiry, c.state.SurvivedAge)
		switch e.nextRecoveryAt = c.now + gossip.FloodWindow; {
		case held != 0:
			c.recordFloodResult(e, held, frameLength)
		case !answer.IsAnswered:
		case isAbsent && canStillArrive:
			e.frameAbsentAt, e.floodGeneration = queriedAt, max(e.floodGeneration, e.identity.claimed)
		case isAbsent:
			e.openFloodFrameAt = time.Time{}
		case c.events.latest.Ready: // the frame may have expired, and this peer stays untested
			e.identity.failureCount++
			e.nextExchangeAt = c.now + floodCooldown
		default: // only a frame of the lowest budget cannot cause a second drop
			e.openFloodFrameAt, c.state.LowestLimit = time.Time{}, min(c.config.MinBudget, c.GetBudget())
		}
	})
}
