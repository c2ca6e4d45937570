package cut

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/draft"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// maxUnmeasuredShare is the share of the links of a map with the grade good that may lack measured delay bounds.
const maxUnmeasuredShare = 0.01

// isAbsent requires an absence in the nearest round on each side of the instant that has tested the pair.
func (e *Engine) isAbsent(ends pair) bool {
	return e.before.getVerdict(ends) == absent && e.after.getVerdict(ends) == absent
}

// BuildSnapshot returns the map, with Number 0, for a window that closes at end. An error is a measurement.RefusalError.
func (e *Engine) BuildSnapshot(end time.Time) (*snapshot.Snapshot, error) {
	measured := e.selectPeers(func(peer measurement.PeerIndex) bool {
		return e.isMapped(peer) && e.before.listCompletedLayers(peer) != 0 && e.after.listCompletedLayers(peer) != 0
	})
	if expectedCount := e.selectListedPeers().Count(); measured.Count() < 2 || 2*measured.Count() < expectedCount {
		return nil, measurement.NewRefusal(measurement.RefusalEvidence,
			"only %d of the %d listed peers that passed calibration completed a layer on each side of the instant", measured.Count(), expectedCount)
	}
	paths, limit := e.collectHiddenPaths(), e.record.Settings.MaxFalseLinks
	relayRisk, relayCount := estimateFalseLinks(paths, len(e.listRounds())), e.countHiddenRelays(paths)
	if relayRisk > limit {
		return nil, measurement.NewRefusal(sweep.RefusalFalseLinks,
			"hidden peers have faked so many proofs that %.2g false links are expected, which exceeds max_false_links (%g)", relayRisk, limit)
	}
	proved := e.listProvedLinks(measured)
	links, uncertain, reopeningRisk := withholdRiskiest(proved, e.estimateReopeningRisks(proved), limit-relayRisk)
	open, candidateCount := e.findOpenPairs(measured, links)
	if 2*len(links) < candidateCount {
		return nil, measurement.NewRefusal(measurement.RefusalEvidence,
			"only %d of %d candidate links have two independent proofs, and %d of those are withheld to keep within max_false_links (%g)",
			len(proved), candidateCount, len(uncertain), limit)
	}
	result := &snapshot.Snapshot{
		FormatVersion: snapshot.FormatVersion, Sweep: e.record.ID, Settings: e.record.Settings, Provenance: e.record.Provenance,
		Window: snapshot.Window{
			Start: snapshot.NewTime(e.record.StartedAt), Instant: snapshot.NewTime(e.instant), End: max(snapshot.NewTime(end), snapshot.NewTime(e.resultAt)),
		},
		Coverage: snapshot.Coverage{
			ExpectedFalseLinks: relayRisk + reopeningRisk, EstimatedHiddenRelays: float64(relayCount), HiddenRelayBounds: &snapshot.CountBounds{Lower: relayCount},
			HiddenPeerInference: &snapshot.Inference{Status: snapshot.InferenceUnsupported},
			AbsenceHorizonMs:    float64(e.record.Settings.AbsenceHorizon) / float64(time.Millisecond),
		},
		Peers: draft.BuildPeers(&e.roster, func(peer measurement.PeerIndex) *measurement.PeerCalibration { return e.calibrations[peer] }),
		Links: make([]snapshot.Link, len(links)),
	}
	estimator := e.delays.newEstimator(e.record.Settings.MaxLinkDelay)
	for index, ends := range links {
		result.Links[index] = e.buildLink(ends, result.Peers, estimator)
	}
	open.DescribeCoverage(result, links)
	result.Quality = e.gradeSnapshot(result, candidateCount)
	unmeasured := slices.DeleteFunc(slices.Clone(links), func(ends pair) bool { return len(e.delays.ranges[ends]) > 1 })
	if float64(len(unmeasured)) > max(1, maxUnmeasuredShare*float64(len(links))) {
		result.Quality.AddReason(draft.ImpreciseDelays, "%d of the %d links have under 2 delay samples, so their bounds reach from 0 to max_link_delay", len(unmeasured), len(links))
	}
	for _, ends := range uncertain {
		result.UncertainLinks = append(result.UncertainLinks, e.buildLink(ends, result.Peers, estimator))
	}
	if len(uncertain) > 0 {
		result.Quality.AddReason(draft.MissingLinks,
			"%d proved links may have closed and reopened around the instant, and are in uncertain_links to keep within max_false_links (%g)", len(uncertain), limit)
	}
	return result, nil
}

