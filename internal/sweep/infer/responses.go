package infer

import (
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/carrier"
)

// sighting is one prober's record of a hit that causally precedes the check.
type sighting struct {
	observerIndex int32
	// observedAt is the arrival at the prober, from Batch.ReleasedAt.
	observedAt measurement.Microseconds
}

// sightings holds the first two of one hit: one of them differs from any one other prober.
type sightings struct {
	first [2]sighting
	count uint8
}

// hit is a measurement.Hit in cluster time.
type hit struct {
	peer, source measurement.PeerIndex
	// relayedAt estimates when peer relayed the marker, from Batch.ReleasedAt.
	relayedAt   measurement.Microseconds
	sighting    sighting
	beforeCheck bool
}

// mergeObservations returns the response of each peer and the hits of each layer.
// It skips records outside the roster or the plan, because peers choose what they echo.
func mergeObservations(result *measurement.Result, peerCount int) ([]carrier.Response, [][]hit) {
	responses, roundTrips := make([]carrier.Response, peerCount), make([]measurement.Microseconds, peerCount)
	hits := make([][]hit, len(result.Batch.Layers))
	isInRoster := func(peer measurement.PeerIndex) bool { return peer >= 0 && int(peer) < peerCount }
	for index, observation := range result.Observations {
		epoch := measurement.Microseconds(observation.EpochTime.Sub(result.Batch.ReleasedAt) / time.Microsecond)
		for _, record := range observation.Peers {
			if isInRoster(record.Peer) {
				addRecord(&responses[record.Peer], record, epoch)
				roundTrips[record.Peer] = record.RoundTrip
			}
		}
		for _, echo := range observation.Hits {
			if !isInRoster(echo.Peer) || !isInRoster(echo.Source) || echo.Peer == echo.Source || int(echo.Layer) >= len(hits) {
				continue
			}
			responses[echo.Peer].HasEchoed = true
			hits[echo.Layer] = append(hits[echo.Layer], hit{
				peer: echo.Peer, source: echo.Source, beforeCheck: echo.BeforeCheck,
				relayedAt: epoch + echo.At - roundTrips[echo.Peer]/2,
				sighting:  sighting{observerIndex: int32(index), observedAt: epoch + echo.At},
			})
		}
	}
	return responses, hits
}

func addRecord(r *carrier.Response, record measurement.PeerRecord, epoch measurement.Microseconds) {
	r.Echoed |= record.Echoed
	r.Held |= record.Held
	r.HasEchoed = r.HasEchoed || record.EchoAt != 0 || record.Echoed != 0
	if record.RoundTrip > 0 && epoch <= 0 { // a prober that started after the release has missed the echo
		r.AnswerCount++
	}
}
