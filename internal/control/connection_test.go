package control

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

func TestWatchKeepsRolesAcrossAConnection(t *testing.T) {
	near, far := net.Pipe()
	layer := measurement.Layer{Sources: []measurement.PeerIndex{70}, Sinks: []measurement.PeerIndex{3}, SinkLevels: []uint8{9}}
	batch := &measurement.Batch{Plan: measurement.Plan{Layers: []measurement.Layer{layer}}, PeerCount: 80}
	NewConnection(t.Context(), near).Send(Command{Watches: []*Watch{NewWatch(batch, measurement.Slot{Channel: 2, ReleaseSequence: 7})}})
	var command Command
	require.NoError(t, NewConnection(t.Context(), far).Receive(&command))
	require.Equal(t, measurement.RoleSource, command.Watches[0].GetRole(0, 70))
	require.Equal(t, measurement.RoleSink, command.Watches[0].GetRole(0, 3))
	require.Equal(t, measurement.RoleBlocker, command.Watches[0].GetRole(0, 9000))
	require.EqualValues(t, 9, command.Watches[0].GetLevel(0, 3))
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
