package sweep

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/failpoint"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/infer"
	"gossipmap/snapshot"
)

// BuildSnapshot returns the map, with Number 0, for a window that closes at end. An error
// is a refusal, and its text is the reason. The result depends only on the sweep's record,
// the applied events and end.
func (e *Engine) BuildSnapshot(end time.Time) (*snapshot.Snapshot, error) {
	current := e.getWork()
	if err := e.checkMeasurements(); err != nil {
		return nil, err
	}
	risk := current.assessment.EstimateRisk(e.state.SelectPeers(func(peer measurement.PeerIndex) bool {
		return int(peer) < e.corePeerCount && e.canTakeRole(peer)
	}))
	if limit := e.record.Settings.MaxFalseLinks; risk.FalseLinkCount > limit {
		return nil, fmt.Errorf("about %.0f hidden relays are expected to leave %.3g false links, which exceeds max_false_links (%g)",
			risk.RelayCount, risk.FalseLinkCount, limit)
	}
	if candidateCount := e.state.GetTable().GetCandidateCount(); 2*len(current.verified) < candidateCount {
		return nil, fmt.Errorf("only %d of %d candidate links have two independent proofs", len(current.verified), candidateCount)
	}
	published := current.verified
	result := &snapshot.Snapshot{
		FormatVersion: snapshot.FormatVersion,
		Sweep:         e.record.ID,
		Settings:      e.record.Settings,
		Window: snapshot.Window{
			Start:   snapshot.NewTime(e.record.StartedAt),
			Instant: snapshot.NewTime(e.state.GetInstant()),
			End:     max(snapshot.NewTime(end), snapshot.NewTime(e.state.GetTime())),
		},
		Coverage: snapshot.Coverage{EstimatedHiddenRelays: risk.RelayCount, ExpectedFalseLinks: risk.FalseLinkCount},
	}
	proofs, transits := e.collectProofs(published)
	// The estimator does not read the state, whose queries are not safe for concurrent use.
	delays := make(chan []snapshot.Delay, 1)
	go func() { delays <- e.estimator.Estimate(transits) }()
	result.Links = e.buildLinks(published, proofs)
	describeCoverage(result, &e.state, published)
	for index, estimate := range <-delays {
		result.Links[index].Delay = estimate
	}
	return result, nil
}

// checkMeasurements returns an error if the sweep measured too little to be a map.
func (e *Engine) checkMeasurements() error {
	if e.eventError != nil {
		return fmt.Errorf("the sweep has a malformed event: %w", e.eventError)
	}
	if err := e.state.CheckExclusion(); err != nil {
		return fmt.Errorf("%w; if peers do not expire channels after %.0f s, set exclusive_channels to false", err, gossip.ChannelExpiry.Seconds())
	}
	if !e.state.HasInstant() {
		return errors.New("the sweep has no instant")
	}
	listedCount := e.state.GetRoster().CountListed()
	if e.state.SelectPeers(e.state.HasEchoed).Count() == 0 {
		return fmt.Errorf("none of the %d listed peers echoed a marked message", listedCount)
	}
	unreachable := e.state.SelectPeers(func(peer measurement.PeerIndex) bool { return e.state.GetCondition(peer) == infer.Unreachable })
	if 2*unreachable.Count() > listedCount {
		return fmt.Errorf("%d of the %d listed peers answer no prober", unreachable.Count(), listedCount)
	}
	stopped := e.state.SelectPeers(func(peer measurement.PeerIndex) bool {
		return e.state.GetCondition(peer) == infer.Silent && e.state.HasEchoed(peer)
	})
	if 2*stopped.Count() > listedCount {
		return fmt.Errorf("%d of the %d listed peers have stopped relaying", stopped.Count(), listedCount)
	}
	return nil
}

// collectProofs returns the proofs of each link, and the same proofs in the estimator's form.
func (e *Engine) collectProofs(published []*infer.History) ([][]infer.Proof, [][]delay.Transit) {
	proofs, transits := make([][]infer.Proof, len(published)), make([][]delay.Transit, len(published))
	var buffer []infer.Proof
	for index, link := range published {
		buffer = e.state.AppendProofs(buffer[:0], link)
		proofs[index], transits[index] = slices.Clone(buffer), make([]delay.Transit, len(buffer))
		for proofIndex, proof := range buffer {
			batch, layer := proof.GetLayer()
			transits[index][proofIndex] = delay.Transit{Batch: batch, Layer: layer, Source: proof.Source, Sink: proof.Sink}
		}
	}
	return proofs, transits
}

// buildLinks returns the links without their delays. proofs is parallel to published.
func (e *Engine) buildLinks(published []*infer.History, proofs [][]infer.Proof) []snapshot.Link {
	links, peers := make([]snapshot.Link, len(published)), e.state.GetRoster().Peers
	for index, link := range published {
		links[index] = snapshot.Link{A: peers[link.A].ID, B: peers[link.B].ID, Evidence: e.buildEvidence(proofs[index])}
	}
	return links
}

func (e *Engine) buildEvidence(proofs []infer.Proof) []snapshot.Evidence {
	citations, _ := e.state.SelectIndependent(proofs)
	evidence := []snapshot.Evidence{e.state.BuildEvidence(citations[0]), e.state.BuildEvidence(citations[1])}
	if failpoint.IsActive("one-probe") {
		return evidence[:1]
	}
	return evidence
}
