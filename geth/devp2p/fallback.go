package devp2p

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"gossipmap/protocol"
)

const (
	// queuedRequestSlack is the longest time in which a node sends a request that has waited for the previous answer.
	queuedRequestSlack = 10 * time.Millisecond
	// minLinkRoundTrip keeps a sample apart from the zero value.
	minLinkRoundTrip = time.Millisecond
	// traceTimeout covers the confirmation of the latest sample.
	traceTimeout = fetchTimeout + 2*fetchWait
)

var errMissingFetch = errors.New("the node has not requested the versions of its neighbors")

// fallbackTrace holds a node's requests since the prober's empty answer at answeredAt.
//
// With each answer the prober announces the hashes again, with a control hash. A node puts a hash that no other peer offers on
// its wait list, like the control hash. So the first request for a hash is a sample only if it was not on that list, as
// otherwise no neighbor has announced it. The second request confirms the sample only if it was, as otherwise the node
// has not yet asked the neighbor: it was busy with it, or has asked a hidden node.
type fallbackTrace struct {
	answeredAt time.Time
	requests   []fetchRequest
	// controls holds the control hash of each announcement of a version.
	controls map[common.Hash][]common.Hash
	// pingTimes holds the round trip of a ping with the empty answer, and of one with the answer to each request.
	pingTimes []time.Duration
}

// traceFallback answers the held request for the hashes of versions, and records the requests that follow.
func (c *connection) traceFallback(ctx context.Context, requests <-chan fetchRequest, versions *announcementPacket) (*fallbackTrace, error) {
	if len(requests) == 0 {
		return nil, errMissingFetch
	}
	trace := &fallbackTrace{answeredAt: time.Now(), controls: map[common.Hash][]common.Hash{}}
	var pings []<-chan poolAnswer
	var announcedCount int
	answerRequest := func(request fetchRequest, repeated []common.Hash) error {
		announcement := trace.buildAnnouncement(versions, repeated)
		err := c.answerFetch(request)
		if len(announcement.Hashes) > 0 {
			announcedCount += len(announcement.Hashes)/2 + 1
			err = errors.Join(err, c.writePacket(codeAnnouncement, announcement))
		}
		ping, pingErr := c.startQuery()
		pings = append(pings, ping)
		return errors.Join(err, pingErr)
	}
	err := answerRequest(<-requests, versions.Hashes)
	traceCtx, cancel := context.WithTimeout(ctx, traceTimeout)
	defer cancel()
	for err == nil && announcedCount > 0 {
		request, timeoutErr := receiveBefore(traceCtx, requests)
		if timeoutErr != nil {
			break
		}
		trace.requests, announcedCount = append(trace.requests, request), announcedCount-len(request.GetPooledTransactionsRequest)
		err = answerRequest(request, request.GetPooledTransactionsRequest)
	}
	for index := 0; err == nil && index < len(pings); index++ {
		var answer poolAnswer
		answer, err = receiveBefore(ctx, pings[index])
		trace.pingTimes = append(trace.pingTimes, answer.roundTrip)
	}
	return trace, err
}

// buildAnnouncement selects those of versions that are in hashes and were announced less than twice, and records their
// control hash. It lists them both before and after that hash, for wasOnWaitList.
func (t *fallbackTrace) buildAnnouncement(versions *announcementPacket, hashes []common.Hash) *announcementPacket {
	selected := &announcementPacket{CellMask: versions.CellMask}
	for index, hash := range versions.Hashes {
		if len(t.controls[hash]) < 2 && slices.Contains(hashes, hash) {
			selected.Types, selected.Sizes, selected.Hashes = append(selected.Types, versions.Types[index]), append(selected.Sizes, versions.Sizes[index]), append(selected.Hashes, hash)
		}
	}
	count := len(selected.Hashes)
	if count == 0 {
		return selected
	}
	control := selected.appendControlHash()
	for _, hash := range selected.Hashes[:count] {
		t.controls[hash] = append(t.controls[hash], control)
	}
	selected.Types, selected.Sizes = append(selected.Types, selected.Types[:count]...), append(selected.Sizes, selected.Sizes[:count]...)
	selected.Hashes = append(selected.Hashes, selected.Hashes[:count]...)
	return selected
}

// wasOnWaitList reports whether the request names hash, and then control. A node requests hashes in the order of their
// latest announcement, but ignores the repetition of one that is on its wait list.
func (r *fetchRequest) wasOnWaitList(hash, control common.Hash) bool {
	index := slices.Index(r.GetPooledTransactionsRequest, hash)
	return index >= 0 && index < slices.Index(r.GetPooledTransactionsRequest, control)
}

// computeRanges returns the one-way delay for each hash with a confirmed sample. roundTrip is that of the prober.
func (t *fallbackTrace) computeRanges(roundTrip time.Duration) map[common.Hash]protocol.DelayRange {
	ranges := map[common.Hash]protocol.DelayRange{}
	for hash, controls := range t.controls {
		first := slices.IndexFunc(t.requests, func(request fetchRequest) bool { return request.containsHash(hash) })
		if first < 0 || t.requests[first].wasOnWaitList(hash, controls[0]) || t.requests[first].receivedAt.Sub(t.answeredAt) > fetchTimeout {
			continue // a request to the neighbor can have timed out
		}
		if slices.ContainsFunc(t.requests[first+1:], func(request fetchRequest) bool {
			return request.wasOnWaitList(hash, controls[1])
		}) {
			ranges[hash] = t.computeRange(first, roundTrip)
		}
	}
	return ranges
}

// computeRange returns the sample of the request at index. A node has one open request for each peer, so one that follows
// the previous answer at once can have been due since the previous request. The lag of the pings before and after it widens the range.
func (t *fallbackTrace) computeRange(index int, roundTrip time.Duration) protocol.DelayRange {
	latestAt := t.requests[index].receivedAt
	earliestAt, lag := latestAt, t.pingTimes[0]+t.pingTimes[index+1]-2*roundTrip
	if index > 0 && latestAt.Sub(t.requests[index-1].receivedAt) < t.pingTimes[index]+queuedRequestSlack {
		earliestAt = t.requests[index-1].receivedAt
	}
	return protocol.DelayRange{Lower: max(0, earliestAt.Sub(t.answeredAt)-roundTrip-lag) / 2, Upper: max(minLinkRoundTrip, latestAt.Sub(t.answeredAt)-roundTrip) / 2}
}
