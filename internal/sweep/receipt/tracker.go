// Package receipt tells links from paths through hidden relays on a network without channel
// expiry. In a receipt layer every peer has its own version of equal rank. The ends of a link
// receive each other's version. A hidden relay holds one version, so it carries at most one
// of the two. A peer that leads, by relaying seconds before its partner, fills its hidden neighbors
// with its own version, so that only a link can bring it the partner's.
// docs/go-ethereum.md describes the rule and its remaining risk.
package receipt

import (
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// A link needs mutual receipt in every layer that tested it, and in minLayerCount to
	// maxLayerCount layers. Each end must have led in minLeadCount of them.
	minLayerCount = 16
	maxLayerCount = 96
	minLeadCount  = 2
	// maxTimedLeadCount is the number of timed leads after which a pair without enough direct transits is rejected.
	maxTimedLeadCount = 32
	// maxUnansweredCount is the number of consecutive failed queries, or failed delays of the
	// release, after which a peer has failed.
	maxUnansweredCount = 6
)

// Pair is two peers. As a key it has the lower index first.
type Pair = [2]measurement.PeerIndex

func newPair(a, b measurement.PeerIndex) Pair { return Pair{min(a, b), max(a, b)} }

// history summarizes the layers in which both ends of a pair answered.
type history struct {
	layerCount int
	// runLength counts the layers before the first missing receipt.
	runLength int
	// leadCounts counts, for each end, the layers in which it led the other.
	leadCounts [2]int
	// receiptCounts counts, for each end, the layers in which it received the other's version.
	receiptCounts [2]int
	// hasPassedLead is true if an end led in one of the first runLength layers.
	hasPassedLead bool
	// earlierLayerCount layers precede the instant. hasEarlierLeads is true if each end led in one of them.
	earlierLayerCount int
	hasEarlierLeads   bool
	// laterLeadCounts is the part of leadCounts that follows the instant, or all of it before the first instant.
	laterLeadCounts [2]int
	// timedLeadCount counts the leads with a timed receipt query, and directCount those that showed a direct transit.
	timedLeadCount, directCount int
}

func (h history) countMissingTransits() int {
	return max(0, measurement.MinDirectTransitCount-h.directCount)
}

// isTooSlow reports whether slow hidden paths can have carried all receipts of the pair.
func (h history) isTooSlow() bool {
	return h.timedLeadCount >= maxTimedLeadCount && h.countMissingTransits() > 0
}

func (h history) hasMissingReceipt() bool { return h.runLength < h.layerCount }

func (h history) countMissingLeads() (count int) {
	for end := range h.leadCounts {
		count += max(0, minLeadCount-h.leadCounts[end], 1-h.laterLeadCounts[end])
	}
	return max(count, h.countMissingTransits())
}

// peerState is the result of testing one peer's memory of rejected versions.
type peerState struct {
	unansweredCount, undelayedCount, untimedCount int
	hasAnswered, hasReceipt                       bool
}

func (p peerState) isUntestable() bool {
	return max(p.unansweredCount, p.undelayedCount, p.untimedCount) >= maxUnansweredCount
}

func (p peerState) hasFailed() bool { return p.isUntestable() || p.hasAnswered && !p.hasReceipt }

// Tracker holds the receipts of one sweep. A nil Tracker requires none, and confirms every link.
type Tracker struct {
	maxFalseLinks      float64
	histories          map[Pair]history
	peers              map[measurement.PeerIndex]peerState
	fastPairs          map[Pair]bool
	requiredLayerCount int
	progress           int
	startedAt          time.Time
	// configuredLayerCount is the lower bound of requiredLayerCount.
	configuredLayerCount int
	// instant is zero until the first is committed.
	instant time.Time
	// pendingOrigins holds the origins of the plans since then that have no result. It only guides planning.
	pendingOrigins [][]measurement.PeerIndex
}

// NewTracker returns nil unless settings require receipts.
func NewTracker(settings measurement.Settings) *Tracker {
	if !settings.Receipts {
		return nil
	}
	layerCount := max(minLayerCount, settings.MinReceiptLayers)
	return &Tracker{
		maxFalseLinks: settings.MaxFalseLinks, configuredLayerCount: layerCount, requiredLayerCount: layerCount,
		histories: map[Pair]history{}, peers: map[measurement.PeerIndex]peerState{}, fastPairs: map[Pair]bool{},
	}
}

// AddResult applies the receipt layer of result, if it has one.
func (t *Tracker) AddResult(result *measurement.Result) {
	if t == nil {
		return
	}
	plan, answers, echoTimes := result.Batch.Receipts, collectAnswers(result), result.CollectEchoTimes()
	if t.recordFastPairs(result, echoTimes); plan == nil {
		return
	}
	if t.startedAt.IsZero() {
		t.startedAt = result.Batch.ReleasedAt
	}
	planIndex := slices.IndexFunc(t.pendingOrigins, func(origins []measurement.PeerIndex) bool { return slices.Equal(origins, plan.Origins) })
	t.pendingOrigins = t.pendingOrigins[planIndex+1:]
	for peer := range plan.GroupPartners() {
		if _, isUnconfirmed := slices.BinarySearch(result.Batch.Unconfirmed, peer); !isUnconfirmed {
			t.addAnswer(peer, answers)
			t.addDelay(peer, plan.Origins, echoTimes)
		}
	}
	for _, pair := range plan.Pairs {
		_, hasFirst := answers[pair[0]]
		if _, hasSecond := answers[pair[1]]; hasFirst && hasSecond {
			t.addLayer(newPair(pair[0], pair[1]), answers, echoTimes, result.Batch.ReleasedAt)
		}
	}
	t.addTimedReceipts(result, echoTimes)
	t.requiredLayerCount = t.chooseLayerCount()
}

