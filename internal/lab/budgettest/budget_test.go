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

// runSchedule gives the control paths of adjacent probers opposite asymmetries, the worst case for their clock estimates.
// peerAsymmetry does the same to their paths to the peers.
func runSchedule(t *testing.T, seed uint64, exclusiveChannels bool, asymmetry, peerAsymmetry float64) {
	scheduler := &scheduler{}
	random := rand.New(rand.NewPCG(seed, 0))
	limit := []int{3, 4, 5, 7, 10, 10, 13, 30}[seed%8]
	rules := gossip.Rules{FloodLimit: limit, ReplaceBumpPercent: 1 + random.IntN(50)}
	network := newTestNetwork(scheduler, random, rules)
	leader := startTestLeader(t, scheduler, seed, rules, exclusiveChannels)
	incarnations := rand.New(rand.NewPCG(seed, 3))
	var probers [proberCount]testProber
	for index := range probers {
		p := &probers[index]
		p.scheduler, p.incarnations = scheduler, incarnations
		p.hello = control.Hello{Version: control.ProtocolVersion, Name: strconv.Itoa(index), Region: "europe"}
		p.leaderDialer = leaderDialer{leader, drawDuration(random, time.Millisecond, 150*time.Millisecond), &p.controlStall, asymmetry * float64(1-index%2*2)}
		p.peerDialer = peerDialer{network, drawDuration(random, time.Millisecond, 150*time.Millisecond), &p.peerStall, peerAsymmetry * float64(1-index%2*2)}
		p.restart()
	}

	// Faults then hit both the wait for the first exclusive channel and its batches.
	approachExpiry := func() {
		if exclusiveChannels {
			leader.runFor(drawDuration(random, 0, gossip.ChannelExpiry))
		}
	}
	approachExpiry()
	for range faultCount {
		leader.runFor(drawDuration(random, 0, 10*time.Second))
		p := &probers[random.IntN(proberCount)]
		duration := drawDuration(random, 0, []time.Duration{time.Second, 5 * time.Second, 40 * time.Second}[random.IntN(3)])
		switch random.IntN(12) {
		case 0, 1, 2:
			p.peerStall.until = scheduler.now + duration
		case 3, 4:
			p.controlStall.until = scheduler.now + duration
		case 5, 6, 7: // to everyone else, this is a pause
			p.peerStall.until = scheduler.now + duration
			p.controlStall.until = scheduler.now + duration
		case 8:
			p.restart()
		case 9, 10:
			leader.changeLeader()
		default:
			leader.startSweep()
			approachExpiry()
		}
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
	counters := network.meter.Counters
	t.Logf("limit %d, %d conflict keys, %d messages", limit, len(leader.batchesByKey), counters.MessageCount)
	assert.Equal(t, exclusiveChannels, len(leader.exclusiveSlots) > 0)
	for slot := range leader.exclusiveSlots {
		assert.False(t, network.unlistedRelays[slot], "an unlisted peer relayed the exclusive release %+v", slot)
	}
	assert.Zero(t, counters.FloodDrops)
	assert.LessOrEqual(t, counters.PeakConnectionRate, limit)
	assert.LessOrEqual(t, counters.PeakInjectionRate, limit)
}
