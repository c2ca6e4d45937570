package measurement

import "time"

// UsualIgnoreDuration is how long peers usually ignore an expired channel from which they have
// relayed. It serves only estimates, until a sweep has measured the network's value.
const UsualIgnoreDuration = 10 * time.Minute

// PairID identifies a channel pair. It is the number of its filled channel.
type PairID uint64

// PairUse names one channel of a pair.
type PairUse struct {
	Pair PairID
	// IsControl selects the control channel instead of the filled one.
	IsControl bool
}

// Key is the conflict key of a message.
type Key struct {
	_        struct{} `cbor:",toarray"`
	Channel  uint64
	Sequence uint32
}

// Pair holds the facts of a channel pair on which a batch on either of its channels relies. A hidden relay
// that holds the fill blocks every marker on the filled channel, and any other cannot relay on the control channel.
// docs/hidden-relays.md has the argument.
type Pair struct {
	ControlChannel, FilledChannel uint64
	// Frames holds the keys of the two gossiped frames that have the pair's fill, in the order of their messages.
	Frames [2][]Key
	// FilledAt precedes the release of the second frame. A new leader moves it back by as much as its cluster time can lag.
	FilledAt time.Time
	// SeededUntil is a time after which no peer has stored the seed of the filled channel.
	SeededUntil time.Time
	// IgnoreDuration is a lower bound of the measured times for which peers ignore an expired channel.
	IgnoreDuration time.Duration
}

// GetLongestExpiry returns the longest expiry with which a peer can have accepted the seed. With a
// longer one, it ignored the filled channel or still held the fill.
func (p *Pair) GetLongestExpiry() time.Duration {
	return p.SeededUntil.Sub(p.FilledAt) - p.IgnoreDuration
}

// GetPairUse returns false unless the batch is on a channel of a pair.
func (b *Batch) GetPairUse() (PairUse, bool) {
	if b.Channel == nil || b.Channel.Pair == nil {
		return PairUse{}, false
	}
	pair := b.Channel.Pair
	return PairUse{Pair: PairID(pair.FilledChannel), IsControl: b.Channel.Slot.Channel == pair.ControlChannel}, true
}

// PairStatus describes a pair whose filled channel has had no batch.
type PairStatus struct {
	ID PairID
	// ControlIn and FilledIn estimate the time from the next release until each channel can have a batch. They are 0 if it can.
	ControlIn, FilledIn time.Duration
	// HasControlBatch is true once a batch has been planned on the control channel.
	HasControlBatch bool
}

// PairSupply describes the channel pairs of a sweep.
type PairSupply struct {
	// At is the cluster time from which the durations of Pairs count. No event may show the time during a wait.
	At time.Time
	// Pairs is ordered by the time of the fill.
	Pairs []PairStatus
	// LayerCount is the most layers that a batch on a pair can have.
	LayerCount int
	// IsFull is true if the budget cannot renew another pair until one of Pairs is used.
	IsFull bool
	// GossipLeft is the number of messages that batches may gossip before the oldest unseeded pair is seeded.
	GossipLeft int
	// UnpairedCount is the number of filled channels of no pair that have had no batch. UnpairedIn estimates the time until the first can have one.
	UnpairedCount int
	UnpairedIn    time.Duration
}

// ChannelDemand is what the engine asks of the channel of its next batch.
type ChannelDemand struct {
	// Uses is in order of preference. The batch takes the first that is ready, and otherwise a channel of no pair.
	Uses []PairUse
	// PrefersExclusive is true if an exclusive channel of no pair is better than an open one, even if it lacks many peers.
	PrefersExclusive bool
	// NeedsOpen is true if a batch on a channel of no pair must be open.
	NeedsOpen bool
	// PairCount is the number of pairs without a control batch that the supply must have. Missing ones are filled first.
	PairCount int
	// UnpairedCount is the number of filled channels of no pair that the whole sweep needs. If it is above 0,
	// they are filled before further pairs, and a batch on no pair takes one that is ready, unless NeedsOpen. None is needed for UnpairedIn.
	UnpairedCount int
	UnpairedIn    time.Duration
}
