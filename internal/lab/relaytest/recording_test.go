package relaytest

import (
	"fmt"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
)

// maxGossipedSequence is below the sequences of renewals and polls, which no peer relays.
const maxGossipedSequence = 1 << 10

// release is a frame that the probers have injected for gossip, at one or more origins.
type release struct {
	messages        []gossip.Message
	firstAt, lastAt time.Time
}

func (r *release) listKeys() (keys []measurement.Key) {
	for _, message := range r.messages {
		keys = append(keys, measurement.Key{Channel: message.Channel, Sequence: message.Sequence})
	}
	return keys
}

// recording holds the releases as the peers received them. It relies on no record of the leader.
type recording struct {
	network   *virtual.Network
	hiddenIDs []string
	releases  []*release
	// controlChannels is indexed by the filled channel, and filledChannels by the control channel.
	controlChannels, filledChannels map[uint64]uint64
}

// startRecording calls handleRelease before the first origin applies each release.
func startRecording(network *virtual.Network, handleRelease func(*release)) *recording {
	r := &recording{network: network, controlChannels: map[uint64]uint64{}, filledChannels: map[uint64]uint64{}}
	for _, peer := range network.BuildTruth().Peers {
		if peer.Kind == truth.KindUnreachable {
			r.hiddenIDs = append(r.hiddenIDs, peer.ID)
		}
	}
	network.CheckFrame = func(_ string, messages []gossip.Message) error {
		if added := r.recordFrame(messages); added != nil {
			handleRelease(added)
		}
		return nil
	}
	return r
}

// recordFrame returns nil unless messages is the first injection of a release.
func (r *recording) recordFrame(messages []gossip.Message) *release {
	gossiped := slices.DeleteFunc(slices.Clone(messages), func(message gossip.Message) bool {
		return len(message.Tag.Bytes()) > 0 || message.Sequence >= maxGossipedSequence
	})
	if len(gossiped) == 0 {
		return nil
	}
	now := r.network.GetWallTime()
	for _, earlier := range slices.Backward(r.releases) {
		if slices.Equal(earlier.messages, gossiped) {
			earlier.lastAt = now
			return nil
		}
	}
	if head := gossiped[max(0, len(gossiped)-3):]; len(head) == 3 && head[0].Channel == head[1].Channel && head[1].Sequence == 1 && head[2].Sequence == 0 {
		r.controlChannels[head[0].Channel], r.filledChannels[head[2].Channel] = head[2].Channel, head[0].Channel
	}
	r.releases = append(r.releases, &release{gossiped, now, now})
	return r.releases[len(r.releases)-1]
}

func (r *recording) hasPairMessage(released *release) bool {
	return slices.ContainsFunc(released.messages, func(message gossip.Message) bool {
		return r.controlChannels[message.Channel] != 0 || r.filledChannels[message.Channel] != 0
	})
}

// listReleases returns the releases that contain the given key.
func (r *recording) listReleases(channel uint64, sequence uint32) []*release {
	return slices.DeleteFunc(slices.Clone(r.releases), func(released *release) bool {
		return !slices.Contains(released.listKeys(), measurement.Key{Channel: channel, Sequence: sequence})
	})
}

// checkPair compares the facts of a pair, which the verifier takes on trust, with the releases.
func (r *recording) checkPair(stated *measurement.Pair, ignoreDuration time.Duration) error {
	heads, bodies := r.listReleases(stated.ControlChannel, 0), r.listReleases(stated.ControlChannel, 1)
	if len(heads) != 1 || len(bodies) != 1 {
		return fmt.Errorf("sequences 0 and 1 of the control channel are in %d and %d different frames", len(heads), len(bodies))
	}
	head, body, seeds := heads[0], bodies[0], r.listReleases(stated.FilledChannel, 0)[1:]
	hasOtherRank := func(message gossip.Message) bool { return message.Rank != measurement.BlockerRank }
	switch {
	case !slices.Equal(head.listKeys(), stated.Frames[0]) || !slices.Equal(body.listKeys(), stated.Frames[1]):
		return fmt.Errorf("the injected frames are %v and %v, but the stated ones are %v", head.listKeys(), body.listKeys(), stated.Frames)
	case slices.ContainsFunc(slices.Concat(head.messages, body.messages), hasOtherRank):
		return fmt.Errorf("a message of the fill does not have the rank %d", measurement.BlockerRank)
	case body.firstAt.Before(stated.FilledAt):
		return fmt.Errorf("the body was injected at %s, but FilledAt is %s", body.firstAt, stated.FilledAt)
	case len(seeds) == 0 || slices.ContainsFunc(seeds, func(seed *release) bool { return seed.lastAt.After(stated.SeededUntil) }):
		return fmt.Errorf("none of %d seeds, or not each, was injected by SeededUntil, which is %s", len(seeds), stated.SeededUntil)
	case head.lastAt.After(seeds[0].firstAt) || body.lastAt.After(seeds[0].firstAt):
		return fmt.Errorf("a frame of the fill was injected after the seed at %s", seeds[0].firstAt)
	case stated.IgnoreDuration > ignoreDuration:
		return fmt.Errorf("IgnoreDuration is %s, but peers ignore a channel for %s", stated.IgnoreDuration, ignoreDuration)
	default:
		return nil
	}
}
