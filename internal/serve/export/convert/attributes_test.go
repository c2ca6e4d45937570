package convert

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/export"
	"gossipmap/snapshot/snapshottest"
)

func TestControlCharacterInAttributeBlocksNoTextExport(t *testing.T) {
	source := snapshottest.New([]string{"a", "b"}, [2]string{"a", "b"})
	source.Peers[0].Attributes = map[string]string{"alias": "hub\x00"}
	for _, options := range []export.Options{{Format: export.FormatGraphML}, {Format: export.FormatCSV, Table: export.TablePeers}} {
		require.Contains(t, string(exportBytes(t, source, options)), "hub\uFFFD")
	}
}
