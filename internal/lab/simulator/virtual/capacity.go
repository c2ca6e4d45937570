package virtual

import "gossipmap/internal/lab/truth"

// SetHiddenPoolCapacity limits the pool of each hidden peer, which must be empty, to messageCount messages until its restart.
func (n *Network) SetHiddenPoolCapacity(messageCount int) {
	for index := range n.nodes {
		if n.history.Peers[index].Kind == truth.KindUnreachable {
			n.nodes[index].pool.SetCapacity(messageCount)
		}
	}
}
