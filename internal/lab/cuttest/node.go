package cuttest

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/gossip"
)

// Client is a set of pool rules.
type Client uint8

// The clients. All but ClientStandard break one rule of cut layers, as other Ethereum clients do by their source.
const (
	ClientStandard Client = iota
	// ClientRelaysBehindGap relays every message that it stores.
	ClientRelaysBehindGap
	// ClientRejectsAll stores no message.
	ClientRejectsAll
	// ClientRelaysNothing stores messages, and relays none.
	ClientRelaysNothing
	// ClientReplacesEqual replaces a message by any conflicting one that it has not seen.
	ClientReplacesEqual
	// ClientForgetsRejections shows no receipts.
	ClientForgetsRejections
	// ClientRejectsGap stores no message behind a gap.
	ClientRejectsGap
)

// withholdTime is how long a node asks no neighbor for a withheld class.
const withholdTime = 5 * time.Second

type key struct {
	channel  uint64
	sequence uint32
}

func getKey(message gossip.Message) key { return key{message.Channel, message.Sequence} }

// Node is a transaction pool.
type Node struct {
	ID     string
	Client Client
	// WriteCount is the number of messages that probers have sent to the node.
	WriteCount int

	network     *Network
	links       []*Link
	connections []*connection
	isDown      bool
	held        map[key]gossip.Message
	// relayed lists the held messages that the node offers to others, in order.
	relayed       []gossip.Message
	isRejected    map[gossip.Message]bool
	withheldUntil map[gossip.Message]time.Duration
	// acceptsAt is when the node learns of the latest round's preparation.
	acceptsAt  time.Duration
	writeTimes []time.Duration
}

func (n *Node) clearPool() {
	n.held, n.relayed, n.isRejected, n.withheldUntil = map[key]gossip.Message{}, nil, map[gossip.Message]bool{}, map[gossip.Message]time.Duration{}
}

func (n *Node) holds(message gossip.Message) bool { return n.held[getKey(message)] == message }

func (n *Node) hasGapBefore(message gossip.Message) bool {
	return message.Sequence > 0 && !slices.ContainsFunc(n.relayed, func(other gossip.Message) bool {
		return getKey(other) == key{message.Channel, message.Sequence - 1}
	})
}

func (n *Node) addMessage(message gossip.Message) {
	decoded := gossip.DecodeCutMessage(message)
	delayedClass := gossip.CutMessage{Round: decoded.Round, Layer: decoded.Layer, Kind: gossip.CutDelayedClass}.Encode()
	n.network.lastRound = max(n.network.lastRound, decoded.Round)
	held, hasConflict := n.held[getKey(message)]
	switch {
	case n.isDown || decoded.Round <= n.network.settledRound || n.network.GetTime() < n.acceptsAt && decoded.Kind != gossip.CutTest || held == message || n.isRejected[message]:
		return
	case n.Client == ClientRejectsAll || n.Client == ClientRejectsGap && n.hasGapBefore(message):
		return
	case hasConflict && n.Client == ClientReplacesEqual:
		n.isRejected[held] = true
	case hasConflict:
		n.isRejected[message] = n.Client != ClientForgetsRejections
		return
	case decoded.Kind == gossip.CutOriginRelease && n.holds(delayedClass):
		return
	}
	n.held[getKey(message)] = message
	for found := true; found && n.Client != ClientRelaysNothing; message, found = n.held[key{message.Channel, message.Sequence + 1}] {
		if slices.Contains(n.relayed, message) || n.hasGapBefore(message) && n.Client != ClientRelaysBehindGap {
			return
		}
		n.relayMessage(message)
	}
}

func (n *Node) relayMessage(message gossip.Message) {
	n.relayed = append(n.relayed, message)
	if n.Client == ClientStandard {
		n.network.PeakPendingCount = max(n.network.PeakPendingCount, len(n.relayed))
	}
	for _, c := range n.connections {
		c.sendEcho(message)
	}
	for _, link := range n.links {
		link.sendMessage(n, message)
	}
}

// receiveMessage takes a message from a neighbor.
func (n *Node) receiveMessage(message gossip.Message) {
	if wait := n.withheldUntil[message] - n.network.GetTime(); wait > 0 {
		n.network.ScheduleAfter(wait, func() { n.addMessage(message) })
	} else {
		n.addMessage(message)
	}
}

func (n *Node) countWrites(count int) {
	now := n.network.GetTime()
	n.writeTimes = slices.DeleteFunc(n.writeTimes, func(at time.Duration) bool { return now-at >= gossip.FloodWindow })
	n.writeTimes, n.WriteCount = append(n.writeTimes, slices.Repeat([]time.Duration{now}, count)...), n.WriteCount+count
	n.network.PeakWriteCount = max(n.network.PeakWriteCount, len(n.writeTimes))
}

// Restart empties the pool, and closes the links and the probers' connections for downtime.
func (n *Node) Restart(downtime time.Duration) {
	n.isDown = true
	n.clearPool()
	for _, c := range slices.Clone(n.connections) {
		c.closeByNode()
	}
	closed := slices.Clone(n.links)
	for _, link := range closed {
		link.Close()
	}
	n.network.ScheduleAfter(downtime, func() {
		n.isDown = false
		for _, link := range closed {
			n.network.OpenLink(link.Ends[0], link.Ends[1], link.Delay)
		}
	})
}

// Link is open from OpenedAt to ClosedAt, which is zero until then.
type Link struct {
	Ends               [2]*Node
	Delay              time.Duration
	OpenedAt, ClosedAt time.Time
}

// Close closes the link.
func (l *Link) Close() {
	l.ClosedAt = cmp.Or(l.ClosedAt, l.Ends[0].network.GetWallTime())
	for _, end := range l.Ends {
		end.links = slices.DeleteFunc(end.links, func(other *Link) bool { return other == l })
	}
}

// sendMessage pushes one message in five, and otherwise announces it and lets the other end fetch it.
func (l *Link) sendMessage(sender *Node, message gossip.Message) {
	network, receiver, transit := sender.network, l.Ends[0], l.Delay
	if receiver == sender {
		receiver = l.Ends[1]
	}
	if network.random.IntN(5) > 0 {
		transit = 3*l.Delay + 500*time.Millisecond
	}
	network.ScheduleAfter(transit+max(0, network.stalledUntil-network.GetTime()), func() {
		if l.ClosedAt.IsZero() {
			receiver.receiveMessage(message)
		}
	})
}
