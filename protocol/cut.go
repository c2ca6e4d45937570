package protocol

import (
	"context"
	"errors"
	"time"

	"gossipmap/gossip"
)

// This file has the interfaces of Capabilities.CutLayers. gossip.CutMessage describes the messages.

const (
	// WithholdSetupTime is the time from CutConnection.WithholdMessages to the write of the peer's own classes.
	WithholdSetupTime = time.Second
	// ReceiptLifetime is how long a peer must remember a version that it has rejected.
	ReceiptLifetime = 4 * time.Minute
	// DelayLayerTimeout is the deadline of CutConnection.MeasureDelays.
	DelayLayerTimeout = 20 * time.Second
)

// ErrCostLimit is wrapped by the error of a round that would take the sweep above Preparation.CostLimit.
var ErrCostLimit = errors.New("cost limit reached")

// RoundPreparer is implemented by the Preparer.
type RoundPreparer interface {
	// PrepareRound removes the messages of the previous round from the network, whichever of them were written, and returns
	// the preparation of the next round. A peer must relay no message of that round while it holds one of the previous round.
	// It may reject them for a few seconds, except for gossip.CutTest.
	//
	// previous is the latest saved result of PrepareSweep or PrepareRound. The result replaces it, also as the argument of
	// RecordUsage and ResumeSweep, and is saved before the round's first message. A new leader can repeat a call.
	// It replaces the key counts of RecordUsage, which are nil, and its Parameters can also reach ConfigureSweep.
	// Its InitialCost is the cost of the sweep up to the clean-up of that round.
	//
	// It may block until ctx ends with the sweep. An error is the public reason of a refusal.
	PrepareRound(ctx context.Context, previous Preparation, layerCount int) (Preparation, error)
}

// RoundConfigurer is implemented by the Dialer.
type RoundConfigurer interface {
	// ConfigureRound follows ConfigureSweep, and precedes each use of the round's messages. It must not block. parameters is
	// that of RoundPreparer.PrepareRound. Until the next call, a connection reports an echo of each of messages that its peer
	// relays, or offers to it as a new connection. Requests can also contain other messages of the round.
	ConfigureRound(parameters []byte, messages []gossip.Message) error
}

// CutConnection is implemented by each Connection. Its methods can run concurrently with Send.
type CutConnection interface {
	// WithholdMessages keeps the peer from getting the given classes from its neighbors for at least 4 s, unless they relay
	// those within WithholdSetupTime. It sends no marked message, and does not wait for the peer.
	WithholdMessages(classes []gossip.Message) error
	// QueryReceipts reports whether each of others, which conflict with own, has reached the peer. others can have any length.
	// It must fail unless the peer still holds own afterwards, and has denied the receipt of a version that never existed.
	// It sends no marked message. A peer gets one query at a time, over all probers.
	QueryReceipts(ctx context.Context, own gossip.Message, others []gossip.Message) ([]bool, error)
	// MeasureDelays runs one delay layer. It is called at all peers at the same moment, once they accept the round's messages.
	// It writes only own and replacement. neighbors holds the delay versions of the peer's neighbors, and the result is parallel to it.
	// It can be empty.
	MeasureDelays(ctx context.Context, own, replacement gossip.Message, neighbors []gossip.Message) ([]DelayRange, error)
}

// DelayRange is one sample of a link's one-way delay, which lies between Lower and Upper apart from jitter. The zero value is no sample.
type DelayRange struct{ Lower, Upper time.Duration }
