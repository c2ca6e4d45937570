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
	require.Empty(t, f.ListChangedTriangles())
	for peer := range peerIndex(3) {
		f.showAbsent(peer, (peer+1)%3)
		triangles := f.ListChangedTriangles()
		require.Len(t, triangles, 1+int(peer))
		require.Equal(t, peer == 1, triangles[0].SuggestsKeeper())
	}
}

func TestPairThatKeepsChangingExplainsNoLeak(t *testing.T) {
	f := newFixture(t, 2)
	for range 2 {
		f.passProbe(0, 1, makeExclusive())
		f.showAbsent(0, 1)
	}
	leakedAt := f.GetTime()
	_, isConfirmed := f.FindAbsenceSince(0, 1, leakedAt)
	require.False(t, isConfirmed)
	f.passProbe(0, 1, makeExclusive())
	_, isConfirmed = f.FindAbsenceSince(0, 1, leakedAt)
	require.True(t, isConfirmed)
}
