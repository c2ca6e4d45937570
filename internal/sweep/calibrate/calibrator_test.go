package calibrate

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// mockPeer is a Host with one peer whose storage rule the emulator cannot express.
// internal/lab/calibrationtest has the tests with emulated peers.
type mockPeer struct {
	// canStore gets a heldRank of 0 for a new key.
	canStore func(newRank, heldRank uint32) bool
	pool     map[measurement.Slot]gossip.Message
	answers  []Answer
}

func (*mockPeer) IsAvailable(measurement.PeerIndex) bool     { return true }
func (*mockPeer) CountConnections(measurement.PeerIndex) int { return 1 }
func (*mockPeer) IsConnecting() bool                         { return false }
func (*mockPeer) MayHaveOccupiedSlots() bool                 { return false }
func (*mockPeer) HasSentBeacon() bool                        { return true }
func (*mockPeer) CountUsedCredits(measurement.PeerIndex) int { return 0 }
func (*mockPeer) SaveState(State)                            {}

func (p *mockPeer) SendExchange(_ measurement.PeerIndex, messages, query []gossip.Message, token Token) bool {
	getKey := func(m gossip.Message) measurement.Slot {
		return measurement.Slot{Channel: m.Channel, ReleaseSequence: m.Sequence}
	}
	for _, message := range messages {
		if p.canStore(message.Rank, p.pool[getKey(message)].Rank) {
			p.pool[getKey(message)] = message
		}
	}
	answer := Answer{Token: token, IsAnswered: true}
	for index, version := range query {
		if p.pool[getKey(version)] == version {
			answer.Held |= 1 << index
		}
	}
	p.answers = append(p.answers, answer)
	return true
}

func (p *mockPeer) runUntilReady(t *testing.T, budget int) measurement.RefusalCode {
	t.Helper()
	sweep := measurement.Sweep{ID: 1, StartedAt: time.Unix(0, 0)}
	sweep.Settings.Budget, sweep.Settings.ReplaceBumpPercent = budget, 10
	c := New(Config{Sweep: sweep, MinBudget: 3, Roster: &measurement.Roster{Peers: make([]gossip.DirectoryEntry, 1)}}, p, sweep.StartedAt)
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += exchangeSpacing {
		if event, refusal := c.Step(sweep.StartedAt.Add(elapsed)); refusal != nil {
			return refusal.Code
		} else if event != nil && event.Ready {
			return ""
		}
		for _, answer := range p.answers {
			c.HandleAnswer(answer)
		}
		p.answers = nil
	}
	t.Fatal("calibration did not end within a minute")
	return ""
}

func TestUnusableStorageRulesAreRefused(t *testing.T) {
	for name, test := range map[string]struct {
		canStore func(newRank, heldRank uint32) bool
		expected measurement.RefusalCode
	}{
		"bump of 1000%":  {func(n, h uint32) bool { return n >= 11*h }, ""},
		"bump of 12.5%":  {func(n, h uint32) bool { return n >= h+h/8 }, RefusalReplacement},
		"no bump":        {func(n, h uint32) bool { return n > h }, RefusalReplacement},
		"no replacement": {func(_, h uint32) bool { return h == 0 }, RefusalReplacement},
		"no staging":     {func(_, _ uint32) bool { return false }, RefusalStaging},
	} {
		for _, budget := range []int{3, 10} {
			peer := mockPeer{canStore: test.canStore, pool: map[measurement.Slot]gossip.Message{}}
			require.Equal(t, test.expected, peer.runUntilReady(t, budget), "%s, budget %d", name, budget)
		}
	}
}

func TestUnobservedTruncationFramesLowerTheBudgetUntilTheCooldownEnds(t *testing.T) {
	config := Config{Sweep: measurement.Sweep{ID: 1, StartedAt: time.Unix(0, 0)}, MinBudget: 3, Roster: &measurement.Roster{}}
	config.Sweep.Settings.Budget = 10
	c := New(config, &mockPeer{}, config.Sweep.StartedAt)
	for batch := measurement.BatchID(1); c.CountMissingFrames() > 0; batch++ {
		require.Equal(t, 10, c.GetBudget())
		c.RecordFrame(batch, config.Sweep.StartedAt)
		c.EndFrame(batch, c.GetBudget(), false)
	}
	config.Sweep.ID, config.State = 2, c.state
	for delay, expected := range map[time.Duration][2]int{floodCooldown: {3, 0}, 2 * floodCooldown: {10, truncationFrameCount}} {
		next := New(config, &mockPeer{}, config.Sweep.StartedAt.Add(delay))
		require.Equal(t, expected, [2]int{next.GetBudget(), next.CountMissingFrames()})
	}
}

func TestBreakerToleratesOnlyRareLosses(t *testing.T) {
	var breaker Breaker
	now := time.Unix(0, 0)
	for range 5 {
		now = now.Add(2 * floodCooldown)
		breaker.RecordIncompleteWrites(3, now)
		require.Nil(t, breaker.CheckPeers(1000, 205))
	}
	require.ErrorContains(t, breaker.CheckPeers(1000, 206), "no longer accept probers")
	breaker.RecordIncompleteWrites(1, now.Add(time.Second))
	require.ErrorContains(t, breaker.CheckPeers(1000, 0), "from 4 writes")
}

func TestEndlessForeignTrafficIsRefused(t *testing.T) {
	backoff, now := Backoff{Random: rand.New(rand.NewPCG(1, 1))}, time.Unix(0, 0)
	for range maxBackoffTime / time.Second {
		if !backoff.IsDisconnected(now) {
			require.False(t, backoff.RecordForeignEcho(true, false, now))
		}
		require.Nil(t, backoff.CheckTimeout(now))
		now = now.Add(time.Second)
		require.True(t, backoff.IsActive(now))
	}
	require.Equal(t, RefusalForeignTraffic, backoff.CheckTimeout(now).Code)
}
