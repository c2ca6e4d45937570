package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/snapshot"
)

// This file has the rules of a sweep with Settings.CutLayers. A peer completes a layer if it is a source and has an answer.
// A round tests a pair in the layers that both peers have completed, and shows it absent if one of their answers lacks the other's version.
//
// A link needs a proof on each side of the instant, with each end as the origin and from different probers, and no absence in any round.
// The last round before the instant must have tested it.
// An absent pair needs an absence in the nearest round on each side that has tested it.

// These values are part of the released rules.
const (
	maxCutLayerCount = 3
	// receiptLifetime is how long a peer remembers a rejected version.
	receiptLifetime = 4 * time.Minute
)

// cutRound is a round of cut layers.
type cutRound struct {
	*measurement.Batch
	// answers holds those of the sources, by peer and layer.
	answers [][maxCutLayerCount][]cutAnswer
}

type cutAnswer struct {
	observation *measurement.Observation
	received    []peerIndex
}

func (v *Verifier) applyCutResult(result *measurement.Result) error {
	record := result.Batch
	if record.ID <= v.lastCutBatch {
		return fmt.Errorf("it follows batch %d", v.lastCutBatch)
	}
	v.lastCutBatch = record.ID
	if record.CutRound == nil { // a delay round proves nothing
		return nil
	}
	if err := v.validateCutRound(record); err != nil {
		return err
	}
	round := &cutRound{Batch: record, answers: make([][maxCutLayerCount][]cutAnswer, record.PeerCount)}
	for _, observation := range result.Observations {
		for _, answer := range observation.CutAnswers {
			if int(answer.Layer) >= len(record.CutRound.Layers) || !isPeerList([]peerIndex{answer.Peer}, record.PeerCount) || !isPeerList(answer.Received, record.PeerCount) {
				return fmt.Errorf("observation %s has a malformed answer of peer index %d in layer %d", observation.ID(), answer.Peer, answer.Layer)
			}
			if answers := &round.answers[answer.Peer][answer.Layer]; containsPeer(record.CutRound.Layers[answer.Layer].Sources, answer.Peer) {
				*answers = append(*answers, cutAnswer{observation, answer.Received})
			}
		}
	}
	v.cutRounds = append(v.cutRounds, round)
	return nil
}

// isPeerList reports whether peers is in ascending order, and has only indexes below peerCount.
func isPeerList(peers []peerIndex, peerCount int) bool {
	return len(peers) == 0 || slices.IsSorted(peers) && peers[0] >= 0 && int(peers[len(peers)-1]) < peerCount
}

func (v *Verifier) validateCutRound(record *measurement.Batch) error {
	round, horizon := record.CutRound, v.settings.AbsenceHorizon
	times := []time.Time{record.ReleasedAt, round.LeadStartedAt, round.LeadEndedAt, round.SpreadAt, round.QueriedAt, record.CheckedAt}
	switch lead, wait := round.LeadEndedAt.Sub(round.LeadStartedAt), round.QueriedAt.Sub(round.SpreadAt); {
	case len(round.Layers) > maxCutLayerCount:
		return fmt.Errorf("it has %d cut layers, but the limit is %d", len(round.Layers), maxCutLayerCount)
	case !slices.IsSortedFunc(times, time.Time.Compare):
		return errors.New("its times are not in order")
	case min(lead, wait) < horizon:
		return fmt.Errorf("its lead is %s and its horizon %s, but absence_horizon_ns is %s", lead, wait, horizon)
	case len(record.Observations) > 0 && record.CheckedAt.Sub(record.ReleasedAt) > receiptLifetime:
		return fmt.Errorf("it was checked %s after its release, but receipts last for %s", record.CheckedAt.Sub(record.ReleasedAt), receiptLifetime)
	}
	for index, layer := range round.Layers {
		isValid := isPeerList(layer.Origins, record.PeerCount) && isPeerList(layer.Delayed, record.PeerCount) && isPeerList(layer.Sources, record.PeerCount)
		if !isValid || slices.ContainsFunc(layer.Origins, func(peer peerIndex) bool { return containsPeer(layer.Delayed, peer) }) {
			return fmt.Errorf("layer %d has a malformed list of peers, or a peer with two roles", index)
		}
	}
	return nil
}

func (r *cutRound) testPair(a, b peerIndex) (isTested, isAbsent bool) {
	lacksVersion := func(answers []cutAnswer, owner peerIndex) bool {
		return slices.ContainsFunc(answers, func(answer cutAnswer) bool { return !containsPeer(answer.received, owner) })
	}
	for layer := 0; layer < maxCutLayerCount && int(max(a, b)) < r.PeerCount && !isAbsent; layer++ {
		if answersA, answersB := r.answers[a][layer], r.answers[b][layer]; len(answersA) > 0 && len(answersB) > 0 {
			isTested, isAbsent = true, lacksVersion(answersA, b) || lacksVersion(answersB, a)
		}
	}
	return isTested, isAbsent
}

// hasPassedCalibration is false for an alias too.
func (v *Verifier) hasPassedCalibration(peer peerIndex) bool {
	state := &v.peers[peer]
	return state.calibration != nil && !state.calibration.HasFailed && !state.isAlias()
}

