package leader

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
)

// The first letter of an address is its peer's key.
func TestEntryKeepsItsPeerKeyAcrossLeaders(t *testing.T) {
	s, entry := newScript(t), gossip.DirectoryEntry{ID: "a", Address: "x1", AlternateAddresses: []string{"y1", "x2"}}
	s.config.Capabilities.GetPeerKey = func(address string) string { return address[:1] }
	s.runtime.OpenDirectory = func() DirectoryReader {
		return func(context.Context) (*gossip.Directory, error) {
			return &gossip.Directory{Peers: []gossip.DirectoryEntry{entry, {ID: "b", Address: "z1"}}}, nil
		}
	}
	s.connectProbers(0, "p0", "p1")
	s.requestSweep()
	s.advanceTime(3 * time.Second)
	require.Equal(t, gossip.DirectoryEntry{ID: "a", Address: "x1", AlternateAddresses: []string{"x2"}}, s.run.roster.Peers[0])

	for _, alternateAddresses := range [][]string{{"x3"}, nil} {
		entry.Address, entry.AlternateAddresses = "y1", alternateAddresses
		s.changeLeader()
		s.connectProbers(0, "p0", "p1")
		s.advanceTime(15 * time.Second)
		require.Equal(t, gossip.DirectoryEntry{ID: "a", Address: "x3"}, s.run.roster.Peers[0])
	}
}
