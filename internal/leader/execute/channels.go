package execute

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/state"
)

// restoreChannels takes over the saved channels if areUsable, and otherwise discards them.
func (p *pipeline) restoreChannels(config Config, areUsable bool) error {
	var records []channel.Record
	if areUsable {
		if err := state.DecodeValue(config.State, state.ChannelsKey, &records); err != nil {
			return err
		}
	}
	p.changes[state.ChannelsKey] = records
	p.pool.Start(records, config.PredecessorStoppedAt)
	return nil
}

func (e *Executor) stepChannels(now time.Time) { e.pool.Step(now) }

// recordChannelRelease runs once, before the release of b is saved.
func (p *pipeline) recordChannelRelease(b *batch, now time.Time) {
	var lapsed bitset.BitSet
	for index, progress := range b.peers {
		lapsed.SetTo(uint(index), !progress.isStaged && progress.delivered == b.getAllLayers())
	}
	p.pool.RecordLapses(b.Slot.Channel, &lapsed, now)
}
