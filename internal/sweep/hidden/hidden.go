// Package hidden infers hidden peers, and their links to reachable peers, from open batches.
// It performs no I/O and reads no clock. Its conclusions depend only on the sequence of results
// and instants, and on the View at each of them. docs/hidden-peers.md describes the method.
//
// A hidden peer copies the burst that reaches it first. If that holds a decoy, a marker of its layer reaches
// every sink that is linked to the hidden peer. A recurring set of such sinks, whose transit times
// are sums of one delay for each end, is a star.
//
// All floating-point times are milliseconds.
package hidden

import (
	"math/rand/v2"
	"time"

	"gossipmap/internal/measurement"
)

type peerIndex = measurement.PeerIndex

// View is what the sweep knows of the reachable peers. The results of its methods must depend only
// on the saved events so far.
type View interface {
	// IsListed reports whether the directory still lists peer.
	IsListed(peer measurement.PeerIndex) bool
	// GetNeighbors returns the reachable peers that are linked to peer. The Mapper neither modifies nor retains them.
	GetNeighbors(peer measurement.PeerIndex) []measurement.PeerIndex
	// EstimateDelay returns the delay of such a link, or 0 if it is unknown.
	EstimateDelay(link measurement.Probe) float32
}

// Mapper holds the state of one sweep. Its methods must not be called concurrently.
type Mapper struct {
	view   View
	clocks clockSet
	table  table
	stars  starSet
	// progress decides when discovery and confirmation end.
	progress progress
	// instant is zero during discovery. Afterwards the stars are fixed, and results only confirm their links.
	instant time.Time
	// fixedBatchCount is the number of results at the latest FixStars.
	fixedBatchCount int
	planner         planner
}

// NewMapper returns a Mapper without data. The seed affects only planning.
func NewMapper(view View, seed uint64) *Mapper {
	return &Mapper{view: view, planner: planner{random: rand.New(rand.NewPCG(seed, 0))}}
}

// AddResult applies the valid result of a batch that a Mapper has planned. Results must be in release order.
func (m *Mapper) AddResult(result *measurement.Result) {
	if m.table.getBatchCount() == MaxBatchCount {
		return
	}
	m.table.addBatch(result, m.clocks.readBatch(result, m.view), m.view)
	m.stars.setPeerCount(len(m.table.rows))
	if m.instant.IsZero() {
		m.stars.update(&m.table)
		m.progress.addDiscoveryBatch(m.stars.countLinks((*link).isEstablished), m.table.hitCount)
	} else if result.Batch.ReleasedAt.After(m.instant) {
		m.stars.confirmLinks(&m.table)
		m.progress.addConfirmationBatch(m.stars.countLinks((*link).isConfirmed), m.stars.countLinks((*link).needsConfirmation))
	}
}

// SetInstant ends discovery. The instant follows the checks of all results so far. If the sweep
// places another instant, the confirmations so far become evidence before it.
func (m *Mapper) SetInstant(instant time.Time) {
	m.instant = instant
	m.FixStars()
	m.progress.startConfirmation(m.stars.countLinks((*link).needsConfirmation))
}

// NeedsBatches reports whether further batches are useful on the current side of the instant.
func (m *Mapper) NeedsBatches() bool {
	switch {
	case m.table.getBatchCount() == MaxBatchCount:
		return false
	case m.instant.IsZero():
		return m.table.getBatchCount() < MaxBatchCount-maxConfirmationBatchCount && !m.progress.isDiscoveryFinished()
	default:
		return !m.progress.isConfirmationFinished()
	}
}

// FixStars does the slow part of SetInstant in advance. A further result voids that.
func (m *Mapper) FixStars() {
	if m.fixedBatchCount != m.table.getBatchCount() {
		m.fixedBatchCount = m.table.getBatchCount()
		m.stars.fixStars(&m.table)
	}
}

// CountLinks returns the number of established links or, after the instant, of confirmed ones.
func (m *Mapper) CountLinks() int {
	if m.instant.IsZero() {
		return m.stars.countLinks((*link).isEstablished)
	}
	return m.stars.countLinks((*link).isConfirmed)
}
