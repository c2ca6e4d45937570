package channel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/platform/clock"
)

func TestEachRenewalOfAControlChannelIsStored(t *testing.T) {
	for bumpPercent, expectedCount := range map[int]uint32{10: 888, 25: 480, 100: 264, 1000: 216} {
		pool, c := &Pool{HighestBumpPercent: bumpPercent, Anchor: &clock.Anchor{}}, &Channel{Record: Record{IsControl: true}}
		rules, heldRanks := gossip.Rules{ReplaceBumpPercent: bumpPercent}, map[uint32]uint32{}
		for pool.canRenewChannel(c) {
			pool.addRenewal(c, nil, time.Time{})
			message := c.renewal.payload.Messages[0]
			require.True(t, rules.CanReplace(message.Rank, heldRanks[message.Sequence]), "renewal %d at a bump of %d%%", c.RenewalCount, bumpPercent)
			heldRanks[message.Sequence] = message.Rank
		}
		require.Equal(t, expectedCount, c.RenewalCount)
		require.Len(t, heldRanks, renewalSequenceCount)
		require.False(t, pool.canRenewChannel(&Channel{Record: Record{RenewalCount: maxRenewalCount}}))
	}
}
