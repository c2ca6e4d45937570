package cuttest

import (
	"errors"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/prober"
	"gossipmap/protocol"
)

const (
	// proberDelay is the one-way delay between a prober and a node.
	proberDelay      = 20 * time.Millisecond
	receiptQueryTime = 600 * time.Millisecond
	delayLayerTime   = 12 * time.Second
	// A delay sample exceeds the link's delay by up to maxSampleNoise. One in outlierInverse is 400 ms too high.
	maxSampleNoise = 4 * time.Millisecond
	outlierInverse = 20
)

var errNodeDown = errors.New("the node is down")

// client implements simulator.ModelClient.
type client struct {
	*Network
	host simulator.ProberHost
	// isKnown holds the messages of the latest round.
	isKnown map[gossip.Message]bool
}

// NewClient implements simulator.PeerModel.
func (n *Network) NewClient(host simulator.ProberHost) simulator.ModelClient {
	return &client{Network: n, host: host}
}

// connection implements protocol.Connection.
type connection struct {
	*client
	node     *Node
	stream   *prober.Stream
	isClosed bool
	// hasSeen holds the messages that the node does not echo, because this connection has sent or fetched them.
	hasSeen map[gossip.Message]bool
}

func (c *client) reply(event func()) {
	c.ScheduleAfter(proberDelay, func() { c.host.ReceiveEvent(event) })
}

func (c *client) ConfigureRound(_ []byte, messages []gossip.Message) error {
	c.isKnown = map[gossip.Message]bool{}
	for _, message := range messages {
		c.isKnown[message] = true
	}
	return nil
}

func (c *client) DialPeer(entry gossip.DirectoryEntry, stream *prober.Stream) {
	opened := &connection{client: c, node: c.addresses[entry.Address], stream: stream, hasSeen: map[gossip.Message]bool{}}
	c.ScheduleAfter(proberDelay, func() {
		if opened.node.isDown {
			c.reply(func() { stream.HandleDial(nil, errNodeDown) })
			return
		}
		opened.node.connections = append(opened.node.connections, opened)
		c.reply(func() { stream.HandleDial(opened, nil) })
		for _, message := range opened.node.relayed {
			opened.sendEcho(message)
		}
	})
}

func (c *connection) sendEcho(message gossip.Message) {
	if !c.hasSeen[message] && c.isKnown[message] {
		c.reply(func() { c.stream.HandleEcho([]gossip.Message{message}, prober.Timestamp{At: c.host.ReadClock()}) })
	}
}

func (c *connection) Send(request protocol.Request) error {
	messages, query := slices.Clone(request.Messages), slices.Clone(request.Query)
	c.ScheduleAfter(proberDelay, func() {
		if c.isClosed {
			return
		}
		c.node.countWrites(len(messages))
		for _, message := range messages {
			c.hasSeen[message] = true
			c.node.addMessage(message)
		}
		held := make([]bool, len(query))
		for index, message := range query {
			held[index] = c.node.holds(message)
			c.hasSeen[message] = c.hasSeen[message] || held[index]
		}
		c.reply(func() { c.stream.HandleAnswer(request.ID, held, prober.Timestamp{At: c.host.ReadClock()}) })
	})
	return nil
}

func (c *connection) Close() error {
	c.isClosed, c.node.connections = true, slices.DeleteFunc(c.node.connections, func(other *connection) bool { return other == c })
	return nil
}

func (c *connection) closeByNode() {
	_ = c.Close()
	c.reply(func() { c.stream.HandleClose(errNodeDown) })
}

func (c *client) WithholdMessages(opened protocol.Connection, classes []gossip.Message) error {
	for _, class := range classes {
		opened.(*connection).node.withheldUntil[class] = c.GetTime() + withholdTime
	}
	return nil
}

func (c *client) QueryReceipts(opened protocol.Connection, own gossip.Message, others []gossip.Message, handleResult func([]bool)) {
	c.ScheduleAfter(receiptQueryTime, func() {
		var isReceived []bool
		if asked := opened.(*connection); !asked.isClosed && asked.node.holds(own) {
			for _, other := range others {
				isReceived = append(isReceived, asked.node.isRejected[other])
			}
		}
		c.reply(func() { handleResult(isReceived) })
	})
}

// MeasureDelays draws samples around the true delays, and does not model how a connector obtains them.
func (c *client) MeasureDelays(opened protocol.Connection, _, _ gossip.Message, neighbors []gossip.Message, handleResult func([]protocol.DelayRange)) {
	node, ranges := opened.(*connection).node, make([]protocol.DelayRange, len(neighbors))
	node.countWrites(2)
	for index, version := range neighbors {
		link := c.FindLink(node, c.addresses[c.directory.Peers[gossip.DecodeCutMessage(version).Number].Address])
		if link == nil {
			continue
		}
		sample := link.Delay + time.Duration(c.random.Int64N(int64(maxSampleNoise)))
		if c.random.IntN(outlierInverse) == 0 {
			sample += 400 * time.Millisecond
		}
		ranges[index] = protocol.DelayRange{Lower: sample, Upper: sample}
	}
	c.ScheduleAfter(delayLayerTime, func() { c.reply(func() { handleResult(ranges) }) })
}
