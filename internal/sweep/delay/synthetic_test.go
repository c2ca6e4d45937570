package delay

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

const (
	batchPeriod = 1600.0
	// Deferred markers are injected over markerWindow, from markerStart on.
	markerStart, markerWindow = 700, 850
	// probersPerRegion probers share all of their peers. No peer connects two regions.
	probersPerRegion = 3
	hostCount        = 8
)

// sweepModel describes a synthetic sweep. Times are milliseconds.
type sweepModel struct {
	peerCount, linkCount, regionCount, batchCount, proofCount int
	// oppositeShare is the share of links whose proofs alternate in direction.
	oppositeShare       float64
	medianDelay, jitter float64
	// hostLag and proberLag are median scheduling delays. A host's lag applies to both
	// readings of an echo. Only laggingHostCount of the hosts lag.
	hostLag, proberLag float64
	laggingHostCount   int
	// releaseWork is the time that one queue, shared by all peers, needs to process a release.
	releaseWork float64
	// pause delays the readings of two probers that share peers, in every fourth batch.
	pause float64
	// restarts makes every third prober restart, and every fifth peer reconnect, once.
	restarts bool
	// announcedShare is the share of markers that are announced instead of pushed.
	announcedShare float64
	// The last timingBatchCount batches are timing batches, whose markers meet no release work.
	timingBatchCount int
	// The first hubCount peers, unless that is 0, are the only first sources.
	hubCount int
}

func newSweepModel() sweepModel {
	return sweepModel{
		peerCount: 1000, linkCount: 8000, regionCount: 4, batchCount: 120, proofCount: 2,
		oppositeShare: 0.7, medianDelay: 50, jitter: 2, hostLag: 0.2, proberLag: 0.1, laggingHostCount: hostCount,
	}
}

type syntheticClock struct{ offset, rate, clusterError float64 }

type syntheticLeg struct{ down, up float64 }

// syntheticSweep is the input of an Estimator and the true delays.
type syntheticSweep struct {
	sweepModel
	random  *rand.Rand
	clocks  map[[2]int]syntheticClock // by prober and incarnation
	legs    map[[4]int]syntheticLeg   // by prober, incarnation, peer and connection
	results []*measurement.Result
	links   [][]Transit
	delays  []float64
}

func generateSweep(model sweepModel, seed uint64) *syntheticSweep {
	s := &syntheticSweep{
		sweepModel: model, random: rand.New(rand.NewPCG(seed, 1)),
		clocks: map[[2]int]syntheticClock{}, legs: map[[4]int]syntheticLeg{},
	}
	proofs := make([][][2]int, s.batchCount) // link index and proof index, by batch
	isLinked := map[[2]int]bool{}
	for len(s.links) < s.linkCount {
		source, sink := s.random.IntN(cmp.Or(s.hubCount, s.peerCount)), s.random.IntN(s.peerCount)
		if source == sink || isLinked[[2]int{source, sink}] {
			continue
		}
		isLinked[[2]int{source, sink}], isLinked[[2]int{sink, source}] = true, true
		alternates := s.random.Float64() < s.oppositeShare
		transits := make([]Transit, s.proofCount)
		for index := range transits {
			batch := (index*s.batchCount + s.random.IntN(s.batchCount)) / s.proofCount
			transits[index] = Transit{measurement.BatchID(batch), s.random.IntN(6), measurement.PeerIndex(source), measurement.PeerIndex(sink)}
			proofs[batch] = append(proofs[batch], [2]int{len(s.links), index})
			if alternates {
				source, sink = sink, source
			}
		}
		s.links, s.delays = append(s.links, transits), append(s.delays, s.drawLogNormal(s.medianDelay, 0.5))
	}
	for batch, batchProofs := range proofs {
		s.results = append(s.results, s.generateResult(batch, batchProofs))
	}
	return s
}

func (s *syntheticSweep) drawLogNormal(median, sigma float64) float64 {
	return median * math.Exp(sigma*s.random.NormFloat64())
}

