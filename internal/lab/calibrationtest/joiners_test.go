package calibrationtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
)

// requireLinksOfExpiringPeers requires a right map with each stable link between two reachable peers that expire channels.
func requireLinksOfExpiringPeers(t *testing.T, result *simulator.Result) {
	t.Helper()
	sweep := result.Sweeps[0]
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
	require.Empty(t, sweep.Score.ListBrokenPromises())
	isMappable, isPublished := map[string]bool{}, map[[2]string]bool{}
	for _, peer := range result.Truth.Peers {
		isMappable[peer.ID] = peer.Kind == truth.KindNormal && peer.Rules.ChannelExpirySeconds > 0
	}
	for _, link := range sweep.Snapshot.Links {
		isPublished[[2]string{link.A, link.B}], isPublished[[2]string{link.B, link.A}] = true, true
	}
	for _, link := range result.Truth.Links {
		if window := sweep.Snapshot.Window; isMappable[link.A] && isMappable[link.B] && link.IsAliveThroughout(window.Start.Time(), window.End.Time()) {
			require.True(t, isPublished[[2]string{link.A, link.B}], "link %s-%s; %v", link.A, link.B, sweep.Snapshot.Quality.Reasons)
		}
	}
}

func TestReachableKeeperThatJoinsAfterTheFillsCostsOnlyItsPairs(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			requireLinksOfExpiringPeers(t, runSmallNetwork(t, simulator.Options{MapperFlags: []string{"--reused-channels"}}, fmt.Sprint("seed=", seed),
				"network.unreachable_fraction=0", "network.churn.peers_per_hour=0.5", "network.peer_classes=[{share: 0.3, channel_expiry: 0s}]"))
		})
	}
}

// runWithChangedID replaces the id of one peer by its alias at changeTime.
func runWithChangedID(t *testing.T, seed uint64, changeTime time.Duration) *simulator.Sweep {
	t.Helper()
	config := parseScenario(t, fmt.Sprint("seed=", seed), "network.peers=60", "network.links=200", "network.directory.alias_fraction=0.1")
	network, err := virtual.New(config)
	require.NoError(t, err)
	var firstIDs, unlistedIDs []string
	for _, peer := range network.BuildTruth().Peers {
		if len(peer.Aliases) > 0 {
			firstIDs, unlistedIDs = append(firstIDs, peer.ID), append(unlistedIDs, peer.Aliases...)
		}
	}
	return runSweeps(t, config, simulator.Options{
		HandleCluster: func(cluster *simulator.Cluster) {
			cluster.ScheduleAfter(changeTime, func() {
				unlistedIDs[0] = firstIDs[0]
				cluster.BlockPeerID(firstIDs[0])
			})
		},
		EditDirectory: func(directory gossip.Directory) gossip.Directory {
			directory.Peers = slices.DeleteFunc(slices.Clone(directory.Peers), func(entry gossip.DirectoryEntry) bool { return slices.Contains(unlistedIDs, entry.ID) })
			return directory
		},
	}).Sweeps[0]
}

func TestPeerThatChangesItsIDRaisesNoAlarmAndIsMappedOnce(t *testing.T) {
	for _, changeTime := range []time.Duration{33 * time.Second, 50 * time.Second, 70 * time.Second} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(changeTime, "/", seed), func(t *testing.T) {
				t.Parallel()
				sweep := runWithChangedID(t, seed, changeTime)
				require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
				require.Zero(t, getAlarmTime(sweep))
				require.Empty(t, sweep.Score.ListBrokenPromises())
				require.NotContains(t, fmt.Sprint(sweep.Snapshot.Quality.Reasons), "verification rejected")
			})
		}
	}
}

func TestPeerThatRemainsUnderItsAliasKeepsItsLinks(t *testing.T) {
	for _, staysListed := range []bool{false, true} {
		t.Run(fmt.Sprint("listed=", staysListed), func(t *testing.T) {
			var cluster *simulator.Cluster
			var roster measurement.Roster
			var lostID string
			options := simulator.Options{
				HandleCluster: func(started *simulator.Cluster) { cluster = started },
				HandleEvent: func(event measurement.Event, _ *simulator.Sweep) {
					if event.Roster != nil {
						roster.Apply(*event.Roster)
					}
					for index := 0; event.Calibration != nil && lostID == "" && index < len(event.Calibration.Peers); index++ {
						if peer := event.Calibration.Peers[index].AliasOf; peer != nil {
							lostID = roster.Peers[*peer].ID
							cluster.BlockPeerID(lostID)
						}
					}
				},
				EditDirectory: func(directory gossip.Directory) gossip.Directory {
					directory.Peers = slices.DeleteFunc(slices.Clone(directory.Peers), func(entry gossip.DirectoryEntry) bool { return entry.ID == lostID && !staysListed })
					return directory
				},
			}
			sweep := runSmallNetwork(t, options, "network.directory.alias_fraction=0.1").Sweeps[0]
			require.NotEmpty(t, lostID)
			requireMapConditions(t, sweep)
			require.Equal(t, sweep.Score.Recall.Stable.Total, sweep.Score.Recall.Stable.Count)
		})
	}
}
