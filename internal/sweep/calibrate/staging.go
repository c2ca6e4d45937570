package calibrate

import "gossipmap/gossip"

// A peer relays nothing to the sender, so only a second connection shows that it relays a staged message.
// The flood frame is that test if this leader has sent it to a peer with two connections.

func (c *Calibrator) hasWitness(e *entry) bool { return c.host.CountConnections(e.Peer) > 1 }

// newStagingTestMessage returns a version of a key that no flood frame and no earlier leader has used.
func (c *Calibrator) newStagingTestMessage() gossip.Message {
	return c.newMessage(floodChannel, maxBudget+c.state.Epoch, 0)
}

func (c *Calibrator) stepStagingTest(e *entry) {
	if e.isStagingTested || !c.canSend(e) || !c.hasWitness(e) {
		return
	}
	messages := []gossip.Message{c.newStagingTestMessage()}
	c.sendExchange(e, messages, messages, func(answer Answer) { e.isStagingTested = answer.IsAnswered })
}
