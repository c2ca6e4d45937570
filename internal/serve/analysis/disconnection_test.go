package analysis

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/finding"
	"gossipmap/snapshot/snapshottest"
)

func TestDisconnectionIsNoBoundOnConnectedMap(t *testing.T) {
	removePeer := func(peers, links string) *finding.WhatIf {
		analyzer := newTestAnalyzer(t, snapshottest.New(strings.Split(peers, ""), parsePairs(links)...), finding.Options{})
		result, err := analyzer.ComputeWhatIf(t.Context(), finding.Selection{Peers: []string{"c"}})
		require.NoError(t, err)
		return result
	}
	mapped, network := removePeer("abcd", "ab bc cd"), removePeer("abcdxy", "ab bc cd dx dy")
	require.Less(t, len(mapped.DisconnectedPeers), len(network.DisconnectedPeers))
	require.Equal(t, finding.BoundMapOnly, mapped.Bounds["disconnection"])
	require.Equal(t, finding.BoundAtLeast, mapped.Bounds["largest_component_size"])
	require.LessOrEqual(t, mapped.After.Components.LargestSize, network.After.Components.LargestSize)
}
