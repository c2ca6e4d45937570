package channel

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"gossipmap/internal/measurement"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"
)

// The model writes to each peer at every moment at which a write can have reached it.
func TestHoldersAreThePeersAtWhichTheChannelCanBeAlive(t *testing.T) {
	const lifetime, peerCount, hiddenPeer = 20, 6, 6
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		c := &Channel{Record: Record{RelayedUntil: Time(random.IntN(30)), Lacking: &bitset.BitSet{}}}
		var now Time
		for range random.IntN(5) {
			now += Time(random.IntN(25))
			peers := bitset.From([]uint64{random.Uint64N(1 << peerCount)})
			c.Renewals = append(c.Renewals, &renewalRecord{StartedAt: now, EndedAt: now + Time(random.IntN(15)), Peers: peers})
		}
		now += Time(1 + random.IntN(40))
		holders := c.listHolders(now, lifetime)
		for peer := range uint(hiddenPeer + 1) {
			storedAt := c.RelayedUntil
			for at := storedAt; at < now && at-storedAt <= lifetime; at++ {
				if slices.ContainsFunc(c.Renewals, func(r *renewalRecord) bool { return r.StartedAt <= at && at <= r.EndedAt && r.Peers.Test(peer) }) {
					storedAt = at
				}
			}
			require.Equal(t, now-storedAt <= lifetime, holders == nil || holders.Test(peer))
		}
	}
}

func TestStandingPeriodKeepsItsPeersMembersOfEveryChannel(t *testing.T) {
	const lifetime = time.Minute
	period := &renewalRecord{StartedAt: 30 * time.Second, EndedAt: 10 * time.Minute, Peers: bitset.New(2).Set(1)}
	c := &Channel{Record: Record{Lacking: &bitset.BitSet{}}, standing: &standingPeriods{Renewals: []*renewalRecord{period}}}
	require.Equal(t, []measurement.PeerIndex{1}, ListIndexes(c.listHolders(period.EndedAt+lifetime, lifetime)))
	require.Empty(t, ListIndexes(c.listHolders(period.EndedAt+lifetime+1, lifetime)))
}
