package grant

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
)

func TestOpenWritesBehaveLikeAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var writes openWrites
	expected := map[measurement.PeerIndex]*openWrite{}
	for range 2000 {
		peer := measurement.PeerIndex(random.IntN(100))
		if expected[peer] == nil && random.IntN(2) == 0 {
			if prepared := writes.prepareWrite(budget.Reservation{Holder: uint64(peer)}); random.IntN(4) > 0 {
				writes.addPrepared(peer)
				expected[peer] = prepared
			}
			continue
		}
		ended, index := writes.endWrite(peer)
		require.Same(t, expected[peer], ended)
		if delete(expected, peer); ended != nil {
			require.EqualValues(t, peer, writes.getWrite(index).Holder)
		}
		require.Len(t, expected, writes.count)
	}
}
