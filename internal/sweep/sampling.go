package sweep

import (
	"slices"
	"time"

	"gossipmap/internal/sweep/infer"
)

const (
	// maxSamplingTime bounds the probing time of all sampling phases of a sweep.
	maxSamplingTime = 5 * time.Minute
	// sampledRiskShare of max_false_links is the target of sampling.
	sampledRiskShare = 0.9
	// minBoundRatio is the ratio of the closure rate's bound to its estimate below which sampling gains too little.
	minBoundRatio = 1.1
	// A sweep does not sample if provedMap.likelyRisk, which sampling cannot lower, is maxSampledRiskRatio times the target.
	maxSampledRiskRatio = 2
	// Optional probes end at spareWindowShare of max_window.
	spareWindowShare = 0.6
	// missingSampleShare of the links may lack their probe at the end of a sampling phase.
	missingSampleShare = 0.1
)

// samplingState belongs to the stage that probes all links once more. That lengthens their observation, and so lowers the bound of the closure rate.
type samplingState struct {
	pass      repetition
	linkCount int
	// startedAt is the probing time at the start, and earlierTime that of the sampling stages that have ended.
	startedAt, earlierTime time.Duration
}

func enterSampling(s *sequencer) {
	pass := startLinkPass(s)
	s.sampling = samplingState{pass: pass, linkCount: len(pass.links), startedAt: s.pace.probingTime, earlierTime: s.sampling.earlierTime}
}

// startLinkPass returns a pass over the candidate links between usable members.
func startLinkPass(s *sequencer) repetition {
	usable := s.selectUsableMembers()
	links := slices.DeleteFunc(listCandidates(&s.state), func(link *infer.History) bool { return !usable.Contains(link.A) || !usable.Contains(link.B) })
	return repetition{links: links, startedAt: s.state.GetTime(), earlierBatchCount: s.state.GetBatchCount()}
}

// hasSpareTime reports whether optional probes risk neither max_window nor a long wait for a channel.
func hasSpareTime(s *sequencer) bool {
	elapsed, maxWindow := s.state.GetTime().Sub(s.record.StartedAt), s.record.Settings.MaxWindow
	return (maxWindow == 0 || elapsed.Seconds() < spareWindowShare*maxWindow.Seconds()) && s.channelWait < maxSamplingTime
}

// needsChurnSample reports whether the map would withhold links because their churn is uncertain.
func needsChurnSample(s *sequencer) bool {
	if s.sampling.earlierTime >= maxSamplingTime || !hasSpareTime(s) {
		return false
	}
	proved, err := collectSampledMap(s) // BuildSnapshot reports an error
	if err != nil {
		return false
	}
	target := sampledRiskShare * (s.record.Settings.MaxFalseLinks - proved.twoPathRisk)
	return sumRisks(proved.links)-proved.twoPathRisk > target && proved.likelyRisk-proved.twoPathRisk < maxSampledRiskRatio*target &&
		proved.closureRateBound > minBoundRatio*proved.churn.closureRate
}

// collectSampledMap omits the delays after the first round, because fitting them again for each round costs more than the rounds.
func collectSampledMap(s *sequencer) (*provedMap, error) {
	if s.sampling.earlierTime == 0 {
		return s.collectProvedMap()
	}
	links, _ := s.collectProvedLinks()
	proved, _ := s.assessRisks(links)
	return proved, nil
}

func isSamplingOver(s *sequencer) bool {
	p := &s.sampling
	isComplete := float64(len(p.pass.listRequests(false))) <= missingSampleShare*float64(p.linkCount) && s.state.GetBatchCount() > p.pass.earlierBatchCount
	return isComplete || p.earlierTime+s.pace.probingTime-p.startedAt >= maxSamplingTime || !hasSpareTime(s)
}

func leaveSampling(s *sequencer) { s.sampling.earlierTime += s.pace.probingTime - s.sampling.startedAt }

func listSamplingDemand(s *sequencer) demand {
	return demand{requests: s.sampling.pass.listRequests(s.record.Settings.ExclusiveChannels)}
}
