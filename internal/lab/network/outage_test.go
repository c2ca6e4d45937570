package network

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/truth"
)

func TestUnreachablePeersKeepTheirOutboundLinks(t *testing.T) {
	for _, model := range []string{"random", "power_law", "regional", "small_world"} {
		network := buildNetwork(t, "network.topology.model="+model, "network.churn={links_per_hour: 0.5, peers_per_hour: 0.5}",
			"network.unreachable_fraction=0.6", "network.unreachable_outbound_links=8")
		for _, until := range []time.Duration{0, time.Hour} {
			network.DrawEvents(until)
			assert.Len(t, listOpenLinks(network), testLinkCount, model)
			for index, neighbors := range listNeighbors(network) {
				if peer := network.Peers[index]; peer.Kind == truth.KindUnreachable && peer.Left == Never {
					require.Len(t, neighbors, 8, model)
					require.Zero(t, measureShare(neighbors, func(other int32) bool { return network.Peers[other].Kind == truth.KindUnreachable }), model)
				}
			}
		}
	}
}

func TestOutagesRestoreTheSameLinks(t *testing.T) {
	network := buildNetwork(t, "network.churn={links_per_hour: 0, outages_per_hour: 1, outage_mean: 3m}")
	delays := map[vertexPair]time.Duration{}
	for _, link := range network.Links {
		delays[vertexPair{link.A, link.B}] = link.Delay
	}
	network.DrawEvents(time.Hour)
	var total time.Duration
	for _, outage := range network.Outages {
		total += outage.End - outage.Start
	}
	assert.InEpsilon(t, 0.95*testPeerCount, len(network.Outages), 0.07, "a peer is online for 95% of the time")
	assert.InEpsilon(t, 180, total.Seconds()/float64(len(network.Outages)), 0.07)
	for _, link := range network.Links {
		require.Equal(t, delays[vertexPair{link.A, link.B}], link.Delay)
	}
	expectedCount := 0
	isOffline := map[int32]bool{}
	for _, outage := range network.Outages {
		isOffline[outage.PeerIndex] = outage.End > time.Hour
	}
	for pair := range delays {
		if !isOffline[pair[0]] && !isOffline[pair[1]] {
			expectedCount++
		}
	}
	assert.Len(t, listOpenLinks(network), expectedCount)
}

func TestOfflinePeersHaveNoLinkUnderChurn(t *testing.T) {
	network := buildNetwork(t, "network.churn={links_per_hour: 1, peers_per_hour: 1, outages_per_hour: 2, outage_mean: 10m}",
		"network.unreachable_fraction=0.5", "network.unreachable_outbound_links=4")
	network.DrawEvents(time.Hour)
	history := network.BuildTruth(time.Unix(1e9, 0), time.Hour)
	for index, link := range history.Links {
		for _, end := range []int32{network.Links[index].A, network.Links[index].B} {
			for _, outage := range history.Peers[end].Outages {
				require.True(t, !link.Down.IsZero() && !link.Down.After(outage.Start) || !outage.End.IsZero() && !link.Up.Before(outage.End))
			}
		}
	}
	for vertex, neighbors := range network.graph.neighbors {
		require.True(t, !network.model.isOutboundOnly[vertex] || len(neighbors) == 4)
	}
	assert.Len(t, network.graph.edges, testLinkCount)
}