// checkCutRounds checks the window and the absences.
func (v *Verifier) checkCutRounds(c *claims) error {
	var before, after []*cutRound
	for _, round := range v.cutRounds {
		switch {
		case snapshot.NewTime(round.ReleasedAt) < c.Window.Start || snapshot.NewTime(round.CheckedAt) > c.Window.End:
			return fmt.Errorf("batch %d is not within the window %+v", round.ID, c.Window)
		case round.CheckedAt.Before(v.instant):
			before = slices.Insert(before, 0, round)
		case round.ReleasedAt.After(v.instant):
			after = append(after, round)
		default:
			return fmt.Errorf("batch %d spans the instant", round.ID)
		}
	}
	decided := slices.Collect(selectPeers(len(c.Peers), func(peer peerIndex) bool { return !c.Peers[peer].UndecidedByDefault }).All())
	failures := make([]error, len(decided))
	parallel.ProcessIndexes(len(decided), func(index int) {
		a := decided[index]
		if !v.hasPassedCalibration(a) {
			failures[index] = fmt.Errorf("peer %q has not passed calibration, but is not undecided by default", c.Peers[a].ID)
			return
		}
		for _, b := range decided[index+1:] {
			if c.isAbsent(a, b) && (!isAbsentInFirstTest(before, a, b) || !isAbsentInFirstTest(after, a, b)) {
				failures[index] = fmt.Errorf("the snapshot calls pair %q-%q absent, but the nearest rounds on each side of the instant do not show that", c.Peers[a].ID, c.Peers[b].ID)
				return
			}
		}
	})
	return cmp.Or(failures...)
}

func isAbsentInFirstTest(rounds []*cutRound, a, b peerIndex) bool {
	for _, round := range rounds {
		if isTested, isAbsent := round.testPair(a, b); isTested {
			return isAbsent
		}
	}
	return false
}

func (v *Verifier) checkCutLink(link claimedLink) error {
	if len(link.Evidence) != 2 {
		return fmt.Errorf("it has %d evidence entries, expected 2", len(link.Evidence))
	}
	switch first, second, instant := &link.Evidence[0], &link.Evidence[1], snapshot.NewTime(v.instant); {
	case !v.hasPassedCalibration(link.a) || !v.hasPassedCalibration(link.b):
		return errors.New("an end has not passed calibration")
	case first.Prober == second.Prober:
		return fmt.Errorf("prober %q observed both proofs", first.Prober)
	case first.Source == second.Source:
		return fmt.Errorf("peer %q is the source of both proofs", first.Source)
	case first.ObservedAt >= instant || second.ReleasedAt <= instant:
		return fmt.Errorf("its proofs are not on both sides of the instant %s", instant)
	}
	for index, round := range v.cutRounds {
		isTested, isAbsent := round.testPair(link.a, link.b)
		if isAbsent {
			return fmt.Errorf("batch %d shows it absent", round.ID)
		}
		if !isTested && round.CheckedAt.Before(v.instant) && (index+1 == len(v.cutRounds) || v.cutRounds[index+1].ReleasedAt.After(v.instant)) {
			return fmt.Errorf("batch %d, the last before the instant, has not tested it", round.ID)
		}
	}
	for index := range link.Evidence {
		cited := &link.Evidence[index]
		if err := v.checkCutProof(link, cited); err != nil {
			return fmt.Errorf("proof in layer %d of batch %d: %w", cited.Layer, cited.BatchID, err)
		}
	}
	return nil
}

// checkCutProof requires the receipt of a delayed peer's version at an origin.
func (v *Verifier) checkCutProof(link claimedLink, cited *snapshot.Evidence) error {
	index := slices.IndexFunc(v.cutRounds, func(round *cutRound) bool { return round.ID == cited.BatchID })
	if index < 0 || cited.Layer < 0 || cited.Layer >= len(v.cutRounds[index].CutRound.Layers) {
		return errors.New("the events have no such cut layer")
	}
	round, source, origin := v.cutRounds[index], link.a, link.b
	if cited.Source == link.B {
		source, origin = origin, source
	}
	hasReceipt := func(answer cutAnswer) bool {
		return answer.observation.ID() == cited.ObservationID && answer.observation.Prober == cited.Prober && containsPeer(answer.received, source)
	}
	switch layer := &round.CutRound.Layers[cited.Layer]; {
	case cited.Kind != snapshot.ProofCut || cited.Source != link.A && cited.Source != link.B:
		return fmt.Errorf("its kind is %q and its source %q, expected cut and an end of the link", cited.Kind, cited.Source)
	case cited.ReleasedAt != snapshot.NewTime(round.ReleasedAt) || cited.ObservedAt != snapshot.NewTime(round.CheckedAt):
		return errors.New("its times are not those of the batch")
	case !containsPeer(layer.Delayed, source) || !containsPeer(layer.Origins, origin):
		return errors.New("its source was not delayed, or the other end was no origin")
	case len(round.answers[source][cited.Layer]) == 0:
		return errors.New("its source has not completed the layer")
	case !slices.ContainsFunc(round.answers[origin][cited.Layer], hasReceipt):
		return fmt.Errorf("observation %q of prober %q has no such receipt", cited.ObservationID, cited.Prober)
	}
	return nil
}
