package peer

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
)

type frame = []gossip.Message

func newTestPeer() *Peer { return New(gossip.Rules{FloodLimit: 10, ReplaceBumpPercent: 10}, false) }

func newMessage(channel uint64, sequence, rank uint32, text string) gossip.Message {
	tag, _ := gossip.NewTag([]byte(text))
	return gossip.Message{Channel: channel, Sequence: sequence, Rank: rank, Tag: tag}
}

func newSequences(channel uint64, first, last uint32) frame {
	var messages frame
	for sequence := first; sequence <= last; sequence++ {
		messages = append(messages, newMessage(channel, sequence, 100, "a"))
	}
	return messages
}

func TestReplacementRequiresRankBump(t *testing.T) {
	for _, test := range []struct {
		heldRank, newRank uint32
		isReplaced        bool
	}{
		{100, 110, true}, {100, 109, false}, {100, 100, false}, {100, 50, false},
		{105, 115, false}, {105, 116, true}, {math.MaxUint32 / 2, math.MaxUint32, true}, {math.MaxUint32, math.MaxUint32, false},
	} {
		p, held, arriving := newTestPeer(), newMessage(1, 0, test.heldRank, "a"), newMessage(1, 0, test.newRank, "b")
		p.Receive(0, 1, frame{held})
		relay := p.Receive(0, 2, frame{arriving})
		assert.Equal(t, test.isReplaced, len(relay.SelectMessages(1)) == 1, "%+v", test)
		assert.Equal(t, test.isReplaced, p.Has(0, &arriving), "%+v", test)
		assert.Equal(t, !test.isReplaced, p.Has(0, &held), "%+v", test)
	}
}

func TestStagedVersionsAreRelayedInOneFrameInSequenceOrder(t *testing.T) {
	p, versions := newTestPeer(), newSequences(1, 0, 4)
	assert.Empty(t, p.Receive(0, 1, frame{versions[4], versions[2], versions[1]}).Messages)
	assert.True(t, p.Has(0, &versions[2]), "Has reports a staged version")
	assert.Equal(t, versions[:3], p.Receive(0, 2, versions[:1]).Messages)
	assert.Equal(t, versions[3:], p.Receive(0, 2, versions[3:4]).Messages)
	assert.Empty(t, p.Receive(0, 3, versions).Messages, "duplicates are dropped")
}

func TestRelayExcludesEverySenderOfSameVersion(t *testing.T) {
	p, versions, marker := newTestPeer(), newSequences(1, 0, 2), newMessage(1, 2, 110, "marker")
	p.Receive(0, 1, versions[1:])
	p.Receive(0, 2, versions[1:])
	p.Receive(0, 3, frame{newMessage(1, 1, 100, "rejected"), marker})
	relay := p.Receive(0, 4, versions[:1])
	assert.Equal(t, frame{versions[0], marker}, relay.SelectMessages(1))
	assert.Equal(t, frame{versions[0], marker}, relay.SelectMessages(2))
	assert.Equal(t, versions[:2], relay.SelectMessages(3))
	assert.Equal(t, frame{versions[1], marker}, relay.SelectMessages(4))
	assert.Equal(t, frame{versions[0], versions[1], marker}, relay.SelectMessages(5))
}

func TestSilentPeerStoresWithoutRelaying(t *testing.T) {
	p, versions := New(newTestPeer().GetRules(), true), newSequences(1, 0, 1)
	assert.Empty(t, p.Receive(0, 1, versions).Messages)
	assert.True(t, p.Has(0, &versions[1]))
}

func TestChannelStagesAtMost64Messages(t *testing.T) {
	p, versions, replacement := newTestPeer(), newSequences(1, 0, 65), newMessage(1, 5, 110, "b")
	p.Receive(0, 1, versions[1:])
	p.Receive(0, 1, frame{replacement})
	assert.True(t, p.Has(0, &versions[64]))
	assert.False(t, p.Has(0, &versions[65]))
	assert.True(t, p.Has(0, &replacement))
	assert.Len(t, p.Receive(0, 1, versions[:1]).Messages, 65, "the message that fills the gap is not staged")
}

func TestFullPoolEvictsLeastRecentlyActiveChannel(t *testing.T) {
	p := newTestPeer()
	holdsChannel := func(channel uint64) bool { return p.Has(0, &newSequences(channel, 1, 1)[0]) }
	for channel := range uint64(64) {
		p.Receive(0, 1, newSequences(channel, 1, 64))
	}
	p.Receive(1, 1, frame{newMessage(0, 2, 110, "b")})
	p.Receive(2, 1, frame{newMessage(1, 2, 109, "rejected, so not activity")})
	require.True(t, holdsChannel(1), "4,096 messages fit")
	p.Receive(3, 1, newSequences(64, 1, 1))
	assert.Equal(t, []bool{true, false, true, true}, []bool{holdsChannel(0), holdsChannel(1), holdsChannel(2), holdsChannel(64)})
	p.Receive(4, 1, newSequences(1, 1, 1))
	assert.True(t, holdsChannel(1), "an evicted channel is not ignored")
}

