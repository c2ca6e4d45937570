package budgettest

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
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
		resetPool(p, shortExpiry)
	}
	c.relay = c.network.peers[peerCount-1]
	c.relayed, c.expiringRelayed = recordVersions(c.relay), recordVersions(c.network.peers[listedPeerCount])
	c.restartRelay()
	return c
}

func resetPool(p *testPeer, expiry time.Duration) {
	rules := scenario.PeerRules{Rules: p.pool.GetRules(), ChannelExpiry: expiry, IgnoreDuration: shortIgnoreDuration, PoolSize: gossip.MaxHeldMessages}
	p.pool = new(peer.NewGenerated(&network.Peer{Rules: rules}))
}

// restartRelay also loses the messages in flight, as new connections would.
func (c *pairCluster) restartRelay() {
	resetPool(c.relay, 0)
	c.relay.offlineUntil = c.scheduler.now + maxLinkDelay
}

// runUntil fails if isDone stays false for 20 minutes.
func (c *pairCluster) runUntil(isDone func() bool) {
	for deadline := c.scheduler.now + 20*time.Minute; !isDone(); c.runFor(time.Second) {
		require.Less(c.t, c.scheduler.now, deadline)
	}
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
	for seed := range *seedCount / 3 {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			c := startPairCluster(t, seed)
			c.runUntil(func() bool { return len(c.results) > 0 })
			for range 2 * faultCount {
				c.runRandomFault(c.restartRelay)
			}
			c.checkPairs()
			c.runUntil(func() bool { return c.checkPairs() > 0 })
			c.assertBudgetHolds()
		})
	}
}
