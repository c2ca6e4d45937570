package network

import (
	"math"
	"math/rand/v2"

	"gossipmap/internal/lab/truth"
)

// assignClasses gives each class its share of the initial peers. A peer is in at
// most one class, and the classes of unreachable peers draw first.
func (n *Network) assignClasses(random *rand.Rand) {
	hasClass := make([]bool, len(n.Peers))
	for _, unreachableOnly := range []bool{true, false} {
		var candidates []int
		populationSize := 0.0
		for _, index := range random.Perm(len(n.Peers)) {
			if unreachableOnly && n.Peers[index].Kind != truth.KindUnreachable {
				continue
			}
			if populationSize++; !hasClass[index] {
				candidates = append(candidates, index)
			}
		}
		start, cumulativeShare := 0, 0.0
		for _, class := range n.config.PeerClasses {
			if class.UnreachableOnly != unreachableOnly {
				continue
			}
			cumulativeShare += class.Share
			end := min(len(candidates), int(math.Round(cumulativeShare*populationSize)))
			for _, index := range candidates[start:end] {
				n.Peers[index].Rules, hasClass[index] = n.config.GetClassRules(class), true
			}
			start = end
		}
	}
}
