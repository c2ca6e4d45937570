package budgettest

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
)

const (
	peerCount       = 40
	listedPeerCount = 38 // the others relay unseen
	proberCount     = 4
	faultCount      = 25
	maxLinkDelay    = 2 * time.Second
)

var seedCount = flag.Uint64("seeds", 24, "number of random fault schedules")

func TestBudgetHoldsOnRandomFaultSchedules(t *testing.T) {
	for seed := range *seedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runSchedule(t, seed, false, 0, 0)
		})
		t.Run(strconv.FormatUint(seed, 10)+" exclusive", func(t *testing.T) {
			t.Parallel()
			runSchedule(t, seed, true, 0, 0)
		})
		if seed%2 == 0 {
			t.Run(strconv.FormatUint(seed, 10)+" asymmetric", func(t *testing.T) {
				t.Parallel()
				runSchedule(t, seed/2, true, []float64{1, 0.5, 0.25}[seed%3], 0)
			})
		}
		if seed%3 == 0 {
			t.Run(strconv.FormatUint(seed, 10)+" asymmetric to peers", func(t *testing.T) {
				t.Parallel()
				runSchedule(t, seed, true, []float64{0, 1, -1}[seed/3%3], 1)
			})
		}
	}
}

// testCluster is a leader with its probers and their network.
type testCluster struct {
	*testLeader
	network *testNetwork
	probers [proberCount]testProber
	random  *rand.Rand
}

// startTestCluster gives the control paths of adjacent probers opposite asymmetries, the worst case for their clock estimates.
// peerAsymmetry does the same to their paths to the peers.
func startTestCluster(t *testing.T, seed uint64, configure func(*measurement.Settings), engine leader.Engine, asymmetry, peerAsymmetry float64) *testCluster {
	scheduler := &scheduler{}
	random := rand.New(rand.NewPCG(seed, 0))
	rules := gossip.Rules{FloodLimit: []int{3, 4, 5, 7, 10, 10, 13, 30}[seed%8], ReplaceBumpPercent: 1 + random.IntN(50)}
	c := &testCluster{network: newTestNetwork(scheduler, random, rules), random: random, testLeader: startTestLeader(t, scheduler, seed, rules, configure, engine)}
	incarnations := rand.New(rand.NewPCG(seed, 3))
	for index := range c.probers {
		p := &c.probers[index]
		p.scheduler, p.incarnations = scheduler, incarnations
		p.hello = control.Hello{Version: control.ProtocolVersion, Name: strconv.Itoa(index), Region: "europe"}
		p.leaderDialer = leaderDialer{c.testLeader, drawDuration(random, time.Millisecond, 150*time.Millisecond), &p.controlStall, asymmetry * float64(1-index%2*2)}
		p.peerDialer = peerDialer{c.network, drawDuration(random, time.Millisecond, 150*time.Millisecond), &p.peerStall, peerAsymmetry * float64(1-index%2*2)}
		p.restart()
	}
	return c
}

// runRandomFault waits for up to 10 s, and then causes a fault of a prober or of the leader, or calls runOtherFault.
func (c *testCluster) runRandomFault(runOtherFault func()) {
	c.runFor(drawDuration(c.random, 0, 10*time.Second))
	p := &c.probers[c.random.IntN(proberCount)]
	until := c.scheduler.now + drawDuration(c.random, 0, []time.Duration{time.Second, 5 * time.Second, 40 * time.Second}[c.random.IntN(3)])
	switch c.random.IntN(12) {
	case 0, 1, 2:
		p.peerStall.until = until
	case 3, 4:
		p.controlStall.until = until
	case 5, 6, 7: // to everyone else, this is a pause
		p.peerStall.until, p.controlStall.until = until, until
	case 8:
		p.restart()
	case 9, 10:
		c.changeLeader()
	default:
		runOtherFault()
	}
}

func (c *testCluster) assertBudgetHolds() {
	counters := c.network.meter.Counters
	c.t.Logf("limit %d, %d conflict keys, %d messages", c.network.floodLimit, len(c.batchesByKey), counters.MessageCount)
	assert.Zero(c.t, counters.FloodDrops)
	assert.LessOrEqual(c.t, counters.PeakConnectionRate, c.network.floodLimit)
	assert.LessOrEqual(c.t, counters.PeakInjectionRate, c.network.floodLimit)
}

func runSchedule(t *testing.T, seed uint64, exclusiveChannels bool, asymmetry, peerAsymmetry float64) {
	leader := startTestCluster(t, seed, func(settings *measurement.Settings) {
		settings.ExclusiveChannels, settings.ReusedChannels = exclusiveChannels, false
	}, newRandomEngine(seed), asymmetry, peerAsymmetry)
	network, random := leader.network, leader.random

	// Faults then hit both the wait for the first exclusive channel and its batches.
	approachExpiry := func() {
		if exclusiveChannels {
			leader.runFor(drawDuration(random, 0, gossip.ChannelExpiry))
		}
	}
	approachExpiry()
	for range faultCount {
		leader.runRandomFault(func() {
			leader.startSweep()
			approachExpiry()
		})
	}
	leader.runFor(90 * time.Second)
	if exclusiveChannels { // a channel with all listed peers as members must become exclusive
		leader.runFor(gossip.ChannelExpiry)
	}
	leader.takeResults()
	leader.runFor(40 * time.Second)

	results := leader.takeResults()
	require.NotEmpty(t, results, "batches must complete after the faults")
	assert.Empty(t, results[len(results)-1].Batch.Unconfirmed)
	assert.Equal(t, exclusiveChannels, slices.ContainsFunc(results, func(result *measurement.Result) bool { return result.Batch.Members != nil }))
	assert.Equal(t, exclusiveChannels, len(leader.exclusiveSlots) > 0)
	for slot := range leader.exclusiveSlots {
		assert.False(t, network.unlistedRelays[slot], "an unlisted peer relayed the exclusive release %+v", slot)
	}
	leader.assertBudgetHolds()
}
