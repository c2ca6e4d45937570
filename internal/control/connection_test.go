package control

import (
	"net"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

func TestCommandAboveTheSizeLimitArrivesInParts(t *testing.T) {
	near, far := net.Pipe()
	watch := &Watch{Ranks: slices.Repeat([]uint32{measurement.MarkerRank}, maxMessageSize/8)}
	version := measurement.Slot{Channel: 2}.NewRankedVersion(1, 70, measurement.MarkerRank)
	sent := &Command{Term: 7, Watches: []*Watch{watch, watch}, Grants: []*Grant{{Payloads: []*Payload{{Messages: []gossip.Message{version}}}}}, Checks: []Check{{Batch: 1}}}
	NewConnection(t.Context(), near).Send(sent)
	joined, receiver := &Command{}, NewConnection(t.Context(), far)
	for len(joined.Checks) == 0 {
		var part Command
		require.NoError(t, receiver.Receive(&part))
		joined = &Command{Term: part.Term, Watches: append(joined.Watches, part.Watches...), Grants: append(joined.Grants, part.Grants...), Checks: part.Checks}
	}
	require.True(t, reflect.DeepEqual(sent, joined))
}

func TestReceiveRefusesAnOversizedMessage(t *testing.T) {
	near, far := net.Pipe()
	go func() { _, _ = near.Write([]byte("GET / HTTP/1.1\r\n")) }()
	require.ErrorContains(t, NewConnection(t.Context(), far).Receive(&Hello{}), "exceeds the limit")
}

func TestValidateNamesTheInvalidField(t *testing.T) {
	require.NoError(t, Hello{Version: ProtocolVersion, Name: "p-1", Region: "north-america"}.Validate())
	require.ErrorContains(t, Hello{Version: 9}.Validate(), "version is 9")
	require.ErrorContains(t, Hello{Version: ProtocolVersion, Name: "../p"}.Validate(), `name "../p"`)
}
