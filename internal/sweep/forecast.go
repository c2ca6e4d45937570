package sweep

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gossipmap/internal/sweep/infer"
)

const (
	// forecastLifetime is the least probing time after which the churn is measured again.
	forecastLifetime = 10 * time.Second
	// highRisk is the expected number of reopened links above which the instant waits for a refresh.
	highRisk = 0.03
	// churnSampleCount is the number of links that a batch may probe again whatever the risk. A
	// sweep sees links close in no other way before the instant.
	churnSampleCount = 400
	// maxRefreshCount bounds the requests for one batch, and with them its planning time.
	maxRefreshCount = 150_000
	// exposureSampleCount bounds the links that each forecast reads.
	exposureSampleCount = 30_000
	// minExposureWeight keeps the links without risk from being left to the very end of a pass.
	minExposureWeight = 0.1
	// passDelayShare is the mean time from the instant to a risky link's second proof, as a share of the pass.
	passDelayShare = 0.5
)

// riskForecast predicts the reopened links of a map whose instant is now, and orders the proofs
// by that risk. The zero value measures the churn when it is first used.
type riskForecast struct {
	// exclusiveOnly is the argument of State.MeasureChurn.
	exclusiveOnly bool
	expiresAt     time.Duration
	rates         churnRates
	// returnRates is parallel to links, which holds the candidates.
	links       []*infer.History
	returnRates []float64
	// meanExposure is the mean of return rate times age of the latest proof, at exposureTime.
	meanExposure float64
	exposureTime time.Time
	// instantRisk is estimateRisk at the instant, when pace.outageTime was instantOutageTime.
	instantRisk       float64
	instantOutageTime time.Duration
}

func (f *riskForecast) update(s *sequencer) {
	if f.expiresAt <= s.pace.probingTime {
		f.expiresAt, f.exposureTime = s.pace.probingTime+max(forecastLifetime, s.pace.probingTime/8), time.Time{}
		previousRate := f.rates.closureRate
		f.rates, f.links = estimateChurnRates(s.Engine, f.exclusiveOnly), listCandidates(&s.state)
		// During a pass the rate seems to fall, because a closure shows later than a proof.
		f.rates.closureRate = max(f.rates.closureRate, math.Sqrt(f.rates.closureRate*previousRate), s.knownClosureRate)
		f.returnRates = f.rates.listReturnRates(f.links)
	}
}

func (f *riskForecast) getAge(link *infer.History) time.Duration {
	if !link.IsOpen() {
		return 0
	}
	return max(0, f.exposureTime.Sub(link.GetLatestTrialTime()))
}

func (f *riskForecast) getExposure(index int) float64 {
	return f.returnRates[index] * f.getAge(f.links[index]).Seconds()
}

func (f *riskForecast) convertExposure(s *sequencer, totalExposure float64) float64 {
	return reopenedCountMargin * f.rates.closureRate * totalExposure * s.estimateProofDistance()
}

// estimateProofDistance returns the mean seconds between the instant and a proof of the pass next to it.
func (s *sequencer) estimateProofDistance() float64 {
	return resultDelay.Seconds() + passDelayShare*s.estimatePassTime().Seconds()
}

func (f *riskForecast) estimateRisk(s *sequencer) float64 {
	f.update(s)
	if now := s.state.GetTime(); !now.Equal(f.exposureTime) {
		stride := 1 + len(f.links)/exposureSampleCount
		f.exposureTime, f.meanExposure = now, 0
		for index := 0; index < len(f.links); index += stride {
			f.meanExposure += f.getExposure(index) * float64(stride) / float64(len(f.links))
		}
	}
	return f.convertExposure(s, f.meanExposure*float64(len(f.links)))
}

// estimateRefreshedRisk is estimateRisk after a whole refresh. It is 0 while too few links are known to tell.
func (f *riskForecast) estimateRefreshedRisk(s *sequencer) float64 {
	if !s.work.isInTail() && !s.hasInstant() {
		return 0
	}
	f.update(s)
	rateSum := 0.0
	for _, rate := range f.returnRates {
		rateSum += rate
	}
	return f.convertExposure(s, rateSum*s.estimateProofDistance())
}

func (f *riskForecast) isRiskHigh(s *sequencer) bool {
	return f.estimateRisk(s) > s.getHighRisk()
}

func (e *Engine) getHighRisk() float64 {
	return max(math.SmallestNonzeroFloat64, min(highRisk, e.record.Settings.MaxFalseLinks*2/3))
}

func (f *riskForecast) isRiskNegligible(s *sequencer) bool {
	return f.estimateRisk(s) <= negligibleRisk && !f.isRiskHigh(s)
}

// listRefreshes requests another first proof of all links if isAll or if the risk matters, and
// otherwise of a random sample. A request gains in proportion to the link's exposure.
func (f *riskForecast) listRefreshes(s *sequencer, isAll bool) (requests []request) {
	stride, table := 1+len(f.links)/maxRefreshCount, s.state.GetTable()
	if f.isRiskNegligible(s) && !isAll {
		stride = 1 + len(f.links)/churnSampleCount
	}
	for index := s.random.IntN(stride); index < len(f.links); index += stride {
		link := f.links[index]
		if f.getAge(link) <= resultDelay || s.surveyor.isPending(link) {
			continue
		}
		// A strict probe that is released after the instant is a second proof.
		proof := newReversedProof(link, float64(max(len(table.GetNeighbors(link.A)), len(table.GetNeighbors(link.B)))) <= strictLoadLimit)
		proof.Weight = f.weighExposure(index)
		requests = append(requests, request{Proof: proof, probeCount: 1, needsExclusiveBatch: s.needsExclusiveProofs()})
	}
	return requests
}

func (f *riskForecast) weighExposure(index int) float32 {
	return float32(minExposureWeight + f.getExposure(index)/max(f.meanExposure, math.SmallestNonzeroFloat32))
}

// orderSecondProofs returns the plan.Proof.Weight of each link's second proof. It must be called at
// the instant. The riskiest links go first. That order costs layers, so its strength follows the risk.
func (f *riskForecast) orderSecondProofs(s *sequencer) func(*infer.History) float32 {
	f.instantRisk, f.instantOutageTime = f.estimateRisk(s), s.pace.outageTime
	exponent := min(1, f.instantRisk/s.getHighRisk())
	atInstant := *f
	return func(link *infer.History) float32 {
		index, found := slices.BinarySearchFunc(atInstant.links, link, func(a, b *infer.History) int { return int(cmp.Or(a.A-b.A, a.B-b.B)) })
		if !found || atInstant.getAge(link) == 0 {
			return 1
		}
		return float32(math.Pow(float64(atInstant.weighExposure(index)), exponent))
	}
}

// isOutageTooLong reports whether the time without batches since the instant takes the risk of the
// remaining second proofs above the limit. They are then of more use as the refresh before a later instant.
func (f *riskForecast) isOutageTooLong(s *sequencer) bool {
	outage := s.pace.outageTime - f.instantOutageTime
	addedRisk := reopenedCountMargin * f.rates.closureRate * f.meanExposure * float64(s.work.unfinishedCount) * (outage + maxBatchPeriod).Seconds()
	return outage > 0 && f.instantRisk < s.record.Settings.MaxFalseLinks && f.instantRisk+addedRisk > s.record.Settings.MaxFalseLinks
}

// listCandidates returns the open histories in the order of State.Histories.
func listCandidates(state *infer.State) []*infer.History {
	links := make([]*infer.History, 0, state.GetTable().GetCandidateCount())
	for history := range state.Histories() {
		if history.IsOpen() {
			links = append(links, history)
		}
	}
	return links
}
