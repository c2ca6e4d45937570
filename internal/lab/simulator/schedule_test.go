package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
)

func TestScheduleStartsTheSweeps(t *testing.T) {
	t.Parallel()
	for interval, expectedRecordCount := range map[time.Duration]int{10 * time.Second: 5, 5 * time.Minute: 3} {
		config, err := scenario.Parse([]byte("{network: {peers: 20, links: 40}, mapper: {probers: 3, sweeps: 3, reused_channels: false}}"), "",
			"mapper.sweep_interval="+interval.String())
		require.NoError(t, err)
		result, err := Run(t.Context(), config, Options{})
		require.NoError(t, err)
		require.Len(t, result.records, expectedRecordCount, "a slow sweep is followed by the record of its missed slots")
		for index, sweep := range result.Sweeps {
			require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
			require.EqualValues(t, index+1, sweep.SnapshotNumber)
			require.Empty(t, sweep.Score.ListBrokenPromises())
			require.NotEmpty(t, sweep.Events)
		}
		last := result.records[expectedRecordCount-1]
		require.WithinRange(t, last.StartedAt, last.ScheduledFor, last.ScheduledFor.Add(min(interval, 15*time.Second)))
	}
}
