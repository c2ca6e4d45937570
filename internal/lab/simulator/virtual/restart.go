package virtual

import (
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
