package budgettest

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
	"gossipmap/internal/timing"
)

const (
	shortExpiry         = 40 * time.Second
	shortIgnoreDuration = 30 * time.Second
	demandedPairCount   = 4
)

// pairEngine probes on the control channel of each pair, and repeats that plan on its filled channel. It never has enough pairs.
type pairEngine struct {
	randomEngine
	supply measurement.PairSupply
	plans  map[measurement.PairID]measurement.Plan
}

func (e *pairEngine) GetReady() sweep.Ready {
	ready := e.randomEngine.GetReady()
	ready.Channels.PairCount = demandedPairCount
	for _, pair := range e.supply.Pairs {
		ready.Channels.Uses = append(ready.Channels.Uses, measurement.PairUse{Pair: pair.ID, IsControl: !pair.HasControlBatch})
	}
	return ready
}

func (e *pairEngine) PlanBatch(constraints measurement.Constraints) (measurement.Plan, bool) {
	use := constraints.PairUse
	if e.supply = constraints.Supply; use != nil && !use.IsControl {
		plan, isKnown := e.plans[use.Pair]
		return plan, isKnown
	}
	plan, _ := e.randomEngine.PlanBatch(constraints)
	if plan.OriginRule = measurement.OriginRule(e.random.IntN(3)); use != nil {
		e.plans[use.Pair] = plan
	}
	return plan, use != nil || e.random.IntN(8) == 0
}

// pairCluster has short rules, and one unlisted peer that expires no channel.
type pairCluster struct {
	*testCluster
	relay *testPeer
	// relayed holds the keys of the versions of batches that relay has relayed, and expiringRelayed those of the other unlisted peer.
	relayed, expiringRelayed map[measurement.Key]bool
}

// recordVersions returns the keys of the versions of batches that p relays from now on.
func recordVersions(p *testPeer) map[measurement.Key]bool {
	keys := map[measurement.Key]bool{}
	p.handleRelay = func(messages []gossip.Message) {
		for _, message := range messages {
			if _, hasOwner := measurement.ParseVersionOwner(&message); hasOwner {
				keys[measurement.Key{Channel: message.Channel, Sequence: message.Sequence}] = true
			}
		}
	}
	return keys
}

func startPairCluster(t *testing.T, seed uint64) *pairCluster {
	engine := &pairEngine{randomEngine: newRandomEngine(seed), plans: map[measurement.PairID]measurement.Plan{}}
	c := &pairCluster{testCluster: startTestCluster(t, seed, func(*measurement.Settings) {}, engine, 0, 0)}
	for _, p := range c.network.peers {
		resetPool(p, shortExpiry, shortIgnoreDuration)
	}
	c.relay = c.network.peers[peerCount-1]
	c.relayed, c.expiringRelayed = recordVersions(c.relay), recordVersions(c.network.peers[listedPeerCount])
	c.restartRelay()
	return c
}

func resetPool(p *testPeer, expiry, ignoreDuration time.Duration) {
	rules := scenario.PeerRules{Rules: p.pool.GetRules(), ChannelExpiry: expiry, IgnoreDuration: ignoreDuration, PoolSize: gossip.MaxHeldMessages}
	p.pool = new(peer.NewGenerated(&network.Peer{Rules: rules}))
}

// restartRelay also loses the messages in flight, as new connections would.
func (c *pairCluster) restartRelay() {
	resetPool(c.relay, 0, 0)
	c.relay.offlineUntil = c.scheduler.now + maxLinkDelay
}

// runUntil fails if isDone stays false for 20 minutes.
func (c *pairCluster) runUntil(isDone func() bool) {
	for deadline := c.scheduler.now + 20*time.Minute; !isDone(); c.runFor(time.Second) {
		require.Less(c.t, c.scheduler.now, deadline)
	}
}

// awaitFilledBatch returns the next batch on a filled channel, and discards the results up to it.
func (c *pairCluster) awaitFilledBatch() (batch *measurement.Batch) {
	c.runUntil(func() bool {
		for _, result := range c.results {
			if use, isPair := result.Batch.GetPairUse(); isPair && !use.IsControl {
				batch = result.Batch
			}
		}
		return c.checkPairs() > 0
	})
	return batch
}

