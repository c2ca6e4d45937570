package analysis

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/serve/finding"
	"gossipmap/snapshot/snapshottest"
)

func TestKnownBugDisconnectionBoundFailsOnConnectedMap(t *testing.T) {
	removePeer := func(peers, links string) *finding.WhatIf {
		analyzer := newTestAnalyzer(t, snapshottest.New(strings.Split(peers, ""), parsePairs(links)...), finding.Options{})
		result, err := analyzer.ComputeWhatIf(t.Context(), finding.Selection{Peers: []string{"c"}})
		require.NoError(t, err)
		return result
	}
	mapped, network := removePeer("abcd", "ab bc cd"), removePeer("abcdxy", "ab bc cd dx dy")
	bound, actual := len(mapped.DisconnectedPeers), len(network.DisconnectedPeers)
	knownbug.RequireSymptom(t, "client-23", mapped.Bounds["disconnection"] == finding.BoundAtMost && bound < actual, "bound %d, actual %d", bound, actual)
}
