package calibrate

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

func TestEvictedSentinelIsReplacedByAnotherVersion(t *testing.T) {
	peer := &mockPeer{canStore: func(n, h uint32) bool { return 10*n >= 11*h }, pool: map[measurement.Slot]gossip.Message{}}
	sweep := measurement.Sweep{ID: 1, StartedAt: time.Unix(0, 0)}
	sweep.Settings.Budget, sweep.Settings.ReplaceBumpPercent, sweep.Settings.Receipts = 10, 10, true
	c := New(Config{Sweep: sweep, MinBudget: 3, Roster: &measurement.Roster{Peers: make([]gossip.DirectoryEntry, 1)}}, peer, sweep.StartedAt)
	now := sweep.StartedAt
	takeSentinels := func() (sentinels []gossip.Message) {
		for end := now.Add(time.Minute); now.Before(end); now = now.Add(exchangeSpacing) {
			_, refusal := c.Step(now)
			require.Nil(t, refusal)
			for _, answer := range peer.answers {
				c.HandleAnswer(answer)
			}
			peer.answers = nil
		}
		maps.DeleteFunc(peer.pool, func(_ measurement.Slot, held gossip.Message) bool {
			if held.Rank == protocol.SentinelRank {
				sentinels = append(sentinels, held)
			}
			return held.Rank == protocol.SentinelRank
		})
		return sentinels
	}
	first, second := takeSentinels(), takeSentinels()
	require.Len(t, first, 1)
	require.Len(t, second, 1)
	require.NotEqual(t, first, second)
}