// checkPairs returns the number of results on filled channels since its last call.
func (c *pairCluster) checkPairs() (filledCount int) {
	for _, result := range c.takeResults() {
		use, isPair := result.Batch.GetPairUse()
		if !isPair {
			continue
		}
		pair, releasedAt := result.Batch.Channel.Pair, result.Batch.ReleasedAt
		controlKey, filledKey := measurement.Key{Channel: pair.ControlChannel, Sequence: 3}, measurement.Key{Channel: pair.FilledChannel, Sequence: 2}
		assert.False(c.t, c.relayed[controlKey] && c.relayed[filledKey], "one relay carried both channels of %+v", pair)
		assert.LessOrEqual(c.t, pair.IgnoreDuration, shortIgnoreDuration)
		assert.True(c.t, releasedAt.After(pair.SeededUntil))
		for _, key := range []measurement.Key{{Channel: pair.FilledChannel}, {Channel: pair.ControlChannel}, {Channel: pair.ControlChannel, Sequence: 1}} {
			assert.True(c.t, c.network.injectedAt[key].Before(pair.SeededUntil), "%+v was injected after the seed had spread", key)
		}
		if !use.IsControl {
			filledCount++
			assert.Greater(c.t, releasedAt.Sub(pair.SeededUntil), max(shortExpiry, pair.GetLongestExpiry()))
		}
	}
	for slot := range c.exclusiveSlots {
		assert.False(c.t, c.expiringRelayed[measurement.Key{Channel: slot.Channel, Sequence: slot.ReleaseSequence + 1}], "an unlisted peer relayed the exclusive release %+v", slot)
	}
	return filledCount
}

func TestPairsKeepTheBudgetAndExcludeARelayOnRandomFaultSchedules(t *testing.T) {
	for seed := range *seedCount / 4 {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			c := startPairCluster(t, seed)
			c.runUntil(func() bool { return len(c.results) > 0 })
			for range 2 * faultCount {
				c.runRandomFault(c.restartRelay)
			}
			c.checkPairs()
			c.awaitFilledBatch()
			c.assertBudgetHolds()
		})
	}
}

// limitTenSeed gives a network with a flood limit of 10.
const limitTenSeed = 4

// awaitInjection runs until a prober sends a key for which isAwaited is true.
func (c *pairCluster) awaitInjection(isAwaited func(measurement.Key) bool) {
	isInjected := false
	c.network.handleInjection = func(key measurement.Key) { isInjected = isInjected || isAwaited(key) }
	for deadline := c.scheduler.now + 20*time.Minute; !isInjected; c.runFor(timing.LeaderTick) {
		require.Less(c.t, c.scheduler.now, deadline)
	}
	c.network.handleInjection = nil
}

func TestLeaderChangeDuringAFillOrASeedRepeatsNoInjection(t *testing.T) {
	for _, delay := range []time.Duration{0, 150 * time.Millisecond, time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			c := startPairCluster(t, limitTenSeed)
			c.runUntil(func() bool { return len(c.results) > 0 })
			for _, sequence := range []uint32{0, 2} { // a key of a seed, and one of a body
				var awaited measurement.Key
				c.awaitInjection(func(key measurement.Key) bool {
					head, hasHead := c.network.injectedAt[measurement.Key{Channel: key.Channel, Sequence: 1}]
					_, isExclusive := c.exclusiveSlots[measurement.Slot{Channel: key.Channel, ReleaseSequence: 1}]
					_, isControl := c.network.injectedAt[measurement.Key{Channel: key.Channel + 1}]
					isFilled := hasHead && isControl && !isExclusive && c.batchesByKey[measurement.Slot{Channel: key.Channel}] == 0
					if isFilled && key.Sequence == sequence && c.scheduler.getWallTime().Sub(head) > time.Second {
						awaited = key
					}
					return awaited == key
				})
				c.runFor(delay)
				c.changeLeader()
				leaseEnd := c.scheduler.getWallTime().Add(timing.Lease)
				c.runFor(20 * time.Second)
				require.True(t, c.network.injectedAt[awaited].Before(leaseEnd), "the new leader has injected %+v", awaited)
			}
			c.checkPairs()
			c.awaitFilledBatch()
			c.assertBudgetHolds()
		})
	}
}

