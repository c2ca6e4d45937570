package snapshot_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/stretchr/testify/require"

	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func TestPartialDecodingEqualsSource(t *testing.T) {
	const syntax = `]},{"a":},"evidence":["window"`
	source := snapshottest.NewRandom(10, 20, 1)
	source.Peers[0].Attributes = map[string]string{"evidence": syntax, "window": syntax}
	source.Links[10].Evidence[0].Prober = syntax
	compact, err := snapshot.Encode(source)
	require.NoError(t, err)
	var members map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(compact, &members))
	reordered, err := json.MarshalIndent(members, "", " ")
	require.NoError(t, err)
	for _, document := range [][]byte{compact, reordered} {
		actual, err := snapshot.DecodeWithoutEvidence(document)
		require.NoError(t, err)
		require.Empty(t, cmp.Diff(source, actual, cmpopts.IgnoreFields(snapshot.Link{}, "Evidence")))
		require.Equal(t, bytes.Equal(document, compact), actual.Links[0].Evidence == nil)
		window, err := snapshot.ReadWindow(bytes.NewReader(document))
		require.NoError(t, err)
		require.Equal(t, source.Window, window)
	}
	_, err = snapshot.DecodeWithoutEvidence(compact[:5000])
	require.ErrorContains(t, err, "truncated after 5000 bytes")
}
