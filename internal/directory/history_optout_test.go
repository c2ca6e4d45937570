package directory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOptOutOutlastsItsRowUntilTheListOmitsIt(t *testing.T) {
	var history History
	countPeers := func(rows, optOut string) int {
		listing := readListing(t, Reader{Location: writeFile(t, rows), OptOutPath: writeFile(t, optOut)})
		history.AddOptOuts(listing)
		require.False(t, history.AddOptOuts(listing))
		return len(history.RemoveOptedOut(listing).Peers)
	}
	require.Zero(t, countPeers("a,x:1\na,y:1", "x"))
	require.Zero(t, countPeers("a,y:1", "x"))
	require.Equal(t, 1, countPeers("a,y:1\nb,y:2", "x"))
	require.Equal(t, 1, countPeers("a,y:1", "z"))
	require.Empty(t, history.OptOutAddresses)
}