// answerTable maps a peer to the peers whose versions it received.
type answerTable map[measurement.PeerIndex][]measurement.PeerIndex

// collectAnswers omits a peer that two probers asked, because a request to one of them
// looks like a receipt to the other.
func collectAnswers(result *measurement.Result) answerTable {
	answers, omitted := answerTable{}, slices.Clone(result.Batch.Unconfirmed)
	for _, observation := range result.Observations {
		for _, record := range observation.Receipts {
			if _, isRepeated := answers[record.Peer]; isRepeated {
				omitted = append(omitted, record.Peer)
			}
			answers[record.Peer] = record.Received
		}
	}
	for _, peer := range omitted {
		delete(answers, peer)
	}
	return answers
}

func (t *Tracker) addAnswer(peer measurement.PeerIndex, answers answerTable) {
	state := t.peers[peer]
	state.unansweredCount++
	if received, found := answers[peer]; found {
		state.unansweredCount, state.hasAnswered, state.hasReceipt = 0, true, state.hasReceipt || len(received) > 0
	}
	t.peers[peer] = state
}

// addDelay records whether the release of peer was delayed, unless peer is one of origins.
func (t *Tracker) addDelay(peer measurement.PeerIndex, origins []measurement.PeerIndex, echoTimes measurement.EchoTimes) {
	if _, isOrigin := slices.BinarySearch(origins, peer); isOrigin {
		return
	}
	state := t.peers[peer]
	if state.undelayedCount++; slices.ContainsFunc(origins, func(origin measurement.PeerIndex) bool { return echoTimes.HasLed(origin, peer) }) {
		state.undelayedCount = 0
	}
	t.peers[peer] = state
}

func (t *Tracker) addLayer(pair Pair, answers answerTable, echoTimes measurement.EchoTimes, releasedAt time.Time) {
	h := t.histories[pair]
	h.layerCount++
	for end, peer := range pair {
		if slices.Contains(answers[peer], pair[1-end]) {
			h.receiptCounts[end]++
		}
		if echoTimes.HasLed(peer, pair[1-end]) {
			if h.leadCounts[end]++; !releasedAt.Before(t.instant) {
				h.laterLeadCounts[end]++
			}
		}
	}
	if h.receiptCounts == [2]int{h.layerCount, h.layerCount} {
		h.runLength, h.hasPassedLead = h.runLength+1, h.leadCounts != [2]int{}
	}
	t.histories[pair] = h
	t.progress++
}

// IsRejected reports whether no further layer can confirm the pair.
func (t *Tracker) IsRejected(a, b measurement.PeerIndex) bool {
	if t == nil {
		return false
	}
	h := t.histories[newPair(a, b)]
	return h.hasMissingReceipt() || h.isTooSlow() || h.layerCount-h.earlierLayerCount >= maxLayerCount && h.countMissingLeads() > 0 ||
		t.peers[a].isUntestable() || t.peers[b].isUntestable()
}

// CountMissingLayers returns the least number of further layers that the pair needs.
func (t *Tracker) CountMissingLayers(a, b measurement.PeerIndex) int {
	if t == nil {
		return 0
	}
	h, layerCount := t.histories[newPair(a, b)], t.requiredLayerCount
	if t.MayBeSlow(a, b) {
		layerCount = max(layerCount, slowLayerCount)
	}
	return max(layerCount-h.runLength, h.countMissingLeads())
}

// IsConfirmed reports whether the pair may be published as a link.
func (t *Tracker) IsConfirmed(a, b measurement.PeerIndex) bool {
	return !t.IsRejected(a, b) && !t.IsLate(Pair{a, b}) && t.CountMissingLayers(a, b) == 0
}

// GetProgress returns a count that grows with each test of a pair.
func (t *Tracker) GetProgress() int {
	if t == nil {
		return 0
	}
	return t.progress
}

// ListFailedPeers returns, in ascending order, the peers whose queries fail or show no receipt at all.
func (t *Tracker) ListFailedPeers() []measurement.PeerIndex {
	if t == nil {
		return nil
	}
	var failed []measurement.PeerIndex
	for peer, state := range t.peers {
		if state.hasFailed() {
			failed = append(failed, peer)
		}
	}
	slices.Sort(failed)
	return failed
}

// CheckPeers returns the reason to refuse the sweep if most peers have failed.
func (t *Tracker) CheckPeers() error {
	if failedCount := len(t.ListFailedPeers()); t != nil && 2*failedCount > len(t.peers) {
		return fmt.Errorf("%d of %d peers failed the receipt test, so links cannot be told from paths through hidden relays", failedCount, len(t.peers))
	}
	return nil
}
