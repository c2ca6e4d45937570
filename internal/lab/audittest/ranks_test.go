package audittest

import (
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
)

// A sender without the ranks of a peer fails every write to it, and the release never ends.
func TestSenderOutsideItsShardGetsThePeersRanks(t *testing.T) {
	now := time.Unix(1000, 0)
	probers := fleet.NewFleet(1, now)
	probers.Drained["p0"] = true // its shard is empty
	require.NoError(t, probers.OpenSession(control.Hello{Version: control.ProtocolVersion, Name: "p0", Incarnation: 1}, now))
	placement := probers.NewPlacement(1, []measurement.RosterChange{{Joined: []gossip.DirectoryEntry{{ID: "a"}}}}, now)
	probers.HandleHeartbeat("p0", &control.Heartbeat{Sweep: 1, Usable: bitset.New(1).Set(0)}, now)
	probers.Probers[0].MarkActive()
	placement.Update(now)
	require.Equal(t, probers.Probers, placement.ListSenders(0))
	require.Equal(t, []measurement.PeerIndex{0}, probers.Probers[0].AddedPeers)
}
