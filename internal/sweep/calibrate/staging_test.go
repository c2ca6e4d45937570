package calibrate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// witnessedPeer records the new versions that it would relay to a witness if it did not stage them.
type witnessedPeer struct {
	mockPeer
	connectionCount int
	witnessed       []gossip.Message
}

func (p *witnessedPeer) CountConnections(measurement.PeerIndex) int { return p.connectionCount }

func (p *witnessedPeer) SendExchange(peer measurement.PeerIndex, messages, query []gossip.Message, token Token) bool {
	for _, message := range messages {
		if p.connectionCount > 1 && p.pool[measurement.Slot{Channel: message.Channel, ReleaseSequence: message.Sequence}] != message {
			p.witnessed = append(p.witnessed, message)
		}
	}
	return p.mockPeer.SendExchange(peer, messages, query, token)
}

// geth-28
func TestEachLeaderTestsStagingOnceBesideAWitness(t *testing.T) {
	for _, initialConnectionCount := range []int{1, 2} {
		peer := &witnessedPeer{connectionCount: initialConnectionCount, mockPeer: mockPeer{
			canStore: func(newRank, heldRank uint32) bool { return newRank >= heldRank+heldRank/10 }, pool: map[measurement.Slot]gossip.Message{},
		}}
		now := time.Unix(0, 0)
		config := Config{Sweep: measurement.Sweep{ID: 1, StartedAt: now}, MinBudget: 3, Roster: &measurement.Roster{Peers: make([]gossip.DirectoryEntry, 1)}}
		config.Sweep.Settings.Budget, config.Sweep.Settings.ReplaceBumpPercent = 10, 10
		c := New(config, peer, now)
		countWitnessedTests := func() int {
			peer.witnessed = nil
			for end := now.Add(8 * time.Second); now.Before(end); now = now.Add(exchangeSpacing) {
				event, refusal := c.Step(now)
				require.Nil(t, refusal)
				if event != nil {
					config.Events = append(config.Events, event)
				}
				for _, answer := range peer.answers {
					c.HandleAnswer(answer)
				}
				peer.answers = nil
			}
			require.Equal(t, stageTested, c.entries[0].stage)
			return len(slices.DeleteFunc(peer.witnessed, func(m gossip.Message) bool { return !slices.Contains(c.ListCommonVersions(), m) }))
		}

		require.Equal(t, initialConnectionCount-1, countWitnessedTests())
		peer.connectionCount = 2
		require.Equal(t, 2-initialConnectionCount, countWitnessedTests(), "after the witness has connected")
		config.State = c.state
		c = New(config, peer, now)
		require.Equal(t, 1, countWitnessedTests(), "the earlier leader may have lost the witness's report")
	}
}
