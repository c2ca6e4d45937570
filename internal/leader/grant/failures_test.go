package grant

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

func TestWritesThatLackCreditsAreNoFailuresOfTheirPeer(t *testing.T) {
	staging, renewal := control.Write{Layers: 1, FrameSize: 1}, control.Write{FrameSize: 1}
	for name, test := range map[string]struct {
		results            []Result
		stalledCreditCount int
		isFailing          bool
	}{
		"all writes fail":              {[]Result{{Write: staging, Status: Failed}}, 0, true},
		"renewals take the credits":    {[]Result{{Write: staging, Status: Failed}, {Write: renewal, Status: Answered}}, 0, false},
		"a lost frame has the credits": {[]Result{{Write: staging, Status: Failed}}, 3, false},
		"only stagings are lost":       {[]Result{{Write: staging, Status: Stalled}, {Write: renewal, Status: Answered}}, 1, true},
	} {
		start := time.Unix(0, 0)
		issuer := Issuer{Fleet: fleet.NewFleet(1, start), stalledCredits: map[measurement.PeerIndex]int{0: test.stalledCreditCount}}
		require.NoError(t, issuer.Fleet.OpenSession(control.Hello{Name: "p0"}, start))
		granted := &Grant{Record: Record{Prober: "p0"}, handler: func(Result) {}}
		issuer.trackFailures(granted)
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += timing.Lease {
			issuer.Fleet.HandleHeartbeat("p0", &control.Heartbeat{}, start.Add(elapsed))
			for _, result := range test.results {
				result.LatestAt = start.Add(elapsed)
				granted.handler(result)
			}
		}
		require.Equal(t, test.isFailing, len(issuer.persistentFailures) > 0, name)
	}
}
