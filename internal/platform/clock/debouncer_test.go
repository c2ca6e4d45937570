package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBothVotesFollowACorrectedClock(t *testing.T) {
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	debouncer := NewDebouncer(Anchor{Local: start, Cluster: start.Add(time.Hour)})
	now := start.Add(time.Minute)
	require.Equal(t, [2]time.Time{now.Add(time.Hour), now}, debouncer.ReadVotes(now))
	now = now.Add(debounceTime)
	require.Equal(t, [2]time.Time{now, now}, debouncer.ReadVotes(now))
}

func TestBriefStepsAreIgnored(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	debouncer := NewDebouncer(Anchor{Local: now, Cluster: now})
	for _, offset := range []time.Duration{time.Hour, time.Hour, 0, time.Hour, -time.Hour, -time.Hour, 0} {
		now = now.Add(debounceTime - time.Second)
		require.Equal(t, now, debouncer.filterReading(now, now.Add(offset)))
	}
}
