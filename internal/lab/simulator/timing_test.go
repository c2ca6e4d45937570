package simulator

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

func TestDeferredMarkersTimeLinksOnOverloadedMachines(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		packetRate int
		override   string
	}{
		"no queues":    {0, "seed=1"},
		"queues":       {6000, "seed=1"},
		"hidden peers": {6000, "network.unreachable_fraction=0.15"},
		"peer churn":   {6000, "network.churn.peers_per_hour=1"},
		"faults":       {6000, "faults=[{at: 52s, action: kill, target: prober}, {at: 57s, action: kill, target: leader, duration: 3s}]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hasTimingBatch, options := false, Options{Machines: virtual.Machines{Count: 2, PacketRate: testCase.packetRate}}
			options.HandleEvent = func(event measurement.Event, _ *Sweep) {
				hasTimingBatch = hasTimingBatch || event.Result != nil && event.Result.Batch.IsTiming()
			}
			sweep := runScenario(t, options, "network.peers=400", "network.links=2000", testCase.override).Sweeps[0]
			requirePassingMap(t, sweep)
			assert.Equal(t, snapshot.GradeGood, sweep.Snapshot.Quality.Grade, sweep.Snapshot.Quality.Reasons)
			assert.Equal(t, testCase.packetRate > 0, hasTimingBatch)
		})
	}
}

func TestOverloadedMarkerWindowsCostNeitherLinksNorCoverage(t *testing.T) {
	t.Parallel()
	options := Options{Machines: virtual.Machines{Count: 2, PacketRate: 1700}}
	sweep := runScenario(t, options, "network.peers=400", "network.links=2000").Sweeps[0]
	assert.Equal(t, snapshot.GradeDegraded, sweep.Snapshot.Quality.Grade)
	for _, failure := range sweep.Score.ListFailures() {
		assert.Contains(t, failure, "median delay")
	}
}
