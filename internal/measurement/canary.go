package measurement

import (
	"encoding/binary"
	"math/bits"
	"time"

	"gossipmap/gossip"
)

const (
	// CanaryCount limits the canaries of a test: channels that are renewed only at sources and at sinks without
	// a known link to them, so that only a hidden peer that keeps channels can carry a message to a sink.
	CanaryCount = 32
	// MaxCanaryBurst is the size of the groups of canaries that can share a flood window. A peer is a sink at most once in each.
	MaxCanaryBurst = 8
	// canaryTagLength holds the source and a number. It differs from tagLength.
	canaryTagLength = 4 + 1
)

// CanaryMask is a set of canaries.
type CanaryMask uint32

// Count returns the number of canaries in the mask.
func (m CanaryMask) Count() int { return bits.OnesCount32(uint32(m)) }

// CanaryRoles holds, by peer, the canaries of which it is a member. A source gets a version, and a sink does not.
type CanaryRoles struct {
	Sources, Sinks []CanaryMask
	// HasLowDegrees is true if many peers have so few links that all of those with sources can be slow.
	HasLowDegrees bool
	// LongestDelay is that of the slowest known link.
	LongestDelay time.Duration
}

// Leak is the echo by Sink of the version that Source got on a canary.
type Leak struct {
	Source, Sink PeerIndex
	Canary       uint8
}

// CanaryReport is what the executor tells the engine. It is no event, and a new leader repeats it.
type CanaryReport struct {
	// At is a cluster time after the Leaks, which are those since the previous report.
	At    time.Time
	Leaks []Leak
	// Relays holds the echoes of sources that got another source's version before their own.
	Relays []Leak
	// IsRoundComplete is true in one report for the first injection, and in one for each repetition.
	IsRoundComplete bool
	// Unobserved lists the members that no prober reached at the end of that round.
	Unobserved []PeerIndex
	// IsRestarted is true if the test has begun again, which voids the earlier reports.
	IsRestarted bool
}

// CanaryVerdict is the engine's answer to a CanaryReport.
type CanaryVerdict struct {
	// Repetitions holds the canaries that need another round, because no link explains a leak.
	Repetitions CanaryMask
	// NeedsSecondTest is true if pairs have failed as those of a keeper do, which new members could show.
	HasPassed, NeedsSecondTest bool
}

// Alarm states that some peer keeps channels for longer than exclusive batches assume. The results and
// the instant before it are no evidence. The sweep then continues with channel pairs.
//
// Under proof rules 3 to 6, a sweep also started each round of fills with an Alarm.
type Alarm struct {
	// At is a cluster time.
	At     time.Time
	Reason string
}

// NewCanaryVersion returns the version that source gets on the channel of a canary. number identifies the
// canary and the round. The sequence is 1, because a peer that has joined since the seed would relay sequence 0.
func NewCanaryVersion(channel uint64, number uint8, source PeerIndex, rank uint32) gossip.Message {
	tag, _ := gossip.NewTag(append(binary.BigEndian.AppendUint32(nil, uint32(source)), number)) // canaryTagLength is within MaxTagLength
	return gossip.Message{Channel: channel, Sequence: 1, Rank: rank, Tag: tag}
}

// ParseCanaryVersion returns the arguments with which NewCanaryVersion created message.
func ParseCanaryVersion(message *gossip.Message) (number uint8, source PeerIndex, isCanary bool) {
	data := message.Tag.Bytes()
	if len(data) != canaryTagLength || message.Sequence != 1 {
		return 0, 0, false
	}
	return data[canaryTagLength-1], PeerIndex(binary.BigEndian.Uint32(data)), true
}
