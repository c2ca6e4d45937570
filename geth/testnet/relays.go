package testnet

import (
	"fmt"
	"math/rand/v2"
	"time"

	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/truth"
)

// Relay is a hidden node with exactly two links, which have these delays.
type Relay [2]time.Duration

// addRelays puts each group of relays between its own pair of listed peers without a link.
func addRelays(model *network.Network, groups [][]Relay, random *rand.Rand) error {
	isLinked := map[[2]int32]bool{}
	for _, link := range model.Links {
		isLinked[[2]int32{link.A, link.B}] = true
	}
	var unlinked [][2]int32
	for _, b := range model.Peers {
		for _, a := range model.Peers[:b.Index] {
			if ends := [2]int32{a.Index, b.Index}; a.Kind == truth.KindNormal && b.Kind == truth.KindNormal && !isLinked[ends] {
				unlinked = append(unlinked, ends)
			}
		}
	}
	if len(unlinked) < len(groups) {
		return fmt.Errorf("%d pairs of listed peers have no link, expected at least %d", len(unlinked), len(groups))
	}
	for groupIndex, pairIndex := range random.Perm(len(unlinked))[:len(groups)] {
		for _, delays := range groups[groupIndex] {
			index := int32(len(model.Peers))
			model.Peers = append(model.Peers, network.Peer{Index: index, ID: fmt.Sprint("relay", index), Kind: truth.KindUnreachable, Left: network.Never})
			for side, end := range unlinked[pairIndex] {
				model.Links = append(model.Links, network.Link{Index: int32(len(model.Links)), A: end, B: index, Delay: delays[side], Down: network.Never})
			}
		}
	}
	return nil
}
