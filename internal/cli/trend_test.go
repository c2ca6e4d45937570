package cli

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

func TestSelectFilesOrdersSnapshots(t *testing.T) {
	for name, test := range map[string]struct{ numbers, hours []int }{
		"misdated snapshot":       {[]int{1, 2, 3, 4}, []int{1, 2, 1003, 4}},
		"numbers of two clusters": {[]int{1, 2, 1, 2}, []int{1, 2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			var expected []string
			for index, number := range test.numbers {
				path := filepath.Join(t.TempDir(), "snapshot.json")
				instant := time.Date(2027, 1, 1, test.hours[index], 0, 0, 0, time.UTC)
				document, err := snapshot.Encode(&snapshot.Snapshot{Number: uint64(number), Window: snapshot.Window{Instant: snapshot.NewTime(instant)}})
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, document, 0o600))
				expected = append(expected, path)
			}
			arguments := slices.Clone(expected)
			slices.Reverse(arguments)
			actual, err := selectFiles(arguments, query.Period{})
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}