func TestIgnoreDurationIsMeasuredOnMixedPeers(t *testing.T) {
	const longDuration = shortIgnoreDuration + 25*time.Second
	for name, c := range map[string]struct {
		longCount       int
		longDuration    time.Duration
		expectedSeedAge time.Duration
		// expectedMissingCount peers ignore the seed.
		expectedMissingCount int
	}{
		"equal":      {expectedSeedAge: shortExpiry + shortIgnoreDuration},
		"two values": {longCount: 12, longDuration: longDuration, expectedSeedAge: shortExpiry + longDuration},
		"far apart":  {longCount: 12, longDuration: 4 * time.Minute, expectedSeedAge: shortExpiry + 4*time.Minute},
		"stragglers": {longCount: 2, longDuration: time.Hour, expectedSeedAge: shortExpiry + shortIgnoreDuration, expectedMissingCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startPairCluster(t, limitTenSeed)
			for _, p := range cluster.network.peers[listedPeerCount-c.longCount : listedPeerCount] {
				resetPool(p, shortExpiry, c.longDuration)
			}
			batch := cluster.awaitFilledBatch()
			pair := batch.Channel.Pair
			seedAge := cluster.network.injectedAt[measurement.Key{Channel: pair.FilledChannel}].Sub(pair.FilledAt)
			require.Greater(t, pair.IgnoreDuration, shortIgnoreDuration-6*time.Second)
			require.Greater(t, seedAge, c.expectedSeedAge)
			require.Less(t, seedAge, c.expectedSeedAge+20*time.Second, "a seed can wait for the path reserve")
			require.Len(t, batch.Members.Excluded, c.expectedMissingCount)
		})
	}
}

func TestShortEchoOfAFillLowersTheBudget(t *testing.T) {
	const hiddenLimit = 8
	c := startPairCluster(t, limitTenSeed)
	c.runUntil(func() bool { return len(c.results) > 0 })
	// The flood test has ended. A hidden peer with a lower limit now gains a fast link to every reachable peer.
	hidden := c.network.peers[listedPeerCount]
	hidden.floodLimit = hiddenLimit
	for _, p := range c.network.peers[:listedPeerCount] {
		c.network.addLink(hidden, p, time.Millisecond)
	}
	c.runUntil(func() bool { return c.budget == hiddenLimit })
}

func TestSilentPeersDoNotShortenTheIgnoreDuration(t *testing.T) {
	c := startPairCluster(t, limitTenSeed)
	for _, p := range c.network.peers[:4] {
		rules := scenario.PeerRules{Rules: p.pool.GetRules(), ChannelExpiry: shortExpiry, PoolSize: gossip.MaxHeldMessages}
		p.pool = new(peer.NewGenerated(&network.Peer{Rules: rules, Kind: truth.KindSilent}))
	}
	require.Greater(t, c.awaitFilledBatch().Channel.Pair.IgnoreDuration, shortIgnoreDuration-6*time.Second)
}

func TestIgnoreTestIsRepeatedAfterAnOutage(t *testing.T) {
	c := startPairCluster(t, limitTenSeed)
	c.runFor(shortExpiry + shortIgnoreDuration/2)
	for _, session := range c.sessions {
		session.Close()
	}
	c.scheduler.advanceTime(2 * time.Minute)
	c.changeLeader()
	pair := c.awaitFilledBatch().Channel.Pair
	require.Greater(t, pair.IgnoreDuration, shortIgnoreDuration-6*time.Second)
	require.Less(t, pair.SeededUntil.Sub(pair.FilledAt), 2*time.Minute)
}

// The relay misses the head of each pair and has its body, like a peer that joins between the two frames.
func TestRelayWithOnlyTheBodyOfAFillAddsNoMessageToItsBatch(t *testing.T) {
	c := startPairCluster(t, limitTenSeed)
	bodyKeys := map[measurement.Key]bool{}
	c.relay.filterFrame = func(frame []gossip.Message) []gossip.Message {
		return slices.DeleteFunc(slices.Clone(frame), func(message gossip.Message) bool {
			return len(frame) > c.network.floodLimit*2/3 && message.Tag == gossip.Tag{} && message.Sequence < 2
		})
	}
	c.relay.handleRelay = func(messages []gossip.Message) {
		for _, message := range messages {
			bodyKeys[measurement.Key{Channel: message.Channel, Sequence: message.Sequence}] = message.Tag == gossip.Tag{}
		}
	}
	batch := c.awaitFilledBatch()
	pair := batch.Channel.Pair
	lastKey := pair.Frames[1][slices.IndexFunc(pair.Frames[1], func(key measurement.Key) bool { return key.Channel == pair.ControlChannel })+1]
	require.True(t, bodyKeys[lastKey], "the relay must have released the body")
	for index, member := range c.network.peers[:listedPeerCount] {
		own := batch.Channel.Slot.NewRankedVersion(int(lastKey.Sequence)-2, measurement.PeerIndex(index), measurement.BlockerRank)
		require.True(t, member.pool.Has(c.scheduler.now, &own), "peer %d has taken the last blocker from the relay", index)
	}
	c.assertBudgetHolds()
}
