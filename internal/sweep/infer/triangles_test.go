package infer_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTriangleSuggestsAKeeperFromItsSecondFailureUntilItsLast(t *testing.T) {
	f := newFixture(t, 4)
	for peer := range peerIndex(3) {
		f.passProbe(peer, (peer+1)%3, makeExclusive())
	}
	f.passProbe(0, 3, makeExclusive())
	f.showAbsent(0, 3)
	require.Empty(t, f.ListFailedTriangles())
	for peer := range peerIndex(3) {
		f.showAbsent(peer, (peer+1)%3)
		triangles := f.ListFailedTriangles()
		require.Len(t, triangles, 1+int(peer))
		require.Equal(t, peer == 1, triangles[0].SuggestsKeeper())
	}
}
