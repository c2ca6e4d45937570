package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/timing"
)

func TestRestoredClusterSendsNothingDuringTheFloodCooldown(t *testing.T) {
	s := newScript(t)
	s.config.Sweep.StartedAt, s.config.RestoreCount = s.now, 1
	for _, duration := range []time.Duration{10 * time.Second, time.Minute + timing.GrantLifetime - time.Second} {
		s.changeLeader()
		s.queueFrame(s.rules.budget, s.now)
		for end := s.now.Add(duration); s.now.Before(end); s.advanceTime(timing.LeaderTick) {
			require.Zero(t, s.GetBudget(s.now).CreditsInUse)
		}
	}
	s.advanceTime(2 * time.Second)
	s.changeLeader()
	require.True(t, s.calibrator.CanSendMessages(), "a later leader does not repeat the wait")
}
