package execute

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
)

func TestLaggingClusterTimeDoesNotShortenTheIdleTimeOfCanaries(t *testing.T) {
	const renewalTime, outage = 12 * time.Second, 30 * time.Second
	s, _ := startCanaryScript(t)
	s.advanceTime(renewalTime)
	s.now, s.config.Anchor.Cluster = s.now.Add(outage), s.config.Anchor.Cluster.Add(-outage)
	s.changeLeader()
	s.GetCanaryTest().SetInstant(s.anchor.Convert(s.now))
	batches := s.runBatches(time.Minute)
	index := slices.IndexFunc(batches, func(b *batch) bool { return b.channel != nil })
	require.GreaterOrEqual(t, index, 0)
	require.Greater(t, batches[index].channel.LongestIdleTime, gossip.ChannelExpiry*72/100+renewalTime+outage)
}

func TestCanariesAreDiscardedIfNoProberOutlivesTheLeader(t *testing.T) {
	for restartedCount := range 3 {
		s, _ := startCanaryScript(t)
		s.advanceTime(time.Second)
		s.changeLeader()
		for _, prober := range s.fleet.Probers[:restartedCount] {
			prober.Incarnation += 100
		}
		s.advanceTime(time.Second)
		report, _ := s.GetCanaryTest().TakeReport(s.now)
		require.Equal(t, restartedCount == len(s.fleet.Probers), report.IsRestarted, "%d probers have restarted", restartedCount)
	}
}
