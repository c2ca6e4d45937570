package calibrate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

func TestPresenceMessageDoesNotDelayTheCheckOfAPossibleAlias(t *testing.T) {
	now := time.Unix(1000, 0)
	c := New(Config{Sweep: measurement.Sweep{ID: 1, StartedAt: now}, Roster: &measurement.Roster{Peers: make([]gossip.DirectoryEntry, 1)}}, &mockPeer{}, now)
	e := c.entries[0]
	c.presence.hasPassed, e.stage, e.identity.mayBeAlias = true, stageTested, true
	c.stepPresence()
	require.True(t, c.canSend(e))
}
