package query

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func TestInferredNeighborsAreApartFromProvedOnes(t *testing.T) {
	s := snapshottest.New([]string{"a", "b", "c"}, [2]string{"a", "b"})
	snapshottest.AddHiddenPeer(s, "hidden-1", "a", "b", "c")
	index := NewIndex(s)
	reachable, err := index.GetNeighborhood("a")
	require.NoError(t, err)
	assert.Len(t, reachable.Neighbors, 1)
	assert.Equal(t, []Neighbor{{ID: "hidden-1", Delay: s.HiddenPeers[0].Links[0].Delay}}, reachable.InferredNeighbors)

	hidden, err := index.GetNeighborhood("hidden-1")
	require.NoError(t, err)
	assert.Equal(t, snapshot.StatusInferred, hidden.Peer.Status)
	assert.Empty(t, hidden.Neighbors)
	require.Len(t, hidden.InferredNeighbors, 3)
	assert.Equal(t, "asia", hidden.InferredNeighbors[1].Region)

	_, err = index.GetPair("a", "hidden-1")
	assert.ErrorContains(t, err, "inferred hidden peer")
	assert.Len(t, index.BuildGraph().A, 1)
}
