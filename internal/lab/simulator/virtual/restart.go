package virtual

import (
	"math"

	"gossipmap/gossip"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/lab/truth"
)

// RestartHiddenPeers empties the pool of each hidden peer. Its links stay open.
func (n *Network) RestartHiddenPeers() {
	for index := range n.nodes {
		if generated := &n.history.Peers[index]; generated.Kind == truth.KindUnreachable {
			n.nodes[index].pool, n.digests[index] = peer.NewGenerated(generated), peer.Digest{}
		}
	}
}

// RestartPeer replaces the pool of the peer with the given ID by one that holds only messages. It relays none of them.
func (n *Network) RestartPeer(id string, messages ...gossip.Message) {
	index := n.endpoints[id].nodeIndex
	n.nodes[index].pool, n.digests[index] = peer.NewGenerated(&n.history.Peers[index]), peer.Digest{}
	n.nodes[index].pool.Receive(n.now, math.MaxUint32, messages)
}
