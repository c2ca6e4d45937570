package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestUpdatedDigestEqualsThatOfAScan(t *testing.T) {
	db, err := pebble.Open("store", newPebbleOptions(vfs.NewMem()))
	require.NoError(t, err)
	defer db.Close()
	batch, random := db.NewIndexedBatch(), rand.New(rand.NewPCG(1, 2))
	var digest contentDigest
	for range 300 {
		var transaction Transaction
		for range 3 {
			switch key := fmt.Sprint(random.IntN(3), "/", random.IntN(3)); random.IntN(6) {
			case 0:
				transaction.Delete(key)
			case 1:
				transaction.DeletePrefix(key[:2])
			case 2:
				transaction.Require(key, nil)
			default:
				transaction.Put(key, make([]byte, random.IntN(3)))
			}
		}
		if err := (&command{Operations: transaction.operations}).applyTo(batch, &digest); err != nil {
			require.ErrorIs(t, err, ErrConflict)
		}
		scanned, err := hashPrefixes(batch, prefixData)
		require.NoError(t, err)
		require.Equal(t, scanned, digest)
	}
}
