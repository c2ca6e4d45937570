package score

import (
	"cmp"
	"math"
	"slices"

	"gossipmap/internal/lab/truth"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

// Recall holds the published share of several sets of true links.
type Recall struct {
	// Stable links are alive throughout the window, and both ends are normal peers.
	Stable Ratio `json:"stable"`
	// LowDegree and HighDegree are the stable links with an end among the lowest
	// quarter and the top 1% of the normal peers, by true degree at the instant.
	LowDegree   Ratio `json:"low_degree"`
	HighDegree  Ratio `json:"high_degree"`
	InterRegion Ratio `json:"inter_region"`
	Slow        Ratio `json:"slow"`
	// Instant is the links between normal peers that are alive at the instant.
	Instant Ratio `json:"instant"`
	// AtInstant is all links that are alive at the instant. Those of hidden peers count if they were correctly inferred.
	AtInstant Ratio `json:"at_instant"`
}

type peerProfile struct {
	region                                  string
	isObservable, isLowDegree, isHighDegree bool
}

// getAbsenceHorizonMs returns the delay above which a link may be stated absent. A map
// that states no horizon has no exemption.
func getAbsenceHorizonMs(coverage snapshot.Coverage) float64 {
	return max(cmp.Or(coverage.AbsenceHorizonMs, math.Inf(1)), minAbsenceHorizonMs)
}

func (r *Report) checkRecall(index *query.Index, peers []truth.Peer, alive []truth.Link) {
	window, maxDelayMs := index.Snapshot.Window, getAbsenceHorizonMs(index.Snapshot.Coverage)
	profiles := buildProfiles(peers, alive)
	for _, link := range alive {
		pair, err := index.GetPair(link.A, link.B) // an error means that the snapshot lacks an end
		isPublished := err == nil && pair.State == query.StateLinked
		r.Recall.AtInstant.addSample(isPublished)
		isTransient := link.Up.After(window.Start.Time()) && !link.IsAliveThroughout(window.Instant.Time(), window.End.Time())
		if err == nil && pair.State == query.StateAbsent && !isTransient && link.DelayMs <= maxDelayMs {
			r.FalseAbsences.addViolation("%q is stated absent, but was linked with a delay of %.1f ms", newPairKey(link.A, link.B), link.DelayMs)
		}
		a, b := profiles[link.A], profiles[link.B]
		if !a.isObservable || !b.isObservable {
			continue
		}
		r.Recall.Instant.addSample(isPublished)
		if link.IsAliveThroughout(window.Start.Time(), window.End.Time()) {
			r.Recall.addStableLink(a, b, link.IsSlow, isPublished)
		}
	}
}

func (r *Recall) addStableLink(a, b peerProfile, isSlow, isPublished bool) {
	r.Stable.addSample(isPublished)
	if a.isLowDegree || b.isLowDegree {
		r.LowDegree.addSample(isPublished)
	}
	if a.isHighDegree || b.isHighDegree {
		r.HighDegree.addSample(isPublished)
	}
	if a.region != b.region {
		r.InterRegion.addSample(isPublished)
	}
	if isSlow {
		r.Slow.addSample(isPublished)
	}
}

// buildProfiles ranks the normal peers that have a link in alive.
func buildProfiles(peers []truth.Peer, alive []truth.Link) map[string]peerProfile {
	degrees := make(map[string]int, len(peers))
	for _, link := range alive {
		degrees[link.A]++
		degrees[link.B]++
	}
	ranked := slices.DeleteFunc(slices.Clone(peers), func(peer truth.Peer) bool {
		return peer.Kind != truth.KindNormal || degrees[peer.ID] == 0
	})
	slices.SortStableFunc(ranked, func(a, b truth.Peer) int { return cmp.Compare(degrees[a.ID], degrees[b.ID]) })
	profiles := make(map[string]peerProfile, len(ranked))
	for rank, peer := range ranked {
		profiles[peer.ID] = peerProfile{
			region: peer.Region, isObservable: true,
			isLowDegree: 4*rank < len(ranked), isHighDegree: 100*(len(ranked)-1-rank) < len(ranked),
		}
	}
	return profiles
}
