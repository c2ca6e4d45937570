package coordinator

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func TestGaugesDescribeMapOfEarlierProcess(t *testing.T) {
	member, term := replicatest.NewCluster(t, 1).Start().AwaitLeader()
	writer, content := archive.New(member.GetNode()).NewWriter(term), snapshottest.NewRandom(5, 7, 1)
	content.Quality.Grade = snapshot.GradeDegraded
	record, err := writer.CreateSweep(t.Context(), measurement.Sweep{})
	require.NoError(t, err)
	_, err = writer.Publish(t.Context(), record, content)
	require.NoError(t, err)

	values := gatherGauges(t, startCoordinator(t, newConfig(t), member).Coordinator)
	require.Subset(t, values, map[string]float64{
		"gossipmap_map_links": 7, "gossipmap_map_grade": 1, // "degraded" is the first label value
		"gossipmap_last_success_timestamp_seconds": float64(content.Window.End.Time().Unix()),
	})
	require.InDelta(t, time.Since(content.Window.Instant.Time()).Seconds(), values["gossipmap_map_age_seconds"], 60)
}

func TestGaugesDescribeTheDisk(t *testing.T) {
	t.Parallel()
	member, _ := replicatest.NewDiskCluster(t, 1).Start().AwaitLeader()
	c := startCoordinator(t, newConfig(t), member)
	replicatest.WaitUntil(t, "the disk has a forecast", func() bool { return c.archive.GetDiskForecast() != nil })
	values := gatherGauges(t, c.Coordinator)
	require.Positive(t, values["gossipmap_disk_free_bytes"])
	require.True(t, math.IsInf(values["gossipmap_disk_days_until_full"], 1))
}