// findOpenPairs also returns the number of pairs among measured, with links, that the rounds nearest to the instant have passed.
func (e *Engine) findOpenPairs(measured pairs.Set, links []pair) (open *draft.OpenPairs, candidateCount int) {
	var undecided []pair
	peers := slices.Collect(measured.All())
	candidateCount = len(links)
	for index, a := range peers {
		for _, b := range peers[index+1:] {
			ends := pair{a, b}
			if len(links) > 0 && links[0] == ends {
				links = links[1:]
			} else if !e.isAbsent(ends) {
				undecided = append(undecided, ends)
				if e.before.getVerdict(ends) == passed && e.after.getVerdict(ends) == passed {
					candidateCount++
				}
			}
		}
	}
	return &draft.OpenPairs{Listed: slices.Clone(measured), VisitPairs: func(visit func(a, b measurement.PeerIndex)) {
		for _, ends := range undecided {
			visit(ends[0], ends[1])
		}
	}}, candidateCount
}

func (e *Engine) buildLink(ends pair, peers []snapshot.Peer, estimator *delayEstimator) snapshot.Link {
	link := snapshot.Link{A: peers[ends[0]].ID, B: peers[ends[1]].ID, Delay: estimator.estimateDelay(ends)}
	first, second, _ := e.findProofs(ends)
	for _, cited := range []proof{first, second} {
		link.Evidence = append(link.Evidence, snapshot.Evidence{
			ObservationID: cited.observation.ID(), BatchID: cited.round.ID, Prober: cited.observation.Prober,
			ReleasedAt: snapshot.NewTime(cited.round.ReleasedAt), ObservedAt: snapshot.NewTime(cited.round.CheckedAt),
			Layer: int(cited.layer), Source: peers[ends[0]+ends[1]-cited.origin].ID, Kind: snapshot.ProofCut,
		})
	}
	return link
}

func (e *Engine) gradeSnapshot(result *snapshot.Snapshot, candidateCount int) snapshot.Quality {
	graded := e.selectPeers(func(peer measurement.PeerIndex) bool {
		tested := e.calibrations[peer]
		return tested != nil && tested.AliasOf == nil && (e.roster.Listed[peer] || e.after.listCompletedLayers(peer) != 0)
	})
	decided := e.selectPeers(func(peer measurement.PeerIndex) bool { return !result.Peers[peer].UndecidedByDefault })
	untestedCount := e.before.countUntestedPairs(decided) + e.after.countUntestedPairs(decided)
	unprobedCount := untestedCount * int64(candidateCount) / max(1, draft.CountPairs(decided.Count()))
	quality := draft.GradeCompleteness(result, &e.roster, graded, candidateCount, int(unprobedCount))
	replacing := e.selectPeers(func(peer measurement.PeerIndex) bool {
		return e.calibrations[peer] != nil && e.calibrations[peer].ReplacesEqual
	})
	if replacing.Count() > 0 {
		quality.AddReason(draft.FalseLinks, "%d listed peers replace a version by an equal one, so their neighbors can appear to be linked", replacing.Count())
	}
	var halfWidths, estimates []float64
	for _, link := range result.Links {
		halfWidths, estimates = append(halfWidths, (link.Delay.Upper-link.Delay.Lower)/2), append(estimates, link.Delay.Estimate)
	}
	if reason := delay.DescribeImprecision(halfWidths, estimates); reason != "" {
		quality.AddReason(draft.ImpreciseDelays, "%s", reason)
	}
	return quality
}
