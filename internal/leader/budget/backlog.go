package budget

import (
	"slices"
	"time"
)

const (
	// maxExcessProbability bounds the chance that a peer relays hits of more batches in one flood
	// window than its backlog counts.
	maxExcessProbability = 1e-9
	// minHitProbability applies at every age within the reserve, for slow links that have not shown yet.
	minHitProbability = 1e-6
	// One vanished peer in relayingInverse is assumed to go on relaying.
	relayingInverse = 10
)

// Backlog holds the replacements of earlier batches that each peer can relay in one flood window.
// Its last element stands for the peers outside the roster.
type Backlog []int

// AddLoad adds the replacements of load.
func (b Backlog) AddLoad(load *Load) {
	for peer := range b {
		if peer < len(load.Replacements) {
			b[peer] += int(load.Replacements[peer])
		} else {
			b[peer] += load.UnlistedReplacements
		}
	}
}

// CountBacklog returns the replacements that can share a flood window with a burst at startAt or
// later, which follows the queued batches.
//
// A link delivers one burst in a window, so hits of different batches come over different links,
// whose delays are independent. For each age, the measured rates therefore bound how many of the
// batches from that age on hit one peer together. A peer counts its fullest batches within those bounds.
func (g *Guard) CountBacklog(peerCount int, startAt time.Time, queued ...Load) Backlog {
	return g.countBacklog(peerCount, maxExcessProbability, startAt, queued)
}

// RecountCopiers lowers the backlog of the copiers of an exclusive batch, if they are few. Together they then carry the
// risk that all other peers do. Each is a member that has vanished or a peer that may keep channels, and few of those relay.
func (g *Guard) RecountCopiers(backlog Backlog, copiers []int, startAt time.Time, queued ...Load) {
	peerCount := len(backlog) - 1
	if len(copiers) == 0 || len(copiers)*relayingInverse > peerCount {
		return
	}
	lowered := g.countBacklog(peerCount, maxExcessProbability*float64(relayingInverse*peerCount/len(copiers)), startAt, queued)
	for _, peer := range copiers {
		backlog[peer] = lowered[peer]
	}
}

func (g *Guard) countBacklog(peerCount int, excessProbability float64, startAt time.Time, queued []Load) Backlog {
	windowStart := startAt.Add(-g.Spacing)
	// excessProbabilities[n] is the chance that more than n of the batches so far hit a peer.
	// fullest[n] holds, for each peer, the replacements of its counted batch of rank n.
	var excessProbabilities []float64
	var fullest []Backlog
	open := make(Backlog, peerCount+1)
	for _, release := range g.predictReleases(startAt, queued) {
		if release.LayerCount == 0 || g.IsSettled(release, startAt) {
			continue
		}
		probability := max(minHitProbability, g.Rates.estimateProbability(windowStart.Sub(release.GetReserveStart())+g.Slack)) // the rates include the jitter
		excessProbabilities = addEvent(excessProbabilities, probability)
		if excessProbabilities[len(fullest)] > excessProbability {
			fullest = append(fullest, make(Backlog, len(open)))
		}
		open.setOpenRoles(release, windowStart)
		for _, counted := range fullest {
			for peer, count := range open {
				counted[peer], open[peer] = max(counted[peer], count), min(counted[peer], count)
			}
		}
	}
	backlog := make(Backlog, len(open))
	for _, counted := range fullest {
		for peer, count := range counted {
			backlog[peer] += count
		}
	}
	return backlog
}

// addEvent adds an independent event to those of which more than n occur with excessProbabilities[n].
func addEvent(excessProbabilities []float64, probability float64) []float64 {
	excessProbabilities, previous := append(excessProbabilities, 0), 1.0
	for count, current := range excessProbabilities {
		excessProbabilities[count], previous = current+probability*(previous-current), current
	}
	return excessProbabilities
}

// setOpenRoles sets b to the replacements of release that were not seen before windowStart.
func (b Backlog) setOpenRoles(release *Release, windowStart time.Time) {
	clear(b)
	b.AddLoad(&release.Load)
	for _, hit := range release.Hits {
		if hit.At.Before(windowStart) {
			b[hit.Peer]--
		}
	}
}

// CountCopierDepth returns the number of batches in the backlog of one copier among peerCount peers, while batches follow each other without a pause.
func (g *Guard) CountCopierDepth(peerCount int, now time.Time) int {
	idle := *g
	idle.Releases = nil
	loads := slices.Repeat([]Load{{LayerCount: 1, UnlistedReplacements: 1}}, int(g.HitReserve/g.Spacing)+1)
	return idle.countBacklog(0, maxExcessProbability*float64(relayingInverse*peerCount), now, loads)[0]
}
