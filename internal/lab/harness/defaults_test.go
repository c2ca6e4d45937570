package harness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/scenario"
)

// ringWithKeeper has one non-expiring relay with two neighbors, and changes no setting of the coordinators. The faults follow the first fills.
const ringWithKeeper = `
name: ring
network:
  peers: 20
  links: 20
  topology: {model: small_world, rewire_probability: 0}
  churn: {links_per_hour: 0}
  ignore_duration: 2m
  unreachable_fraction: 0.05
  peer_classes: [{share: 1, unreachable_only: true, channel_expiry: 0s}]
mapper: {probers: 3}
faults:
  - {at: 3m, action: kill, target: leader, duration: 5s}
  - {at: 4m, action: kill, target: prober, duration: 5s}
  - {at: 5m, action: clock_step, target: leader, offset: 1h}
  - {at: 6m, action: wipe_disk, target: follower, duration: 1s}`

func TestDefaultSettingsExcludeAHiddenKeeper(t *testing.T) {
	parsed, err := scenario.Parse([]byte(ringWithKeeper), ".")
	require.NoError(t, err)
	report, err := runCluster(t, parsed, cluster.Launch{})
	require.NoError(t, err)
	requirePublished(t, report)
	require.Len(t, report.Sweeps, 1)
	require.Zero(t, report.Sweeps[0].Score.FalseLinks.Count)
}
