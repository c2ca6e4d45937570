package calibrate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// countingPeer is a mockPeer that counts the marked messages of all its entries.
type countingPeer struct {
	mockPeer
	messageCount int
}

func (p *countingPeer) SendExchange(_ measurement.PeerIndex, messages, _ []gossip.Message, _ Token) bool {
	p.messageCount += len(messages)
	return true
}

func TestClaimsOfFourIDsFitTheLowestBudget(t *testing.T) {
	const budget, idCount = 3, 4
	config := Config{Sweep: measurement.Sweep{ID: 1, StartedAt: time.Unix(0, 0)}, MinBudget: budget, Roster: &measurement.Roster{}}
	config.Sweep.Settings.Budget = budget
	config.Roster.Apply(measurement.RosterChange{Joined: make([]gossip.DirectoryEntry, idCount)})
	var peer countingPeer
	c := New(config, &peer, config.Sweep.StartedAt)
	for elapsed := exchangeSpacing; elapsed < time.Minute && peer.messageCount == 0; elapsed += exchangeSpacing {
		_, refusal := c.Step(config.Sweep.StartedAt.Add(elapsed))
		require.Nil(t, refusal)
	}
	require.Positive(t, peer.messageCount)
	require.LessOrEqual(t, peer.messageCount, budget)
}
