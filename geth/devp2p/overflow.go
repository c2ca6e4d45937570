package devp2p

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"gossipmap/gossip"
	"gossipmap/protocol"
)

// maxSentinelCount bounds the size of an answer to about 7 KiB more.
const maxSentinelCount = 64

// overflowDetector finds the batches during which a node's pool was full. Such a pool can refuse a
// marker and keep its decoy, which would look like an absence.
//
// A full pool evicts its cheapest transactions, which are the releases, and they leave a pool in no
// other way during a sweep. So each query also names earlier releases, the sentinels. The zero value
// is ready for concurrent use.
type overflowDetector struct {
	mutex     sync.Mutex
	sentinels []common.Hash
	// hasOverflowed has a key for each channel whose release was in a query.
	hasOverflowed map[uint64]bool
}

// pendingQuery is an unanswered protocol.Request.
type pendingQuery struct {
	versions []gossip.Message
	// hashes holds those of versions, and then the sentinels.
	hashes []common.Hash
	// sentReleases are the releases among the request's messages.
	sentReleases []gossip.Message
}

func isRelease(message gossip.Message) bool { return message.Sequence == 0 }

func (d *overflowDetector) newQuery(request protocol.Request, hashes []common.Hash) *pendingQuery {
	query := &pendingQuery{versions: slices.Clone(request.Query), hashes: hashes}
	for _, message := range request.Messages {
		if isRelease(message) {
			query.sentReleases = append(query.sentReleases, message)
		}
	}
	if slices.ContainsFunc(request.Query, isRelease) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		query.hashes = append(query.hashes, slices.DeleteFunc(slices.Clone(d.sentinels), func(hash common.Hash) bool { return slices.Contains(hashes, hash) })...)
	}
	return query
}

// listHeld returns whether the node holds each version of query. It denies every version of a
// batch that had begun before an eviction, or whose release the node refused.
func (d *overflowDetector) listHeld(query *pendingQuery, returned []common.Hash) []bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hasOverflowed == nil {
		d.hasOverflowed = map[uint64]bool{}
	}
	sentinelCount := len(d.sentinels)
	d.sentinels = slices.DeleteFunc(d.sentinels, func(hash common.Hash) bool {
		return slices.Contains(query.hashes, hash) && !slices.Contains(returned, hash)
	})
	if len(d.sentinels) < sentinelCount {
		for channel := range d.hasOverflowed {
			d.hasOverflowed[channel] = true
		}
	}
	var held []bool
	for index, version := range query.versions {
		isReturned := slices.Contains(returned, query.hashes[index])
		if isRelease(version) {
			d.recordRelease(version, query.hashes[index], isReturned, slices.Contains(query.sentReleases, version))
		}
		held = append(held, isReturned && (isRelease(version) || !d.hasOverflowed[version.Channel]))
	}
	return held
}

func (d *overflowDetector) recordRelease(release gossip.Message, hash common.Hash, isReturned, wasSent bool) {
	d.hasOverflowed[release.Channel] = d.hasOverflowed[release.Channel] || wasSent && !isReturned
	if isReturned && release.Rank != protocol.DelayableRank && !slices.Contains(d.sentinels, hash) { // a delayable one is too large
		d.sentinels = append(d.sentinels[max(0, len(d.sentinels)+1-maxSentinelCount):], hash)
	}
}
