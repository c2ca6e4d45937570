package calibrate

import (
	"math/rand/v2"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

const (
	// Each of these durations is extended by a random factor from 1 to 3.
	beaconPause    = 2 * time.Second
	disconnectTime = 8 * time.Second
	listenTime     = 12 * time.Second
	// maxBackoffTime is the longest wait for another cluster's sweep.
	maxBackoffTime = 15 * time.Minute
)

// Backoff lets clusters take turns on one network. A sweep is established once it has
// released layers. Of two sweeps, one that is not established yields. The zero value
// needs only Random.
type Backoff struct {
	Random *rand.Rand
	// silence is the time from the latest foreign echo to resumeAt.
	silence                          time.Duration
	startedAt, reconnectAt, resumeAt time.Time
}

// RecordForeignEcho notes an echo of another cluster's beacon or, with hasLayers, batch. It
// reports whether this cluster must answer with a beacon.
func (b *Backoff) RecordForeignEcho(hasLayers, isEstablished bool, now time.Time) bool {
	isNew, mustYield := !b.IsActive(now), hasLayers || !isEstablished
	if isNew {
		b.startedAt, b.silence = now, b.drawDuration(beaconPause)
	}
	if mustYield && b.silence < listenTime {
		b.silence = b.drawDuration(listenTime)
	}
	if !isEstablished && !b.IsDisconnected(now) {
		b.reconnectAt = now.Add(b.drawDuration(disconnectTime))
	}
	b.resumeAt = clock.GetLater(now, b.reconnectAt).Add(b.silence)
	return isNew && !mustYield
}

func (b *Backoff) drawDuration(minimum time.Duration) time.Duration {
	return minimum + time.Duration(b.Random.Int64N(int64(2*minimum)))
}

// IsActive reports whether the sweep must not test peers or release batches.
func (b *Backoff) IsActive(now time.Time) bool { return now.Before(b.resumeAt) }

// IsDisconnected reports whether the probers must leave the peers' connection slots to the other cluster.
func (b *Backoff) IsDisconnected(now time.Time) bool { return now.Before(b.reconnectAt) }

// CheckTimeout returns a refusal if the network has been occupied for too long.
func (b *Backoff) CheckTimeout(now time.Time) *measurement.RefusalError {
	if !b.IsActive(now) || now.Sub(b.startedAt) < maxBackoffTime {
		return nil
	}
	return measurement.NewRefusal(RefusalForeignTraffic, "peers have relayed the marked messages of another cluster for %s", maxBackoffTime)
}
