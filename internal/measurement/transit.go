package measurement

import (
	"slices"
	"time"

	"gossipmap/protocol"
)

const (
	// An announced version crosses a link fetchCrossingCount times, and waits for up to maxFetchWait.
	fetchCrossingCount = 3
	maxFetchWait       = 600 * time.Millisecond
	// MinDirectTransitCount is the number of layers with a direct transit that a link needs. One can result from a late echo.
	MinDirectTransitCount = 2
)

// TimedReceipt is the answer to a receipt query at an origin, around the release of its delayed partners.
type TimedReceipt struct {
	_      struct{}      `cbor:",toarray"`
	Answer ReceiptRecord `json:"answer"`
	// At is the latest time at which the versions can have reached the origin.
	At Microseconds `json:"at_us"`
}

// CollectDirectTransits returns an upper bound of the transit of each version that can only have crossed a link
// to an origin. The keys have the lower index first.
//
// A hidden neighbor of the origin carries the version only if the origin's own did not reach it within the lead. Its link
// is then slower than (lead-maxFetchWait)/fetchCrossingCount, and so is every transit through it.
func (r *Result) CollectDirectTransits() map[[2]PeerIndex]time.Duration {
	if r.Batch.Receipts == nil {
		return nil
	}
	transits, echoTimes, relayTimes := map[[2]PeerIndex]time.Duration{}, r.CollectEchoTimes(), r.estimateRelayTimes()
	r.removeLateRelayTimes(relayTimes)
	for _, observation := range r.Observations {
		for _, record := range observation.TimedReceipts {
			origin := record.Answer.Peer
			for _, partner := range record.Answer.Received {
				relayedAt, isTimed := relayTimes[partner]
				if !isTimed || !echoTimes.HasLed(origin, partner) || slices.Contains(r.Batch.Unconfirmed, origin) {
					continue
				}
				lead, transit := min(relayedAt.Sub(echoTimes[origin]), protocol.ReleaseDelay), observation.EpochTime.Add(record.At.Duration()).Sub(relayedAt)
				pair := [2]PeerIndex{min(origin, partner), max(origin, partner)}
				if shortest, found := transits[pair]; transit <= (lead-maxFetchWait)/fetchCrossingCount && (!found || transit < shortest) {
					transits[pair] = transit
				}
			}
		}
	}
	return transits
}

// removeLateRelayTimes removes from relayTimes each peer whose version reached an origin before that time. Its echo
// was late by an unknown duration, which shortens all its transits and lengthens their leads.
func (r *Result) removeLateRelayTimes(relayTimes EchoTimes) {
	for _, observation := range r.Observations {
		for _, record := range observation.TimedReceipts {
			for _, partner := range record.Answer.Received {
				if observation.EpochTime.Add(record.At.Duration()).Before(relayTimes[partner]) {
					delete(relayTimes, partner)
				}
			}
		}
	}
}

// estimateRelayTimes returns each peer's earliest echo less half the round trip of its connection.
func (r *Result) estimateRelayTimes() EchoTimes {
	times := EchoTimes{}
	for _, observation := range r.Observations {
		for _, record := range observation.Peers {
			if record.EchoAt != 0 && record.RoundTrip != 0 {
				times.keepEarliest(record.Peer, observation.EpochTime.Add((record.EchoAt - record.RoundTrip/2).Duration()))
			}
		}
	}
	return times
}
