package grant

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const holderIncarnation, otherIncarnation = 1, 2

// restoreStandingGrant returns the issuer of a new leader, whose predecessor has granted 3 credits of peer 0.
func restoreStandingGrant(t *testing.T, now time.Time) *Issuer {
	i := &Issuer{Ledger: budget.Ledger{Limit: 10}, Fleet: fleet.NewFleet(2, now), Sweep: 1, Changes: state.Changes{}}
	i.RestoreStandingGrant(StandingRecord{
		StandingGrant: control.StandingGrant{ID: 7, IssuedAt: time.Hour, StartBy: time.Hour + 13*time.Second, Peers: []measurement.PeerIndex{0}, Allowance: 3, FrameSize: 1},
		Sweep:         1, Prober: "p", Incarnation: holderIncarnation, RemainingTime: timing.StandingLifetime,
	}, now, now)
	require.Equal(t, 7, i.Ledger.GetAllowance(0, otherIncarnation, now))
	require.Equal(t, 10, i.Ledger.GetAllowance(0, holderIncarnation, now))
	return i
}

func TestStandingGrantOfASilentProberKeepsItsCreditsUntilItsDeadline(t *testing.T) {
	now := time.Unix(1000, 0)
	i := restoreStandingGrant(t, now)
	now = now.Add(timing.StandingDuration)
	i.Update(now)
	require.Equal(t, 7, i.GetCapacity(0))
	require.False(t, i.Ledger.Reserve(0, &budget.Reservation{Holder: otherIncarnation, MessageCount: 8, FrameSize: 8, Allowance: 10, LeaseEnd: now}, now))
	require.True(t, i.ListStandingGrants()[0].MayHaveRenewed)

	now = now.Add(timing.StalledWriteLifetime)
	i.Update(now)
	require.Equal(t, 9, i.Ledger.GetAllowance(0, otherIncarnation, now))

	now = now.Add(5 * time.Second)
	i.Update(now)
	require.Equal(t, 10, i.Ledger.GetAllowance(0, otherIncarnation, now))
}

func TestStandingGrantEndsOnceItsHolderHasReplacedItAndItsFramesHaveArrived(t *testing.T) {
	const reading = 2 * time.Hour
	for name, test := range map[string]struct {
		status                   control.StandingStatus
		hasEnded, mayHaveRenewed bool
	}{
		"held":            {control.StandingStatus{Grant: 7}, false, false},
		"unused":          {control.StandingStatus{Grant: 8}, true, false},
		"used":            {control.StandingStatus{Grant: 8, SettledAt: reading - time.Second}, true, true},
		"frame in flight": {control.StandingStatus{Grant: 8, SettledAt: reading + time.Second}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Unix(1000, 0)
			i := restoreStandingGrant(t, now)
			require.NoError(t, i.Fleet.OpenSession(control.Hello{Name: "p", Incarnation: holderIncarnation}, now))
			test.status.NotBefore = reading + timing.StandingDelay
			i.Fleet.HandleHeartbeat("p", &control.Heartbeat{Time: reading, CommandReceivedAt: reading, Standing: test.status}, now)
			i.Update(now)
			require.Equal(t, test.mayHaveRenewed, i.ListStandingGrants()[0].MayHaveRenewed)
			require.Equal(t, test.hasEnded, i.Ledger.GetAllowance(0, otherIncarnation, now.Add(2*time.Second)) == 10)
		})
	}
}
