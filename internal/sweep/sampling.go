package sweep

import (
	"slices"
	"time"

	"gossipmap/internal/sweep/infer"
)

const (
	// maxSamplingTime bounds the probing time of all sampling phases of a sweep.
	maxSamplingTime = 5 * time.Minute
	// sampledRiskShare of max_false_links is the target of sampling. The rest is for the risk that a baseline adds.
	sampledRiskShare = 0.9
	// minBoundRatio is the ratio of the closure rate's bound to its estimate below which sampling gains too little.
	minBoundRatio = 1.2
	// A sweep does not sample if provedMap.likelyRisk, which sampling cannot lower, is maxSampledRiskRatio times the target.
	maxSampledRiskRatio = 2
	// Optional probes end at spareWindowShare of max_window.
	spareWindowShare = 0.6
	// missingSampleShare of the links may lack their probe at the end of a sampling phase.
	missingSampleShare = 0.1
)

// samplingPhase probes all links once more. That lengthens their observation, and so lowers the bound of the closure rate.
type samplingPhase struct {
	pass      repetition
	linkCount int
	// startedAt is the probing time at the start.
	startedAt time.Duration
}

func newSamplingPhase(s *sequencer) *samplingPhase {
	usable := s.selectUsableMembers()
	links := slices.DeleteFunc(listCandidates(&s.state), func(link *infer.History) bool { return !usable.Contains(link.A) || !usable.Contains(link.B) })
	return &samplingPhase{
		pass:      repetition{links: links, startedAt: s.state.GetTime(), earlierBatchCount: s.state.GetBatchCount()},
		linkCount: len(links), startedAt: s.pace.probingTime,
	}
}

// hasSpareTime reports whether optional probes risk neither max_window nor another wait for reused channels.
func hasSpareTime(s *sequencer) bool {
	elapsed, maxWindow := s.state.GetTime().Sub(s.record.StartedAt), s.record.Settings.MaxWindow
	return (maxWindow == 0 || elapsed.Seconds() < spareWindowShare*maxWindow.Seconds()) && s.channelWait < maxSamplingTime
}

// needsChurnSample reports whether the map would withhold links because their churn is uncertain.
func needsChurnSample(s *sequencer) bool {
	proved, err := s.collectProvedMap() // BuildSnapshot reports an error
	if err != nil || s.samplingTime >= maxSamplingTime || !hasSpareTime(s) {
		return false
	}
	target := sampledRiskShare*s.record.Settings.MaxFalseLinks - s.receipts.EstimateFalseLinks()
	return sumRisks(proved.links) > target && proved.likelyRisk < maxSampledRiskRatio*target && proved.closureRateBound > minBoundRatio*proved.churn.closureRate
}

func (p *samplingPhase) chooseNext(s *sequencer) phase {
	samplingTime := s.samplingTime + s.pace.probingTime - p.startedAt
	isComplete := float64(len(p.pass.listRequests(false))) <= missingSampleShare*float64(p.linkCount) && s.state.GetBatchCount() > p.pass.earlierBatchCount
	if !isComplete && samplingTime < maxSamplingTime && hasSpareTime(s) {
		return nil
	}
	s.samplingTime = samplingTime
	return &finishPhase{}
}

func (p *samplingPhase) listDemand(s *sequencer) demand {
	return demand{requests: p.pass.listRequests(s.record.Settings.ExclusiveChannels)}
}