func TestChannelExpiresAfterLastStore(t *testing.T) {
	p, versions := newTestPeer(), newSequences(1, 0, 2)
	p.Receive(0, 1, versions[1:2])
	p.Receive(10*time.Second, 1, versions[2:])
	p.Receive(20*time.Second, 2, versions[2:])
	assert.True(t, p.Has(70*time.Second-1, &versions[1]))
	assert.False(t, p.Has(70*time.Second, &versions[2]), "a duplicate does not postpone expiry")
	assert.Equal(t, versions[:1], p.Receive(71*time.Second, 1, versions[:1]).Messages, "a channel without a relay is not ignored")
}

func TestExpiredRelayedChannelIsIgnoredForTenMinutes(t *testing.T) {
	p, release := newTestPeer(), newSequences(1, 0, 0)
	p.Receive(0, 1, release)
	assert.Empty(t, p.Receive(11*time.Minute-1, 1, release).Messages)
	assert.False(t, p.Has(11*time.Minute-1, &release[0]))
	assert.Equal(t, release, p.Receive(11*time.Minute, 1, release).Messages)
}

// referencePeer is a naive pool for one channel, without limits.
type referencePeer struct {
	held    map[uint32]gossip.Message
	relayed map[gossip.Message]bool
	sent    map[ConnectionID]map[gossip.Message]bool
}

func (r *referencePeer) receiveFrame(sender ConnectionID, messages frame) map[ConnectionID]frame {
	frames := map[ConnectionID]frame{}
	for _, message := range messages {
		r.sent[sender][message] = true
		if held, isHeld := r.held[message.Sequence]; !isHeld || message.Rank*100 >= held.Rank*110 {
			r.held[message.Sequence] = message
		}
		for sequence := uint32(0); r.held[sequence].Rank > 0; sequence++ {
			version := r.held[sequence]
			for connection, sent := range r.sent {
				if !r.relayed[version] && !sent[version] {
					frames[connection] = append(frames[connection], version)
				}
			}
			r.relayed[version] = true
		}
	}
	return frames
}

func TestPeerMatchesReference(t *testing.T) {
	messageGenerator := rapid.Custom(func(t *rapid.T) gossip.Message {
		return newMessage(1, rapid.Uint32Range(0, 4).Draw(t, "sequence"),
			rapid.SampledFrom([]uint32{100, 105, 110, 121}).Draw(t, "rank"), rapid.SampledFrom([]string{"a", "b"}).Draw(t, "tag"))
	})
	rapid.Check(t, func(t *rapid.T) {
		p := newTestPeer()
		reference := referencePeer{map[uint32]gossip.Message{}, map[gossip.Message]bool{}, map[ConnectionID]map[gossip.Message]bool{0: {}, 1: {}, 2: {}}}
		for range 30 {
			sender, messages := ConnectionID(rapid.IntRange(0, 2).Draw(t, "sender")), rapid.SliceOfN(messageGenerator, 1, 3).Draw(t, "frame")
			relay := p.Receive(0, sender, messages)
			expected := reference.receiveFrame(sender, messages)
			for connection := range reference.sent {
				require.Equal(t, expected[connection], append(frame(nil), relay.SelectMessages(connection)...))
			}
		}
	})
}

func TestPeerAppliesItsOwnChannelExpiry(t *testing.T) {
	for expiry, isHeld := range map[time.Duration]bool{0: true, 45 * time.Second: false, 90 * time.Second: false, 91 * time.Second: true} {
		p, versions := NewGenerated(&network.Peer{Rules: scenario.PeerRules{ChannelExpiry: expiry, IgnoreDuration: 10 * time.Minute, PoolSize: 1}}), newSequences(1, 0, 0)
		p.Receive(0, 1, versions)
		assert.Equal(t, isHeld, p.Has(90*time.Second, &versions[0]), expiry)
	}
}

// BenchmarkBatch is the work of a peer of degree 17 for one batch of six layers.
func BenchmarkBatch(b *testing.B) {
	p, versions, now := newTestPeer(), newSequences(0, 0, 6), time.Duration(0)
	b.ReportAllocs()
	for b.Loop() {
		now += 1500 * time.Millisecond
		for index := range versions {
			versions[index].Channel++
		}
		p.Receive(now, 100, versions[1:])
		for neighbor := range ConnectionID(17) {
			p.Receive(now, neighbor, versions)
		}
	}
}

func TestPeerAppliesItsOwnPoolSizeAndIgnoreDuration(t *testing.T) {
	p := NewGenerated(&network.Peer{Rules: scenario.PeerRules{ChannelExpiry: time.Second, IgnoreDuration: 5 * time.Second, PoolSize: 4}})
	evicted, kept := newSequences(1, 0, 1), newSequences(2, 0, 2)
	p.Receive(0, 1, evicted)
	p.Receive(0, 1, kept[:2])
	assert.True(t, p.Has(0, &evicted[0]))
	p.Receive(0, 1, kept[2:])
	assert.False(t, p.Has(0, &evicted[0]))
	assert.True(t, p.Has(0, &kept[0]))
	assert.Empty(t, p.Receive(6*time.Second-1, 1, kept).Messages)
	assert.Equal(t, kept, p.Receive(6*time.Second, 1, kept).Messages)
}
