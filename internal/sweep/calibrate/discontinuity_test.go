package calibrate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

func TestForwardClockStepShortensNoCooldown(t *testing.T) {
	savedAt := time.Unix(1000, 0)
	now := savedAt.Add(time.Hour + time.Second)
	c := New(Config{
		Sweep: measurement.Sweep{ID: 2, StartedAt: now}, Roster: &measurement.Roster{}, Discontinuity: &ClockDiscontinuity{MaxShift: time.Hour},
		State: State{Sweep: 1, FloodIntentAt: savedAt, DropAt: savedAt, LowestLimit: 6, Truncation: TruncationState{
			Frames: [truncationFrameCount]measurement.BatchID{1, 2}, CooldownUntil: savedAt.Add(grantCooldown),
		}},
	}, &mockPeer{}, now)
	require.Equal(t, floodCooldown-time.Second, c.state.CooldownUntil.Sub(now))
	require.Equal(t, 6, c.state.LowestLimit)
	require.True(t, c.HasInheritedFrames())
}

// The presence test omits the periods up to State.PresencePeriod.
func TestBackwardClockStepDoesNotDisableThePresenceTest(t *testing.T) {
	now := time.Unix(10_000, 0)
	c := New(Config{
		Sweep: measurement.Sweep{ID: 2, StartedAt: now}, Roster: &measurement.Roster{}, Discontinuity: &ClockDiscontinuity{MaxShift: -time.Hour},
		State: State{Sweep: 1, PresencePeriod: measurement.GetPresencePeriod(now.Add(time.Hour - time.Minute))},
	}, &mockPeer{}, now)
	require.Equal(t, measurement.GetPresencePeriod(now.Add(-time.Minute)), c.state.PresencePeriod)
}
