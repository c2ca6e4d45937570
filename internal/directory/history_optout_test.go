package directory

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
)

func TestKnownBugOptOutEndsWithRowOfSameID(t *testing.T) {
	var history History
	countPeers := func(rows string) int {
		listing := readListing(t, Reader{Location: writeFile(t, rows), OptOutPath: writeFile(t, "x")})
		history.AddAddresses(slices.Concat(listing.Peers, listing.OptedOut), nil)
		return len(history.RemoveOptedOut(listing).Peers)
	}
	require.Zero(t, countPeers("a,x:1\na,y:1"))
	count := countPeers("a,y:1")
	knownbug.RequireSymptom(t, "budget-18", count == 1, "%d opted-out peers are listed", count)
}
