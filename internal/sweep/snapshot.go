package sweep

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/draft"
	"gossipmap/snapshot"
)

// BuildSnapshot returns the map, with Number 0, for a window that closes at end. An error
// is a measurement.RefusalError. The links and absences depend only on the
// sweep's record and the applied events.
func (e *Engine) BuildSnapshot(end time.Time) (*snapshot.Snapshot, error) {
	if err := cmp.Or(e.checkAssumptions(), e.checkMeasurements()); err != nil {
		return nil, err
	}
	proved, err := e.collectProvedMap()
	if err != nil {
		return nil, err
	}
	if 2*len(proved.links) < proved.candidateCount {
		return nil, measurement.NewRefusal(measurement.RefusalEvidence,
			"only %d of %d candidate links have two independent proofs and a delay", len(proved.links), proved.candidateCount)
	}
	coverage, err := e.estimateRisk(proved)
	var uncertain []provedLink
	if excess := coverage.ExpectedFalseLinks - e.record.Settings.MaxFalseLinks; excess > 0 {
		proved = new(*proved)
		proved.links, uncertain = withholdRiskiest(proved.links, excess)
		coverage, err = e.estimateRisk(proved)
	}
	if err != nil {
		return nil, err
	}
	if 2*len(proved.links) < proved.candidateCount {
		return nil, measurement.NewRefusal(measurement.RefusalEvidence, "only %d of %d candidate links can be published: %d are withheld to keep within max_false_links (%g)",
			len(proved.links), proved.candidateCount, len(uncertain), e.record.Settings.MaxFalseLinks)
	}
	coverage.AbsenceHorizonMs = float64(e.record.Settings.AbsenceHorizon) / float64(time.Millisecond)
	result := &snapshot.Snapshot{
		FormatVersion: snapshot.FormatVersion,
		Sweep:         e.record.ID,
		Settings:      e.record.Settings,
		Provenance:    e.record.Provenance,
		Window: snapshot.Window{
			Start:   snapshot.NewTime(e.record.StartedAt),
			Instant: snapshot.NewTime(e.state.GetInstant()),
			End:     max(snapshot.NewTime(end), snapshot.NewTime(e.state.GetTime())),
		},
		Coverage: coverage,
		Peers:    draft.BuildPeers(e.state.GetRoster(), e.state.GetCalibration),
	}
	result.Links = e.buildLinks(proved.links, result.Peers)
	e.hiddenTask.addHiddenPeers(e, result)
	e.describeCoverage(result, proved.links)
	result.Quality = e.gradeSnapshot(result, proved)
	if len(uncertain) > 0 {
		result.UncertainLinks = e.buildLinks(uncertain, result.Peers)
		result.Quality.AddReason(draft.MissingLinks,
			"%d proved links may have closed and reopened around the instant or be two hidden paths, and are in uncertain_links to keep within max_false_links (%g)",
			len(uncertain), e.record.Settings.MaxFalseLinks)
	}
	return result, nil
}

// buildLinks replaces the ids of the roster with those of peers.
func (e *Engine) buildLinks(proved []provedLink, peers []snapshot.Peer) []snapshot.Link {
	links, entries := make([]snapshot.Link, len(proved)), e.state.GetRoster().Peers
	for index, link := range proved {
		if a, b := entries[link.A].ID, entries[link.B].ID; a != peers[link.A].ID || b != peers[link.B].ID {
			link.evidence = slices.Clone(link.evidence)
			for proofIndex, proof := range link.evidence {
				link.evidence[proofIndex].Source = map[string]string{a: peers[link.A].ID, b: peers[link.B].ID}[proof.Source]
			}
		}
		links[index] = snapshot.Link{A: peers[link.A].ID, B: peers[link.B].ID, Delay: link.delay, Evidence: link.evidence}
	}
	return links
}
