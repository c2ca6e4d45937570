package analysis

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/finding"
	"gossipmap/snapshot/snapshottest"
)

func TestRandomRobustnessIsNoLowerBound(t *testing.T) {
	mapped := mustAnalyze(t, snapshottest.New(strings.Split("abcd", ""), parsePairs("ab ac ad bc bd cd")...), finding.Options{})
	withHiddenLeaves := mustAnalyze(t, snapshottest.New(strings.Split("abcdefghijkl", ""), parsePairs("ab ac ad bc bd cd ae af bg bh ci cj dk dl")...), finding.Options{})
	require.Less(t, withHiddenLeaves.Map.Removal.Random.Robustness, mapped.Map.Removal.Random.Robustness)
	assert.Equal(t, finding.BoundMapOnly, mapped.Bounds["robustness_random"])
}

func TestDisconnectionIsNoBoundOnMapWithSeveralComponents(t *testing.T) {
	removePeer := func(peers, links string) *finding.WhatIf {
		analyzer := newTestAnalyzer(t, snapshottest.New(strings.Split(peers, ""), parsePairs(links)...), finding.Options{})
		result, err := analyzer.ComputeWhatIf(t.Context(), finding.Selection{Peers: []string{"d"}})
		require.NoError(t, err)
		return result
	}
	mapped, withHiddenPeer := removePeer("abcde", "ab bc de"), removePeer("abcdeh", "ab bc de ch hd")
	require.Less(t, len(mapped.DisconnectedPeers), len(withHiddenPeer.DisconnectedPeers))
	assert.Equal(t, finding.BoundMapOnly, mapped.Bounds["disconnection"])
}