func (s *syntheticSweep) drawUniform(limit float64) float64 {
	return limit * (2*s.random.Float64() - 1)
}

func (s *syntheticSweep) drawJitter() float64 { return s.jitter * s.random.ExpFloat64() }

func (s *syntheticSweep) getClock(prober, incarnation int) syntheticClock {
	key := [2]int{prober, incarnation}
	if _, exists := s.clocks[key]; !exists {
		s.clocks[key] = syntheticClock{1e7 + s.drawUniform(1e7), 1 + s.drawUniform(200e-6), s.drawUniform(60)}
	}
	return s.clocks[key]
}

func (s *syntheticSweep) getLeg(key [4]int) syntheticLeg {
	if _, exists := s.legs[key]; !exists {
		delay := s.drawLogNormal(25, 0.4)
		s.legs[key] = syntheticLeg{delay * (1 + s.drawUniform(0.1)), delay * (1 + s.drawUniform(0.1))}
	}
	return s.legs[key]
}

// syntheticHit is a hit with its send time, relative to the release.
type syntheticHit struct {
	Transit
	sentAt float64
}

// newQueue models a FIFO queue in which each arrival needs serviceTime. The result
// maps a scheduled time to the time at which all earlier arrivals are processed.
func newQueue(arrivals []float64, serviceTime float64) func(float64) float64 {
	arrivals = slices.Sorted(slices.Values(arrivals))
	completions := make([]float64, len(arrivals)+1)
	for index, arrival := range arrivals {
		completions[index+1] = max(completions[index], arrival) + serviceTime
	}
	return func(scheduled float64) float64 {
		return max(scheduled, completions[sort.SearchFloat64s(arrivals, scheduled)])
	}
}

func (s *syntheticSweep) generateResult(batch int, proofs [][2]int) *measurement.Result {
	var hostLags [hostCount]float64
	for host := range s.laggingHostCount {
		hostLags[host] = s.drawLogNormal(s.hostLag, 0.7)
	}
	drawLag := func(peer int) float64 { return s.drawLogNormal(hostLags[peer*hostCount/s.peerCount], 1) }
	relayTimes, echoTimes := make([]float64, s.peerCount), make([]float64, s.peerCount)
	for peer := range relayTimes {
		remoteness := math.Pow(float64(peer%7)/6, 3) // a remote peer is late in every release
		relayTimes[peer] = 150 + 100*remoteness + 15*s.random.NormFloat64()
	}
	addQueueing := newQueue(relayTimes, s.releaseWork/float64(s.peerCount))
	for peer, relayTime := range relayTimes {
		echoTimes[peer] = addQueueing(relayTime) + drawLag(peer)
	}
	hits := make([][]syntheticHit, s.peerCount)
	isTiming, markerTimes := batch >= s.batchCount-s.timingBatchCount, map[Transit]float64{}
	for _, proof := range proofs {
		transit, duration := s.links[proof[0]][proof[1]], s.delays[proof[0]]
		relayedAt := relayTimes[transit.Source]
		if own := (Transit{Layer: transit.Layer, Source: transit.Source, Sink: transit.Source}); isTiming {
			if markerTimes[own] == 0 {
				markerTimes[own] = markerStart + markerWindow*s.random.Float64()
				hits[own.Source] = append(hits[own.Source], syntheticHit{own, markerTimes[own] + drawLag(int(own.Source))})
			}
			relayedAt = markerTimes[own]
		}
		if s.random.Float64() < s.announcedShare {
			duration = 3*duration + 520 + s.drawUniform(120)
		}
		sentAt := addQueueing(relayedAt+duration+s.drawJitter()) + drawLag(int(transit.Sink))
		hits[transit.Sink] = append(hits[transit.Sink], syntheticHit{transit, sentAt})
	}
	result := &measurement.Result{Batch: &measurement.Batch{ID: measurement.BatchID(batch), PeerCount: s.peerCount, ReleasedAt: time.Unix(int64(batch), 0)}}
	if isTiming {
		result.Batch.MarkerWindow = markerWindow * time.Millisecond
	}
	for prober := range s.regionCount * probersPerRegion {
		result.Observations = append(result.Observations, s.generateObservation(batch, prober, echoTimes, hits))
	}
	return result
}

