package peer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
)

// Two peers get the same delayed frames, except for those that the digest of one calls redundant.
func TestOmittingRedundantFramesChangesNoRelay(t *testing.T) {
	type delivery struct {
		at        time.Duration
		sender    ConnectionID
		messages  []gossip.Message
		isOmitted bool
	}
	random, omittedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 300 {
		reference, filtered, digest := newTestPeer(), newTestPeer(), Digest{}
		var inFlight []delivery
		for now := time.Duration(0); now < 100*time.Second; now += time.Second {
			for ; len(inFlight) > 0 && inFlight[0].at <= now; inFlight = inFlight[1:] {
				due, relay := inFlight[0], Relay{}
				expected := reference.Receive(due.at, due.sender, due.messages)
				if !due.isOmitted {
					relay = filtered.Receive(due.at, due.sender, due.messages)
				}
				require.Equal(t, expected, relay)
			}
			sent := delivery{at: now + time.Duration(random.IntN(1<<random.IntN(8)))*time.Second, sender: ConnectionID(random.IntN(3))}
			channel, firstSequence := random.Uint64N(5)/4, random.Uint32N(3)
			for offset := range 1 + random.Uint32N(3) {
				rank, tag := []uint32{0, 100, 105, 110, 115, 116}[random.IntN(6)], []string{"a", "b"}[random.IntN(2)]
				sent.messages = append(sent.messages, newMessage(channel, firstSequence+offset, rank, tag))
			}
			if sent.isOmitted = digest.IsRedundant(sent.at, sent.messages); sent.isOmitted {
				omittedCount++
			} else {
				digest.RecordFrame(filtered, now, sent.at, sent.messages)
			}
			inFlight = append(inFlight, sent)
			slices.SortStableFunc(inFlight, func(a, b delivery) int { return cmp.Compare(a.at, b.at) })
		}
	}
	assert.Greater(t, omittedCount, 3000)
}

func TestDigestCoversOnlyItsChannelFromArrivalUntilExpiry(t *testing.T) {
	p, versions, digest := newTestPeer(), newSequences(1, 0, 40), Digest{}
	p.Receive(0, 1, versions[:30])
	p.Receive(0, 1, versions[31:])
	digest.RecordFrame(p, 0, time.Second, versions[30:31])
	assert.True(t, digest.IsRedundant(time.Second, versions[30:]))
	assert.False(t, digest.IsRedundant(time.Second-1, versions[30:]))
	assert.False(t, digest.IsRedundant(gossip.ChannelExpiry, versions[30:]))
	assert.False(t, digest.IsRedundant(time.Second, newSequences(2, 30, 30)))
}

func TestDigestCoversAnIgnoredChannelUntilThePeerForgetsIt(t *testing.T) {
	p, versions, digest := newTestPeer(), newSequences(1, 0, 4), Digest{}
	p.Receive(0, 1, versions[:1])
	digest.RecordFrame(p, gossip.ChannelExpiry, gossip.ChannelExpiry+time.Second, versions[1:])
	assert.True(t, digest.IsRedundant(gossip.ChannelExpiry+10*time.Minute-1, versions[1:]))
	assert.False(t, digest.IsRedundant(gossip.ChannelExpiry+10*time.Minute, versions[1:]))
}
