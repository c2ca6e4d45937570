package fleet

import (
	"time"

	"gossipmap/internal/measurement"
)

// A path can pass handshakes and pings, and reset the connection on each larger request. A connection is
// flapping from its minLossCount-th loss until it has had none for steadyTime. It then counts as missing.
const minLossCount = 3

type connectionLosses struct {
	count  int
	lastAt time.Time
	// isFlapping is set by updateFlapping.
	isFlapping bool
}

// recordLoss counts a reported failure if the connection was usable before it.
func (p *Prober) recordLoss(peer measurement.PeerIndex, now time.Time) {
	if losses := p.losses[peer]; p.usable.Test(uint(peer)) {
		p.losses[peer] = connectionLosses{losses.count + 1, now, losses.isFlapping}
	}
}

func (p *Prober) isFlapping(peer measurement.PeerIndex) bool { return p.losses[peer].isFlapping }

// hasMostlyFlappingConnections reports whether more connections of the shard are flapping than are steady.
func (p *Prober) hasMostlyFlappingConnections() bool {
	flappingCount, steadyCount := 0, 0
	for peer := range p.shard.EachSet() {
		if p.isFlapping(measurement.PeerIndex(peer)) {
			flappingCount++
		} else if p.usable.Test(peer) {
			steadyCount++
		}
	}
	return flappingCount > steadyCount
}

func (p *Placement) updateFlapping(prober *Prober, now time.Time) {
	for peer, losses := range prober.losses {
		switch {
		case uint(peer) >= uint(len(p.senders)):
		case now.Sub(losses.lastAt) > steadyTime:
			delete(prober.losses, peer)
			p.sortSenders(peer)
		case losses.count >= minLossCount && !losses.isFlapping:
			prober.losses[peer] = connectionLosses{losses.count, losses.lastAt, true}
			p.sortSenders(peer)
		}
	}
}

// CountLostConnections counts the peers whose connection p has lost after since, within steadyTime.
func (p *Prober) CountLostConnections(since time.Time) (count int) {
	for _, losses := range p.losses {
		if losses.lastAt.After(since) {
			count++
		}
	}
	return count
}