func (s *syntheticSweep) generateObservation(batch, prober int, echoTimes []float64, hits [][]syntheticHit) *measurement.Observation {
	incarnation := 0
	if s.restarts && prober%3 == 0 && batch > s.batchCount/3 {
		incarnation = 1
	}
	proberClock, releasedAt := s.getClock(prober, incarnation), float64(batch)*batchPeriod
	observation := &measurement.Observation{
		Prober: fmt.Sprint("p", prober), Incarnation: uint64(incarnation),
		Epoch:     time.Duration((proberClock.offset + proberClock.rate*releasedAt) * 1e6),
		EpochTime: time.Unix(1e9, int64((releasedAt+proberClock.clusterError+s.drawUniform(10))*1e6)),
	}
	lag := s.drawLogNormal(s.proberLag, 0.7)
	if s.pause > 0 && prober < 2 && batch%4 == 0 {
		lag = s.pause
	}
	addNoise := func(value float64) measurement.Microseconds {
		return measurement.Microseconds((value + s.drawJitter() + s.drawLogNormal(lag, 1)) * proberClock.rate * 1000)
	}
	for peer := prober / probersPerRegion; peer < s.peerCount; peer += s.regionCount {
		if peer/s.regionCount%probersPerRegion == prober%probersPerRegion {
			continue // the other two probers are its owner and its witness
		}
		record := measurement.PeerRecord{Peer: measurement.PeerIndex(peer)}
		if s.restarts && peer%5 == 0 && batch > peer%s.batchCount {
			record.Connection = 1
		}
		leg := s.getLeg([4]int{prober, incarnation, peer, int(record.Connection)})
		record.RoundTrip = addNoise(leg.up + leg.down + s.drawJitter())
		if s.random.Float64() > 0.02 {
			record.EchoAt = addNoise(echoTimes[peer] + leg.down)
		}
		observation.Peers = append(observation.Peers, record)
		for _, hit := range hits[peer] {
			observation.Hits = append(observation.Hits,
				measurement.Hit{Peer: hit.Sink, Source: hit.Source, Layer: uint8(hit.Layer), At: addNoise(hit.sentAt + leg.down)})
		}
	}
	return observation
}

func (s *syntheticSweep) buildEstimator() *Estimator {
	settings := measurement.Settings{MaxLinkDelay: 3 * time.Second}
	if s.announcedShare > 0 {
		settings.RelayModel = RelayPushOrAnnounce
	}
	estimator := NewEstimator(settings)
	for _, result := range s.results {
		estimator.AddResult(result)
	}
	return estimator
}

func (s *syntheticSweep) estimateDelays(t testing.TB) []snapshot.Delay {
	t.Helper()
	return estimateDelays(t, s.buildEstimator(), s.links)
}

func estimateDelays(t testing.TB, estimator *Estimator, links [][]Transit) []snapshot.Delay {
	t.Helper()
	result, err := estimator.EstimateLinks(links, time.Time{})
	require.NoError(t, err)
	delays := make([]snapshot.Delay, len(links))
	for index, link := range result.Links {
		delays[index] = link.Delay
	}
	return delays
}

type accuracy struct{ coverage, medianError, medianHalfWidth float64 }

func (s *syntheticSweep) measureAccuracy(delays []snapshot.Delay) accuracy {
	coveredCount := 0
	absoluteErrors, halfWidths := make([]float64, len(delays)), make([]float64, len(delays))
	for index, delay := range delays {
		if delay.Lower <= s.delays[index] && s.delays[index] <= delay.Upper {
			coveredCount++
		}
		absoluteErrors[index], halfWidths[index] = math.Abs(delay.Estimate-s.delays[index]), (delay.Upper-delay.Lower)/2
	}
	return accuracy{float64(coveredCount) / float64(len(delays)), computeQuantile(absoluteErrors, 0.5), computeQuantile(halfWidths, 0.5)}
}
