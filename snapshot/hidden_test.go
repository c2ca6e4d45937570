package snapshot_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/snapshot"
)

func TestHiddenPeersAreOptionalAndValidated(t *testing.T) {
	s := &snapshot.Snapshot{
		FormatVersion: snapshot.FormatVersion, Links: []snapshot.Link{{A: "a", B: "b"}},
		Peers: []snapshot.Peer{{ID: "a", Status: snapshot.StatusMeasured}, {ID: "b", Status: snapshot.StatusMeasured}},
	}
	document, err := snapshot.Encode(s)
	require.NoError(t, err)
	assert.NotContains(t, string(document), "hidden_peers")

	s.HiddenPeers = []snapshot.HiddenPeer{{ID: "h1", Links: []snapshot.HiddenLink{{Peer: "a", Delay: snapshot.Delay{Estimate: 2, Upper: 3}}}}}
	document, err = snapshot.Encode(s)
	require.NoError(t, err)
	decoded, err := snapshot.Decode(document)
	require.NoError(t, err)
	assert.Equal(t, s.HiddenPeers, decoded.HiddenPeers)
	assert.Len(t, decoded.Links, 1)

	s.HiddenPeers[0].Links[0].Peer = "c"
	require.ErrorContains(t, s.Validate(), "hidden_peers[0].links[0]")
	s.HiddenPeers[0].ID = "a"
	require.ErrorContains(t, s.Validate(), `hidden_peers[0]: id "a"`)
}
