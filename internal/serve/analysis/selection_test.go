package analysis

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot/snapshottest"
)

func TestOnlyAttributeFileOverridesRegion(t *testing.T) {
	source := snapshottest.New([]string{"a", "b"}, [2]string{"a", "b"})
	source.Peers[0].Region, source.Peers[1].Region, source.Peers[0].Attributes = "europe", "europe", map[string]string{"region": "bavaria"}
	whatIf, err := newTestAnalyzer(t, source, finding.Options{}).ComputeWhatIf(t.Context(), finding.Selection{Attributes: []string{"region=europe"}})
	require.NoError(t, err)
	assert.Equal(t, 2, whatIf.RemovedPeerCount)

	index, _, err := query.NewIndex(source).WithAttributes(map[string]map[string]string{"b": {"region": "asia"}})
	require.NoError(t, err)
	assert.Equal(t, []string{"europe", "asia"}, []string{index.Snapshot.Peers[0].Region, index.Snapshot.Peers[1].Region})
}

func TestAttributeNameCanContainEqualsSign(t *testing.T) {
	source := snapshottest.New([]string{"a", "b", "c"})
	source.Peers[0].Attributes, source.Peers[1].Attributes = map[string]string{"k=v": "x"}, map[string]string{"key": "v=x"}
	whatIf, err := newTestAnalyzer(t, source, finding.Options{}).ComputeWhatIf(t.Context(), finding.Selection{Attributes: []string{"k=v=x", "key=v=x"}})
	require.NoError(t, err)
	assert.Equal(t, 2, whatIf.RemovedPeerCount)
}
