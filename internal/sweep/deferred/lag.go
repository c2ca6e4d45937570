package deferred

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// Calibration.Jitter is usually within a factor of jitterTolerance of the truth.
	jitterTolerance, jitterResolution = 1.3, 100 * time.Microsecond
	// The lowest of several values is usually too low by lowestJitterBias.
	lowestJitterBias = 1.1
	// quartilePerJitter is the upper quartile of a round trip's excess that jitter alone causes.
	quartilePerJitter = 3.4
	// Beyond that, a wave and a marker window may lag by these multiples of the jitter, or of minAccuracy
	// if that is more. Deferring markers costs little, and a longer window delays the map.
	waveTolerance, windowTolerance = 2, 3
	// Within quietTolerance a window was longer than needed. Beyond sampleTolerance its samples are repeated.
	quietTolerance, sampleTolerance = 1, 8
	minAccuracy                     = 2 * time.Millisecond
	// A layer causes about as many frames as a wave. It gets minLayerTime, plus the geometric mean of
	// layerTimeScale and the lag of waves. That time grows by slowdownFactor after a timing batch that lagged,
	// and returns after a quiet one.
	minLayerTime, maxLayerTime     = 200 * time.Millisecond, 1200 * time.Millisecond
	layerTimeScale, slowdownFactor = 1200 * time.Millisecond, 1.3
)

// LagMonitor tells from the round trips of injections whether the sweep's own load delays echoes.
type LagMonitor struct {
	// These are values of Calibration.Jitter, or 0 before the first.
	lowestJitter, latestJitter time.Duration
	releaseLags, markerLags    []time.Duration
	layerTime                  time.Duration
}

// AddJitter takes a Calibration.Jitter.
func (m *LagMonitor) AddJitter(jitter time.Duration) {
	m.latestJitter = max(jitter, jitterResolution)
	m.lowestJitter = min(cmp.Or(m.lowestJitter, m.latestJitter), m.latestJitter)
}

// getQuietJitter returns the jitter without load. Load raises the later measurements, and chance can lower an early one.
func (m *LagMonitor) getQuietJitter() time.Duration {
	return max(m.lowestJitter, time.Duration(float64(m.latestJitter)/jitterTolerance))
}

// GetMaxJitter returns the most jitter that the pings allow. Without lag the bound is loose, because
// the estimator's own measurement is then more precise.
func (m *LagMonitor) GetMaxJitter() time.Duration {
	switch {
	case m.latestJitter == 0:
		return math.MaxInt64
	case m.IsWaveLagging():
		return max(m.getQuietJitter(), time.Duration(float64(m.lowestJitter)*lowestJitterBias))
	default:
		return time.Duration(float64(m.latestJitter) * jitterTolerance)
	}
}

// AddResult takes the lags of a valid result, and reports whether its deferred markers lagged so much that a longer window should repeat them.
func (m *LagMonitor) AddResult(result *measurement.Result) (hasLagged bool) {
	var releaseLags, markerLags []time.Duration
	for _, observation := range result.Observations {
		releaseLags, markerLags = append(releaseLags, observation.ReleaseLag.Duration()), append(markerLags, observation.MarkerLag.Duration())
	}
	m.releaseLags = append(m.releaseLags, computeMedian(releaseLags))
	markerLag := computeMedian(markerLags)
	m.markerLags = append(m.markerLags, markerLag)
	// A batch with few layers has MinWindow, which says nothing about the time that a layer needs.
	layerTime := min(result.Batch.MarkerWindow/time.Duration(max(1, len(result.Batch.Layers)-result.Batch.CountOrdinaryLayers())), m.GetLayerTime())
	if m.isExcessive(markerLag, windowTolerance) {
		m.layerTime = max(m.layerTime, time.Duration(slowdownFactor*float64(layerTime)))
	} else if markerLag > 0 && !m.isExcessive(markerLag, quietTolerance) {
		m.layerTime = min(m.layerTime, time.Duration(float64(layerTime)/slowdownFactor))
	}
	return m.isExcessive(markerLag, sampleTolerance) && layerTime < maxLayerTime
}

// IsWaveLagging reports whether releases usually delay echoes by more than jitter explains.
func (m *LagMonitor) IsWaveLagging() bool {
	return m.isExcessive(m.getWaveLag(), waveTolerance)
}

// GetLayerTime returns Request.LayerTime.
func (m *LagMonitor) GetLayerTime() time.Duration {
	predicted := minLayerTime + time.Duration(math.Sqrt(float64(layerTimeScale)*float64(m.getWaveLag())))
	return min(max(m.layerTime, predicted), maxLayerTime)
}

func (m *LagMonitor) getWaveLag() time.Duration { return computeMedian(slices.Clone(m.releaseLags)) }

func (m *LagMonitor) isExcessive(lag time.Duration, tolerance float64) bool {
	return float64(lag) > quartilePerJitter*float64(m.getQuietJitter())+tolerance*float64(max(minAccuracy, m.getQuietJitter()))
}

// computeMedian ignores zeros, returns 0 if nothing else is left, and modifies lags.
func computeMedian(lags []time.Duration) time.Duration {
	if lags = slices.DeleteFunc(lags, func(lag time.Duration) bool { return lag == 0 }); len(lags) == 0 {
		return 0
	}
	slices.Sort(lags)
	return lags[len(lags)/2]
}
