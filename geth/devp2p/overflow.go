package devp2p

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"gossipmap/gossip"
	"gossipmap/protocol"
)

const (
	// maxSentinelCount bounds the size of an answer to about 7 KiB more.
	maxSentinelCount = 64
	// A node whose pool overflows for longer than maxOverflowTime is left out of the sweep, which
	// would otherwise repeat its lost probes until no account is left.
	maxOverflowTime = 20 * time.Second
)

var errPoolFull = errors.New("the node keeps losing transactions: its pool is full, or releases are mined early")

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
	// firstAt and latestAt are the times of the detected overflows, or zero.
	firstAt, latestAt time.Time
	wasSent           map[gossip.Message]bool
}

// pendingQuery is an unanswered protocol.Request.
type pendingQuery struct {
	versions []gossip.Message
	// hashes holds those of versions, and then the sentinels.
	hashes  []common.Hash
	isWrite bool
}

func isRelease(message gossip.Message) bool { return message.Sequence == 0 }

func (d *overflowDetector) newQuery(request protocol.Request, hashes []common.Hash) *pendingQuery {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hasOverflowed == nil {
		d.hasOverflowed, d.wasSent = map[uint64]bool{}, map[gossip.Message]bool{}
	}
	for _, message := range request.Messages {
		d.wasSent[message] = true
	}
	query := &pendingQuery{versions: slices.Clone(request.Query), hashes: hashes, isWrite: len(request.Messages) > 0}
	if slices.ContainsFunc(request.Query, isRelease) {
		query.hashes = append(query.hashes, slices.DeleteFunc(slices.Clone(d.sentinels), func(hash common.Hash) bool { return slices.Contains(hashes, hash) })...)
	}
	return query
}

// listHeld returns whether the node holds each version of query. It denies every version of a
// batch that had begun before an eviction, or of which the node refused a message.
func (d *overflowDetector) listHeld(query *pendingQuery, returned []common.Hash) ([]bool, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	sentinelCount := len(d.sentinels)
	d.sentinels = slices.DeleteFunc(d.sentinels, func(hash common.Hash) bool {
		return slices.Contains(query.hashes, hash) && !slices.Contains(returned, hash)
	})
	if len(d.sentinels) < sentinelCount {
		for channel := range d.hasOverflowed {
			d.recordOverflow(channel)
		}
	}
	held := make([]bool, len(query.versions))
	for index := range held {
		held[index] = slices.Contains(returned, query.hashes[index])
	}
	if releaseIndex := slices.IndexFunc(query.versions, isRelease); releaseIndex >= 0 {
		d.recordBatch(query, held, releaseIndex)
	}
	for index, version := range query.versions {
		held[index] = held[index] && (isRelease(version) || !d.hasOverflowed[version.Channel])
	}
	if d.latestAt.Sub(d.firstAt) > maxOverflowTime {
		return nil, errPoolFull
	}
	return held, nil
}

func (d *overflowDetector) recordOverflow(channel uint64) {
	if d.hasOverflowed[channel], d.latestAt = true, time.Now(); d.firstAt.IsZero() {
		d.firstAt = d.latestAt
	}
}

// recordBatch looks for a refused message only before the release, after which markers replace versions.
func (d *overflowDetector) recordBatch(query *pendingQuery, held []bool, releaseIndex int) {
	release, hash := query.versions[releaseIndex], query.hashes[releaseIndex]
	if _, found := d.hasOverflowed[release.Channel]; !found {
		d.hasOverflowed[release.Channel] = false
	}
	for index, version := range query.versions {
		if query.isWrite && !held[releaseIndex] && !held[index] && d.wasSent[version] {
			d.recordOverflow(release.Channel)
		}
	}
	if held[releaseIndex] && release.Rank != protocol.DelayableRank && !slices.Contains(d.sentinels, hash) { // a delayable one is too large
		d.sentinels = append(d.sentinels[max(0, len(d.sentinels)+1-maxSentinelCount):], hash)
	}
}
