package budgettest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
)

// countTestedPeers omits the aliases. A peer whose expiry test starts again has several calibrations.
func countTestedPeers(sweep *simulator.Sweep) int {
	tested := map[measurement.PeerIndex]bool{}
	for _, event := range sweep.Events {
		if event.Calibration == nil {
			continue
		}
		for _, calibrated := range event.Calibration.Peers {
			if calibrated.AliasOf == nil {
				tested[calibrated.Peer] = true
			}
		}
	}
	return len(tested)
}

func TestClaimsOfSeveralIDsStayWithinALowBudget(t *testing.T) {
	const totalPeerCount, aliasedPeerCount = 24, 8
	for _, budget := range []int{3, 4, 5} {
		for idCount := 2; idCount <= gossip.MaxProberConnections; idCount++ {
			for seed := range *seedCount / 12 {
				t.Run(fmt.Sprintf("budget=%d/ids=%d/%d", budget, idCount, seed), func(t *testing.T) {
					t.Parallel()
					config, err := scenario.Parse(fmt.Appendf(nil, "{seed: %d, mapper: {probers: 3}, network: {peers: %d, links: 60}}", seed, totalPeerCount), "")
					require.NoError(t, err)
					var cluster *simulator.Cluster
					result, err := simulator.Run(t.Context(), config, simulator.Options{
						TimeLimit: time.Minute, MapperFlags: []string{fmt.Sprint("--budget=", budget)},
						HandleCluster: func(started *simulator.Cluster) { cluster = started },
						EditDirectory: func(directory gossip.Directory) gossip.Directory {
							directory.Peers = slices.Clone(directory.Peers)
							for _, entry := range directory.Peers[:aliasedPeerCount] {
								for index := 1; index < idCount; index++ {
									directory.Peers = append(directory.Peers, cluster.GetNetwork().AddAlias(entry, fmt.Sprint(entry.ID, "-", index)))
								}
							}
							return directory
						},
					})
					require.NoError(t, err)
					require.Equal(t, budget, result.Network.PeakInjectionRate)
					require.Equal(t, totalPeerCount, countTestedPeers(result.Sweeps[0]))
				})
			}
		}
	}
}
