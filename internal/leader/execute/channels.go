package execute

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

// restoreChannels takes over the saved channels if areUsable, and otherwise discards them.
func (e *Executor) restoreChannels(config Config, areUsable bool) error {
	var records []channel.Record
	if areUsable {
		if err := state.DecodeValue(config.State, state.ChannelsKey, &records); err != nil {
			return err
		}
	}
	e.changes[state.ChannelsKey] = records
	e.pool.Start(records, config.PredecessorStoppedAt)
	return nil
}

func (e *Executor) stepChannels(now time.Time) {
	for _, b := range e.batches {
		if b.release != nil && b.release.HasSpread {
			e.releaser.addChannel(b, now)
		}
	}
	e.pool.Step(now)
}

// recordChannelRelease runs once, before the release of b is saved.
func (r *releaser) recordChannelRelease(b *batch, now time.Time) {
	var lapsed bitset.BitSet
	for index, progress := range b.peers {
		lapsed.SetTo(uint(index), !progress.isStaged && progress.delivered == b.getAllLayers())
	}
	r.pool.RecordLapses(b.Slot.Channel, &lapsed, now)
}

// addChannel gives the pool the channel of b, once no write can make a peer store a message of it.
func (r *releaser) addChannel(b *batch, now time.Time) {
	if !b.providesChannel || b.openWriteCount > 0 && slices.ContainsFunc(b.peers, func(progress peerProgress) bool {
		return progress.openWriteCount > 0 && (!progress.isStaged || !progress.isReleased)
	}) {
		return
	}
	nextSlot := measurement.Slot{Channel: b.Slot.Channel, ReleaseSequence: 1 + uint32(len(b.Batch.Layers))}
	r.pool.AddChannel(nextSlot, b.stagingStartAt, clock.GetLater(b.release.LastEchoAt.Add(r.fleet.GetEchoUncertainty()), b.lastWriteEndAt), now)
	b.providesChannel = false
}
