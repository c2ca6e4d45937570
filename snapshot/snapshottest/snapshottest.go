// Package snapshottest builds synthetic snapshots for tests and benchmarks.
package snapshottest

import (
	"fmt"
	"math/rand/v2"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// The size of the network that the mapper is designed for.
const (
	FullPeerCount = 15_000
	FullLinkCount = 130_000
)

const (
	windowStart = snapshot.Time(1_800_000_000_000_000)
	halfWindow  = snapshot.Time(2 * time.Minute / time.Microsecond)
)

// New returns snapshot 1 with the given measured peers and links between them.
func New(peerIDs []string, links ...[2]string) *snapshot.Snapshot {
	s := &snapshot.Snapshot{
		FormatVersion:  snapshot.FormatVersion,
		Number:         1,
		Sweep:          1,
		Window:         snapshot.Window{Start: windowStart, Instant: windowStart + halfWindow, End: windowStart + 2*halfWindow},
		UndecidedPairs: [][2]string{},
	}
	regions := []string{"europe", "asia", "north-america"}
	for i, id := range peerIDs {
		s.Peers = append(s.Peers, snapshot.Peer{ID: id, Region: regions[i%len(regions)], Status: snapshot.StatusMeasured})
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, ends := range links {
		microseconds := float64(5000 + random.IntN(200_000))
		s.Links = append(s.Links, snapshot.Link{
			A: ends[0], B: ends[1],
			Delay:    snapshot.Delay{Estimate: microseconds / 1000, Lower: (microseconds - 4000) / 1000, Upper: (microseconds + 3000) / 1000},
			Evidence: []snapshot.Evidence{newEvidence(random, ends[0], s.Window.Start), newEvidence(random, ends[1], s.Window.Instant)},
		})
	}
	return s
}

func newEvidence(random *rand.Rand, source string, earliest snapshot.Time) snapshot.Evidence {
	const batchPeriod = 1_500_001
	releasedAt := earliest + snapshot.Time(1+random.IntN(70))*batchPeriod
	observation := measurement.Observation{
		Sweep: 1, Batch: measurement.BatchID((releasedAt - windowStart) / batchPeriod), Prober: fmt.Sprintf("p%d", random.IntN(60)),
	}
	return snapshot.Evidence{
		ObservationID: observation.ID(), BatchID: observation.Batch, Prober: observation.Prober,
		ReleasedAt: releasedAt, ObservedAt: releasedAt + snapshot.Time(random.IntN(900_000)),
		Layer: random.IntN(6), Source: source, Kind: snapshot.ProofStrict,
	}
}

// NewRandom returns a uniform random graph. linkCount must not exceed the number of pairs.
func NewRandom(peerCount, linkCount int, seed uint64) *snapshot.Snapshot {
	peerIDs := make([]string, peerCount)
	for i := range peerIDs {
		peerIDs[i] = fmt.Sprintf("peer-%011d", i)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	seen := make(map[[2]int]bool, linkCount)
	links := make([][2]string, 0, linkCount)
	for len(links) < linkCount {
		a, b := random.IntN(peerCount), random.IntN(peerCount)
		if a < b && !seen[[2]int{a, b}] {
			seen[[2]int{a, b}] = true
			links = append(links, [2]string{peerIDs[a], peerIDs[b]})
		}
	}
	return New(peerIDs, links...)
}

// WithholdLinks makes the first linkCount links of s uncertain.
func WithholdLinks(s *snapshot.Snapshot, linkCount int) {
	for _, link := range s.Links[:linkCount] {
		s.UncertainLinks = append(s.UncertainLinks, link)
		s.UndecidedPairs = append(s.UndecidedPairs, [2]string{link.A, link.B})
	}
	s.Links = s.Links[linkCount:]
}

// AddHiddenPeer adds an inferred peer that is linked to the given peers of s.
func AddHiddenPeer(s *snapshot.Snapshot, id string, neighborIDs ...string) {
	hidden := snapshot.HiddenPeer{ID: id}
	for _, neighborID := range neighborIDs {
		link := New(nil, [2]string{id, neighborID}).Links[0]
		for index := range link.Evidence {
			link.Evidence[index].Kind, link.Evidence[index].Source = snapshot.ProofInferred, s.Peers[index].ID
		}
		hidden.Links = append(hidden.Links, snapshot.HiddenLink{Peer: neighborID, Delay: link.Delay, Evidence: link.Evidence})
	}
	s.Coverage.HiddenPeerInference = &snapshot.Inference{Status: snapshot.InferenceDone, EstimatedPrecision: 0.996}
	s.SetHiddenPeers(append(s.HiddenPeers, hidden))
}
