package sweep

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/failpoint"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/infer"
	"gossipmap/snapshot"
)

// linksPerTask is the number of links whose proofs one core collects at a time.
const linksPerTask = 4096

// provedLink is a link with two independent proofs that rest on confirmed absences only.
type provedLink struct {
	*infer.History
	evidence []snapshot.Evidence
	// transits holds all proofs of the link.
	transits []delay.Transit
	delay    snapshot.Delay
}

// BuildSnapshot returns the map, with Number 0, for a window that closes at end. An error
// is a refusal, and its text is the reason. The links and absences depend only on the
// sweep's record and the applied events.
func (e *Engine) BuildSnapshot(end time.Time) (*snapshot.Snapshot, error) {
	if err := cmp.Or(e.checkAssumptions(), e.checkMeasurements()); err != nil {
		return nil, err
	}
	links, candidateCount := e.collectProvedLinks()
	links = e.estimateDelays(links)
	if 2*len(links) < candidateCount {
		return nil, fmt.Errorf("only %d of %d candidate links have two independent proofs", len(links), candidateCount)
	}
	relayCount, falseLinkCount := e.estimateRelayRisk()
	if limit := e.record.Settings.MaxFalseLinks; falseLinkCount > limit {
		return nil, fmt.Errorf("about %.0f hidden relays are expected to leave %.3g false links, which exceeds max_false_links (%g)", relayCount, falseLinkCount, limit)
	}
	result := &snapshot.Snapshot{
		FormatVersion: snapshot.FormatVersion,
		Sweep:         e.record.ID,
		Settings:      e.record.Settings,
		Window: snapshot.Window{
			Start:   snapshot.NewTime(e.record.StartedAt),
			Instant: snapshot.NewTime(e.state.GetInstant()),
			End:     max(snapshot.NewTime(end), snapshot.NewTime(e.state.GetTime())),
		},
		Coverage: snapshot.Coverage{
			EstimatedHiddenRelays: relayCount, ExpectedFalseLinks: falseLinkCount,
			AbsenceHorizonMs: convertToMilliseconds(e.record.Settings.AbsenceHorizon),
		},
		Peers: e.buildPeers(),
		Links: e.buildLinks(links),
	}
	e.describeCoverage(result, links)
	result.Quality = e.gradeSnapshot(result, candidateCount)
	return result, nil
}

// collectProvedLinks returns the proved links in the order of State.Histories, and the number
// of candidate links between listed peers that were never shown absent.
func (e *Engine) collectProvedLinks() (links []provedLink, candidateCount int) {
	links = make([]provedLink, 0, e.state.GetTable().GetCandidateCount())
	isListed := e.state.GetRoster().Listed
	for history := range e.state.Histories() {
		if !history.IsOpen() || !e.state.IsPeer(history.A) || !e.state.IsPeer(history.B) {
			continue
		}
		if links = append(links, provedLink{History: history}); !history.IsReopened() && isListed[history.A] && isListed[history.B] {
			candidateCount++
		}
	}
	parallel.ProcessRanges(len(links), linksPerTask, func(start, end int) {
		var proofs []infer.Proof
		for index := start; index < end; index++ {
			proofs = e.state.AppendConfirmedProofs(proofs[:0], links[index].History)
			e.citeProofs(&links[index], proofs)
		}
	})
	return slices.DeleteFunc(links, func(link provedLink) bool { return link.evidence == nil }), candidateCount
}

// citeProofs sets the evidence and the transits of link, if two of proofs are independent.
func (e *Engine) citeProofs(link *provedLink, proofs []infer.Proof) {
	citations, found := e.state.SelectCitations(proofs)
	if !found {
		return
	}
	link.evidence = []snapshot.Evidence{e.state.BuildEvidence(citations[0]), e.state.BuildEvidence(citations[1])}
	link.transits = make([]delay.Transit, len(proofs))
	for index, proof := range proofs {
		batch, layer := proof.GetLayer()
		link.transits[index] = delay.Transit{Batch: batch, Layer: layer, Source: proof.Source, Sink: proof.Sink}
	}
}

// estimateDelays sets the delay of each link.
func (e *Engine) estimateDelays(links []provedLink) []provedLink {
	transits := make([][]delay.Transit, len(links))
	for index := range links {
		transits[index] = links[index].transits
	}
	for index, estimate := range e.estimator.Estimate(transits) {
		links[index].delay = estimate
	}
	return links
}

func (e *Engine) buildLinks(proved []provedLink) []snapshot.Link {
	links, peers := make([]snapshot.Link, len(proved)), e.state.GetRoster().Peers
	for index, link := range proved {
		if failpoint.IsActive("one-probe") {
			link.evidence = link.evidence[:1]
		}
		links[index] = snapshot.Link{A: peers[link.A].ID, B: peers[link.B].ID, Delay: link.delay, Evidence: link.evidence}
	}
	return links
}

// buildPeers returns the roster with the results of calibration, and without statuses.
func (e *Engine) buildPeers() []snapshot.Peer {
	entries := e.state.GetRoster().Peers
	peers := make([]snapshot.Peer, len(entries))
	for index, entry := range entries {
		peer := &peers[index]
		peer.ID, peer.Region = entry.ID, entry.Region
		switch tested := e.state.GetCalibration(measurement.PeerIndex(index)); {
		case tested == nil:
		case tested.AliasOf == nil:
			peer.Rules = tested.Rules
		default:
			peer.AliasOf = entries[*tested.AliasOf].ID
			peers[*tested.AliasOf].Aliases = append(peers[*tested.AliasOf].Aliases, entry.ID)
		}
	}
	return peers
}
