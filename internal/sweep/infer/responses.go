package infer

import (
	"time"

	"gossipmap/internal/measurement"
)

// response merges what all probers saw of one peer in one batch.
type response struct {
	echoed, held measurement.LayerMask
	// roundTrip belongs to the observation that is being merged.
	roundTrip   measurement.Microseconds
	answerCount uint8
	hasEchoed   bool
}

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
func mergeObservations(result *measurement.Result, peerCount int) ([]response, [][]hit) {
	responses := make([]response, peerCount)
	hits := make([][]hit, len(result.Batch.Layers))
	isInRoster := func(peer measurement.PeerIndex) bool { return peer >= 0 && int(peer) < peerCount }
	for index, observation := range result.Observations {
		epoch := measurement.Microseconds(observation.EpochTime.Sub(result.Batch.ReleasedAt) / time.Microsecond)
		for _, record := range observation.Peers {
			if isInRoster(record.Peer) {
				responses[record.Peer].addRecord(record, epoch)
			}
		}
		for _, echo := range observation.Hits {
			if !isInRoster(echo.Peer) || !isInRoster(echo.Source) || echo.Peer == echo.Source || int(echo.Layer) >= len(hits) {
				continue
			}
			responses[echo.Peer].hasEchoed = true
			hits[echo.Layer] = append(hits[echo.Layer], hit{
				peer: echo.Peer, source: echo.Source, beforeCheck: echo.BeforeCheck,
				relayedAt: epoch + echo.At - responses[echo.Peer].roundTrip/2,
				sighting:  sighting{observerIndex: int32(index), observedAt: epoch + echo.At},
			})
		}
	}
	return responses, hits
}

func (r *response) addRecord(record measurement.PeerRecord, epoch measurement.Microseconds) {
	r.echoed |= record.Echoed
	r.held |= record.Held
	r.roundTrip = record.RoundTrip
	r.hasEchoed = r.hasEchoed || record.EchoAt != 0 || record.Echoed != 0
	if record.RoundTrip > 0 && epoch <= 0 { // a prober that started after the release has missed the echo
		r.answerCount++
	}
}
