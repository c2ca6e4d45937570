package timeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
)

func getTime(seconds float64) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(seconds * float64(time.Second)))
}

// newInput returns a sweep of 100 s. Two batches start at 10 and 12 s, and prober pN finishes each after 3 + N/50 s.
func newInput() Input {
	input := Input{
		Network: &scenario.NewDefault().Network, Settings: measurement.Settings{ExclusiveChannels: true, ReusedChannels: true},
		Start: getTime(0), End: getTime(100), Regions: map[string]string{},
	}
	input.Changes = []measurement.StageChange{{Stage: measurement.StageDiscover, At: getTime(1)}, {Stage: measurement.StageWait, At: getTime(20)}}
	for index := range 20 {
		start := float64(10 + 2*(index/10))
		input.Tasks = append(input.Tasks, Task{
			Prober: fmt.Sprint("p", index%10), Batch: measurement.BatchID(index / 10), Start: getTime(start), End: getTime(start + 3 + float64(index%10)/50), HitCount: 10,
		})
	}
	return input
}

func TestStagesSplitBatchesAndUsage(t *testing.T) {
	input := newInput()
	input.Processes = []Process{
		{"c0", "coordinator", []Sample{{getTime(10), getTime(30), Usage{UserTime: 16, KernelTime: 4, DiskBytes: 1000}}}},
		{"c1", "coordinator", []Sample{{getTime(0), getTime(10), Usage{DiskTime: 2}}}},
	}
	input.Traffic = []Sample{{getTime(15), getTime(35), Usage{MessageCount: 60_000, RaftBytes: 400}}}
	timeline := Build(input)
	require.Len(t, timeline.Stages, 2)
	probe, wait := timeline.Stages[0], timeline.Stages[1]
	b, u := probe.Batches, probe.Usage[0]
	assert.InDeltaSlice(t, []float64{0, 20, 20, 100, 5.18 / 20, 0},
		[]float64{probe.StartSeconds, probe.EndSeconds, wait.StartSeconds, wait.EndSeconds, probe.BatchShare, wait.BatchShare}, 1e-6)
	assert.InDeltaSlice(t, []float64{15.08, 15.16, 15.18, 3.18, 0.02},
		[]float64{b.HalfFinishedSeconds, b.MostFinishedSeconds, b.LastFinishedSeconds, b.MedianDurationSeconds, b.MeanTailSeconds}, 1e-6)
	assert.InDeltaSlice(t, []float64{0.2, 0.05, 0.05, 0.7, 0.5, 500},
		[]float64{u.UserShare, u.KernelShare, u.DiskShare, u.IdleShare, u.BusiestShare, float64(u.DiskBytes)}, 1e-6)
	assert.Equal(t, &Traffic{MessagesPerPeer: 3, RaftBytes: 300}, wait.Traffic)
	assert.Nil(t, wait.Batches)
	assert.Contains(t, timeline.String(), "0.13 times the limit of 750 s = 60 s longest expiry + 600 s ignore duration")
	assert.Contains(t, timeline.String(), "p9 (last in 2)")
}

func TestPublicationStartsWhenItIsFirstSeen(t *testing.T) {
	saved := newInput().Changes
	progress := &measurement.Progress{Stage: measurement.StagePublish, Stages: saved}
	stages := UpdateStages(UpdateStages(nil, progress, getTime(90)), progress, getTime(95))
	assert.Equal(t, append(saved, measurement.StageChange{Stage: measurement.StagePublish, At: getTime(90)}), stages)
}

func TestCauseOfTheLastProberIsMeasured(t *testing.T) {
	for expected, modify := range map[string]func(*Input){
		"no measured": func(i *Input) { i.Faults = []Fault{{scenario.ActionPause, []string{"p9"}, getTime(1), getTime(2)}} },
		"a fault":     func(i *Input) { i.Faults = []Fault{{scenario.ActionPause, []string{"p9"}, getTime(1), getTime(13)}} },
		"distance":    func(i *Input) { i.Regions["p9"] = "oceania" },
		"waiting for": func(i *Input) { i.Tasks[19].PeerRoundTrip = 90 * time.Millisecond },
		"lag, +90 ms": func(i *Input) { i.Tasks[19].Lag = 90 * time.Millisecond },
		"more work":   func(i *Input) { i.Tasks[19].HitCount = 20 },
	} {
		input := newInput()
		modify(&input)
		assert.Contains(t, Build(input).Total.Batches.LastCause, expected)
	}
}

func TestLimitCountsOnlyTheWaitsOfTheSettingsAndOfReachablePeers(t *testing.T) {
	config, err := scenario.Parse([]byte(
		"network: {ignore_duration: 20s, peer_classes: [{share: 0.1, channel_expiry: 90s}, {share: 1, unreachable_only: true, ignore_duration: 1h}]}"), "")
	require.NoError(t, err)
	for expected, settings := range map[float64]measurement.Settings{
		30: {}, 90: {ExclusiveChannels: true}, 200: {ExclusiveChannels: true, ReusedChannels: true},
	} {
		assert.InDelta(t, expected, computeLimit(&config.Network, settings).Seconds, 0)
	}
}
