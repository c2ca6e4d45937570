// Package verify states why a link or an absence is right, and checks a snapshot against
// the saved events of its sweep. It shares no rule with package infer.
//
// Apply reduces each event to what it shows:
//
//	reduce.go      what the rules can read of a result, which is all that is kept with a map
//	peers.go       which peers a batch must account for
//	membership.go  which peers can have relayed on a batch's channel
//	pair.go        whether a channel pair was filled, seeded and used in the right order
//	layer.go       who held each marker, and which pairs a layer shows absent
//
// Check compares a snapshot with that:
//
//	link.go        a link has two independent proofs
//	proof.go       a marker had no other path than the link
//	pair.go        no single non-expiring relay can have carried a link
//	receipts.go    a link passed the receipt test, if the sweep has one
//	hidden.go      a hidden peer's link has two independent passes through unmapped peers
//	statements.go  absences, peers, statuses and the window
//
// cut.go replaces the rules of links and absences in a sweep with cut layers.
//
// rules.go has the table that selects the checks of each version. Only versions 3 to 6 use
// fill.go, baseline.go and control.go.
//
// It ignores what heuristics decide: delays, the estimates, and which proved links were
// withheld. The evidence digest protects those.
package verify

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// maxPeerCount bounds the time and memory that an untrusted archive can take.
const maxPeerCount = 1 << 18

// ErrMismatch is wrapped by every error that means that the snapshot does not follow
// from the events.
var ErrMismatch = errors.New("snapshot does not follow from its evidence")

// Verifier accumulates what the events of one sweep show.
type Verifier struct {
	version  int
	rules    rules
	sweep    measurement.SweepID
	settings measurement.Settings
	roster   measurement.Roster
	// peers is parallel to roster.Peers.
	peers    []peerState
	channels channelTable
	// batches holds the results in order. An index of it is a batch number.
	batches   []*batch
	baselines []baseline
	// hiddenBatches holds the results that map hidden peers, which are not in batches.
	hiddenBatches []*batch
	// controlBatches holds those since the latest alarm.
	controlBatches []controlBatch
	receipts       receiptChecker
	// cutRounds replaces batches in a sweep with cut layers. lastCutBatch can also be a delay round.
	cutRounds    []*cutRound
	lastCutBatch measurement.BatchID
	// instant is the last one in the events.
	instant    time.Time
	eventCount int
	// err describes the first malformed event.
	err error
}

// New returns a verifier of the current rules, before the first event of record.
func New(record measurement.Sweep) *Verifier {
	return newVerifier(RulesVersion, record.ID, record.Settings)
}

func newVerifier(version int, sweep measurement.SweepID, settings measurement.Settings) *Verifier {
	return &Verifier{version: version, rules: getRules(version), sweep: sweep, settings: settings, channels: newChannelTable()}
}

// CheckSnapshot returns nil if events, the whole log of the snapshot's sweep, contain
// two independent proofs of each link and show each pair absent that the snapshot calls so.
func CheckSnapshot(published *snapshot.Snapshot, events iter.Seq2[measurement.Event, error]) error {
	version := GetRulesVersion(published)
	if version > RulesVersion {
		return fmt.Errorf("proof_rules_version is %d, but this program knows the versions up to %d", version, RulesVersion)
	}
	v := newVerifier(version, published.Sweep, published.Settings)
	for event, err := range events {
		if err != nil {
			return fmt.Errorf("read event %d of sweep %d: %w", v.eventCount, published.Sweep, err)
		}
		if v.Apply(event); v.err != nil {
			break
		}
	}
	claimed, err := v.checkStatements(published)
	if err == nil {
		err = cmp.Or(append(v.checkLinks(claimed), v.checkHiddenPeers(claimed))...)
	}
	return wrapMismatch(err)
}

func wrapMismatch(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrMismatch, err)
}

// Apply adds the next event. After a malformed one, every check fails.
func (v *Verifier) Apply(event measurement.Event) {
	if v.err != nil {
		return
	}
	if err := v.applyEvent(event); err != nil {
		v.err = fmt.Errorf("event %d: %w", v.eventCount, err)
	}
	v.eventCount++
}

func (v *Verifier) applyEvent(event measurement.Event) error {
	switch event {
	case measurement.Event{}:
		return errors.New("it has no roster change, result, calibration or instant")
	case measurement.Event{Roster: event.Roster}:
		return v.applyRosterChange(event.Roster)
	case measurement.Event{Result: event.Result}:
		return v.applyResult(event.Result)
	case measurement.Event{Calibration: event.Calibration}:
		return v.applyCalibration(event.Calibration)
	case measurement.Event{Alarm: event.Alarm}:
		return v.applyAlarm()
	case measurement.Event{Instant: event.Instant}:
		v.instant = *event.Instant
		return nil
	case measurement.Event{Stage: event.Stage}: // no evidence
		return nil
	default:
		return errors.New("it has more than one of roster change, result, calibration and instant")
	}
}

func (v *Verifier) applyResult(result *measurement.Result) error {
	if result.Batch == nil {
		return errors.New("the result has no batch")
	}
	if err := cmp.Or(v.validateResult(result), v.checkDefenses(result.Batch)); err != nil {
		return fmt.Errorf("batch %d: %w", result.Batch.ID, err)
	}
	result = reduceResult(result)
	if v.settings.CutLayers {
		if err := v.applyCutResult(result); err != nil {
			return fmt.Errorf("batch %d: %w", result.Batch.ID, err)
		}
		return nil
	}
	if result.Batch.MapsHiddenPeers && v.rules.infersHiddenPeers {
		return v.applyHiddenBatch(result)
	}
	if result.Batch.IsControl {
		return v.applyControlBatch(result)
	}
	if result.Batch.IsFill && v.rules.observesFills {
		return v.applyFill(result)
	}
	v.receipts.addResult(result)
	v.applyHorizons(result)
	v.batches = append(v.batches, v.readBatch(result))
	return nil
}
