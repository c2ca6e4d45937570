package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
)

func TestPathEpochChangesWithThePathAndNotWithDrift(t *testing.T) {
	const leg = 50 * time.Millisecond
	for name, c := range map[string]struct {
		// getExtraDelay returns the further delay to the leader, and the part that moves there from the other direction.
		getExtraDelay func(elapsed time.Duration) (added, moved time.Duration)
		isChanged     bool
	}{
		"constant path":  {getExtraDelay: func(time.Duration) (_, _ time.Duration) { return 0, 0 }},
		"growing delay":  {getExtraDelay: func(elapsed time.Duration) (_, _ time.Duration) { return elapsed / 5000, 0 }, isChanged: true},
		"asymmetry step": {getExtraDelay: func(elapsed time.Duration) (_, _ time.Duration) { return 0, min(leg/2, max(0, elapsed-10*time.Minute)) }, isChanged: true},
	} {
		start := time.Unix(1000, 0)
		fleet, firstEpoch := NewFleet(1, start), 0
		require.NoError(t, fleet.OpenSession(control.Hello{Name: "p", Incarnation: 1}, start))
		for sentAt := time.Duration(0); sentAt < 15*time.Minute; sentAt += 100 * time.Millisecond {
			added, moved := c.getExtraDelay(sentAt)
			arrivedAt := sentAt + leg - moved
			reading := arrivedAt + arrivedAt/20_000
			fleet.HandleHeartbeat("p", &control.Heartbeat{Time: reading, CommandSentAt: sentAt, CommandReceivedAt: reading}, start.Add(sentAt+2*leg+added))
			if sentAt == 0 {
				firstEpoch = fleet.PathEpoch
			}
		}
		require.Equal(t, c.isChanged, fleet.PathEpoch != firstEpoch, name)
	}
}
