package calibrationtest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
)

func isAlarm(event measurement.Event) bool { return event.Alarm != nil }

func isControlResult(event measurement.Event) bool {
	return event.Result != nil && event.Result.Batch.IsControl
}

// disconnectKeeper returns options that close the links of a hidden peer for 10 minutes, once for each of triggers in turn.
// It keeps its pool, and regains its neighbors with the same delays.
func disconnectKeeper(triggers ...func(measurement.Event) bool) simulator.Options {
	var cluster *simulator.Cluster
	return simulator.Options{
		HandleCluster: func(started *simulator.Cluster) { cluster = started },
		HandleEvent: func(event measurement.Event, _ *simulator.Sweep) {
			if len(triggers) == 0 || !triggers[0](event) {
				return
			}
			triggers = triggers[1:]
			network := cluster.GetNetwork()
			actual := network.BuildTruth()
			keeper := actual.Peers[slices.IndexFunc(actual.Peers, func(peer truth.Peer) bool { return peer.Kind == truth.KindUnreachable })]
			for index, link := range actual.Links {
				if link.Down.IsZero() && (link.A == keeper.ID || link.B == keeper.ID) {
					network.InterruptLink(index, 10*time.Minute)
				}
			}
		},
	}
}

func TestKeeperThatIsDisconnectedDuringTheFillsIsNoLink(t *testing.T) {
	for name, trigger := range map[string]func(measurement.Event) bool{"first round": isAlarm, "after the control channels": isControlResult} {
		t.Run(name, func(t *testing.T) { runRingWithKeeper(t, "0s", disconnectKeeper(trigger)) })
	}
}

// A keeper has no link during the first fills, and then gains both neighbors of another keeper.
func TestKeeperThatGainsNeighborsAfterTheFillsIsNoLink(t *testing.T) {
	t.Parallel()
	require.Zero(t, mapKeepersWithLinkChurn(t, "seed=4063").Score.FalseLinks.Count)
}
