// Package verify checks a snapshot's links and absences against the saved events of
// its sweep. docs/exports.md lists the rules.
//
// The rules are part of the stored format: a later release may accept more, never
// less. So this package does not use package infer, which may become stricter, and
// ignores what heuristics decide: delays, the hidden-relay estimates, and which proved
// links were withheld. The evidence digest protects those.
package verify

import (
	"errors"
	"fmt"
	"iter"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// maxPeerCount bounds the table of absences, which has one bit for each ordered pair, to 8 GiB.
const maxPeerCount = 1 << 18

// ErrMismatch is wrapped by every error that means that the snapshot does not follow
// from the events. Any other error comes from reading the events.
var ErrMismatch = errors.New("snapshot does not follow from its evidence")

// checker accumulates what the events show.
type checker struct {
	published *snapshot.Snapshot
	claims
	// peers has one element for each peer that the events have listed so far.
	peers             []peerState
	possibleNeighbors absenceTable
	// conditionalProofs are valid if the whole sweep shows certain pairs absent.
	conditionalProofs []conditionalProof
	openRechecks      []*openRecheck
	pending           []pendingBatch
	receipts          receiptChecker
	lastBatch         *measurement.Batch
	// instant is the last one in the events.
	instant time.Time
}

// CheckSnapshot returns nil if events, the whole log of the snapshot's sweep, contain
// two independent proofs of each link and show each pair absent that the snapshot calls so.
func CheckSnapshot(published *snapshot.Snapshot, events iter.Seq2[measurement.Event, error]) error {
	c, err := newChecker(published)
	if err != nil {
		return wrapMismatch(err)
	}
	eventIndex := 0
	for event, err := range events {
		if err != nil {
			return fmt.Errorf("read event %d of sweep %d: %w", eventIndex, published.Sweep, err)
		}
		if err := c.applyEvent(event); err != nil {
			return wrapMismatch(fmt.Errorf("event %d: %w", eventIndex, err))
		}
		eventIndex++
	}
	for _, check := range []func() error{
		c.checkEventsAreComplete, c.checkHorizon, c.checkPeerRules, c.checkConditionalProofs, c.checkRechecks,
		c.checkReceipts, c.checkAbsentPairs, c.checkStatuses,
	} {
		if err := check(); err != nil {
			return wrapMismatch(err)
		}
	}
	return nil
}

func wrapMismatch(err error) error { return fmt.Errorf("%w: %w", ErrMismatch, err) }

func newChecker(published *snapshot.Snapshot) (*checker, error) {
	if len(published.Peers) > maxPeerCount {
		return nil, fmt.Errorf("the snapshot has %d peers, but the limit is %d", len(published.Peers), maxPeerCount)
	}
	if err := published.Validate(); err != nil {
		return nil, err
	}
	claimed, err := indexClaims(published)
	if err != nil {
		return nil, err
	}
	return &checker{published: published, claims: claimed, possibleNeighbors: newAbsenceTable(len(published.Peers))}, nil
}

func (c *checker) applyEvent(event measurement.Event) error {
	switch event {
	case measurement.Event{}:
		return errors.New("it has no roster change, result, calibration or instant")
	case measurement.Event{Roster: event.Roster}:
		return c.applyRosterChange(event.Roster)
	case measurement.Event{Result: event.Result}:
		return c.applyResult(event.Result)
	case measurement.Event{Calibration: event.Calibration}:
		return c.applyCalibration(event.Calibration)
	case measurement.Event{Instant: event.Instant}:
		c.instant = *event.Instant
		return nil
	default:
		return errors.New("it has more than one of roster change, result, calibration and instant")
	}
}

func (c *checker) applyResult(result *measurement.Result) error {
	batch := result.Batch
	if batch == nil {
		return errors.New("the result has no batch")
	}
	if err := c.validateResult(result); err != nil {
		return fmt.Errorf("batch %d: %w", batch.ID, err)
	}
	c.lastBatch = batch
	c.receipts.addResult(result)
	responses := mergeResponses(result, len(c.peers))
	c.updateReachability(batch, responses)
	layers := readLayers(result, responses, c.selectRequiredPeers(batch))
	untested := c.selectUntestedSinks()
	for _, l := range layers {
		l.unreplacedSinks.Subtract(untested)
	}
	if err := errors.Join(c.applyHorizons(result), c.checkCitations(result, layers)); err != nil {
		return err
	}
	added := pendingBatch{batch.ID, batch.ReleasedAt, layers}
	if c.published.Settings.AbsenceHorizon <= 0 {
		return c.acceptAbsences(added)
	}
	c.pending = append(c.pending, added)
	return nil
}

func (c *checker) checkEventsAreComplete() error {
	if len(c.peers) != len(c.published.Peers) {
		return fmt.Errorf("the snapshot has %d peers, but the events list %d", len(c.published.Peers), len(c.peers))
	}
	if c.instant.IsZero() {
		return errors.New("the events have no instant")
	}
	if actual := snapshot.NewTime(c.instant); actual != c.published.Window.Instant {
		return fmt.Errorf("the instant is %s, but the window's is %s", actual, c.published.Window.Instant)
	}
	for _, link := range c.published.Links {
		for _, evidence := range link.Evidence {
			if unchecked := c.citations[evidence.BatchID]; len(unchecked) > 0 {
				return unchecked[0].annotateError(errors.New("the events do not contain the batch"))
			}
		}
	}
	return nil
}
