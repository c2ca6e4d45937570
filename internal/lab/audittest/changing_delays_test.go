package audittest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/lab/simulator"
)

const changingPathsDocument = `{mapper: {probers: 4}, network: {peers: 400, links: 600, unreachable_fraction: 0.85, churn: {links_per_hour: 100},
	delay: {slow_link_fraction: 0.4, slow_link_max: 6s}}}`

func TestFillsAndDiscoveryCauseNoDropAtHiddenPeersThatGainLinks(t *testing.T) {
	t.Parallel()
	result := simulateSweepStart(t, changingPathsDocument, 0, simulator.Options{TimeLimit: 16 * time.Minute})
	assert.Zero(t, result.Network.FloodDrops)
}

func TestSpacingFollowsARiseOfJitter(t *testing.T) {
	t.Parallel()
	const risenJitter = 200 * time.Millisecond
	options := simulator.Options{TimeLimit: 40 * time.Second, HandleCluster: func(cluster *simulator.Cluster) {
		cluster.ScheduleAfter(20*time.Second, func() { cluster.GetNetwork().SetJitter(risenJitter) })
	}}
	var jitter time.Duration
	for _, event := range simulateSeed(t, `{mapper: {probers: 4, max_link_delay: 1s}, network: {peers: 100, links: 300}}`, 0, options).Sweeps[0].Events {
		if event.Calibration != nil {
			jitter = event.Calibration.Jitter
		}
	}
	assert.Greater(t, jitter, risenJitter/2)
}

func TestRisingJitterCausesNoDrop(t *testing.T) {
	t.Parallel()
	options := simulator.Options{TimeLimit: 100 * time.Second, HandleCluster: func(cluster *simulator.Cluster) {
		cluster.ScheduleAfter(72*time.Second, func() { cluster.GetNetwork().SetJitter(200 * time.Millisecond) })
	}}
	for _, seed := range []uint64{5, 10} {
		result := simulateSeed(t, `{mapper: {probers: 4, max_link_delay: 1s}, network: {peers: 100, links: 2000}}`, seed, options)
		assert.Zero(t, result.Network.FloodDrops, "seed %d", seed)
	}
}
