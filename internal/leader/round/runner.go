// Package round runs the rounds of a sweep with cut layers. steps.go has the order of a round, round.go the
// exchange with the probers, and calibration.go the verdicts on the peers.
//
// A round is safe to abandon at any moment, because it leaves at most a budget of messages in a peer. So it saves no
// state, and a new leader starts the next one. The package performs no I/O and is not safe for concurrent use.
// Parameters named now are readings of the local monotonic clock.
package round

import (
	"log/slog"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/calibrate"
)

const (
	// stepInterval is how often the peers of a round are advanced.
	stepInterval = 50 * time.Millisecond
	// connectionTimeout is how long the planning of a round waits for a peer's second connection, or for a participant of the previous round.
	// The first round of a leader waits for firstConnectionTimeout, because a peer can accept only one connection in 30 s from an address.
	connectionTimeout, firstConnectionTimeout = 10 * time.Second, 35 * time.Second
	// maxVoidRoundCount consecutive rounds without two participants refuse the sweep.
	maxVoidRoundCount = 3
)

// Config holds what a Runner starts from.
type Config struct {
	Fleet     *fleet.Fleet
	Placement *fleet.Placement
	Sweep     measurement.Sweep
	Anchor    clock.Anchor
	// Calibrations holds the saved ones of the sweep.
	Calibrations []*measurement.Calibration
	// GetPeerKey is that of protocol.Capabilities.
	GetPeerKey func(address string) string
	Logger     *slog.Logger
}

// Runner runs one round at a time.
type Runner struct {
	Config
	calibrator *calibrator
	// current is nil between rounds, and result until a round has ended.
	current *round
	result  *measurement.Result
	refusal *measurement.RefusalError
	// previousPeers holds the participants of the latest round.
	previousPeers   []measurement.PeerIndex
	hasStartedRound bool
	// stableAt is since when the runner is idle and the placement stable, or zero.
	stableAt, steppedAt time.Time
	voidRoundCount      int
}

// NewRunner returns an idle runner.
func NewRunner(config Config) *Runner {
	return &Runner{Config: config, calibrator: newCalibrator(&config)}
}

// GetConstraints describes the next round. It returns nil while that cannot be planned.
func (r *Runner) GetConstraints(now time.Time) *measurement.Constraints {
	if r.current != nil || r.result != nil || len(r.calibrator.unsaved) > 0 || !r.Placement.IsStable(now) {
		r.stableAt = time.Time{}
		return nil
	}
	if r.stableAt.IsZero() {
		r.stableAt = now
	}
	constraints := &measurement.Constraints{Shape: measurement.Shape{LayerCount: min(gossip.MaxCutLayerCount, r.Sweep.Settings.Budget/gossip.CutSequenceCount)}}
	for peer := range measurement.PeerIndex(len(r.Placement.Roster.Peers)) {
		if r.canParticipate(peer) {
			continue
		}
		if r.isAwaited(peer, now.Sub(r.stableAt)) {
			return nil
		}
		constraints.Unavailable = append(constraints.Unavailable, peer)
	}
	return constraints
}

// isAwaited reports whether the planning still waits, after waitTime, for a peer that cannot participate.
func (r *Runner) isAwaited(peer measurement.PeerIndex, waitTime time.Duration) bool {
	_, hasParticipated := slices.BinarySearch(r.previousPeers, peer)
	switch isConnected := r.Placement.IsAvailable(peer); {
	case !r.Placement.Roster.Listed[peer] || r.calibrator.isExcluded(peer):
		return false
	case r.hasStartedRound:
		return (isConnected || hasParticipated) && waitTime < connectionTimeout
	default:
		return (isConnected || r.calibrator.hasVerdict(peer) || !r.calibrator.hasPassedPeer) && waitTime < firstConnectionTimeout
	}
}

// canParticipate requires two connections, because a peer echoes nothing to the one that has written it.
func (r *Runner) canParticipate(peer measurement.PeerIndex) bool {
	return r.Placement.Roster.Listed[peer] && len(r.Placement.ListSenders(peer)) >= 2 && !r.calibrator.isExcluded(peer)
}

// StartRound runs plan. number must be saved, so that no other round gets it.
func (r *Runner) StartRound(plan *measurement.CutPlan, number uint32, parameters []byte, now time.Time) {
	r.calibrator.findAliases()
	r.current, r.hasStartedRound = newRound(r, plan, number, parameters, now), true
}

// Step advances the round, and queues the resulting commands. While isSuspended is true, it starts no task and its timeouts do not run.
func (r *Runner) Step(isSuspended bool, now time.Time) {
	if r.current != nil {
		r.current.announce()
	}
	elapsed := now.Sub(r.steppedAt)
	if elapsed < stepInterval {
		return
	}
	r.steppedAt = now
	switch {
	case r.current == nil:
		r.calibrator.findAliases()
	case !isSuspended && r.current.advance(min(elapsed, time.Second), now): // the probers' reports of a pause are not read yet
		r.endRound(now)
	}
}

func (r *Runner) endRound(now time.Time) {
	ended := r.current
	r.current, r.previousPeers = nil, ended.Peers
	if !ended.isVoid {
		r.result, r.voidRoundCount = ended.buildResult(now), 0
		r.calibrator.reviewRound(ended)
		return
	}
	r.Logger.Warn("round abandoned: fewer than 2 peers remain", "round", ended.Number, "step", ended.getStep().name)
	if r.voidRoundCount++; r.voidRoundCount == maxVoidRoundCount {
		r.refusal = measurement.NewRefusal(calibrate.RefusalStaging, "in %d consecutive rounds, fewer than 2 of the %d listed peers stored the messages and passed the tests; %d have failed them",
			maxVoidRoundCount, r.Placement.Roster.CountListed(), r.calibrator.countFailed())
	}
}

// HandleReport applies a report that the named prober has sent in its open session.
func (r *Runner) HandleReport(name string, report *control.CutReport, receivedAt time.Time) {
	if r.current != nil && report.Round == r.current.Number && report.SweepStartedAt.Equal(r.Sweep.StartedAt) {
		r.current.applyReport(name, report, receivedAt)
	}
}

// TakeCalibration returns the verdicts since the last call, or nil. The caller saves them before the next result.
func (r *Runner) TakeCalibration(now time.Time) *measurement.Calibration {
	if len(r.calibrator.unsaved) == 0 || r.current != nil && r.current.getStep().isTest {
		return nil
	}
	calibration := &measurement.Calibration{At: r.Anchor.Convert(now), Peers: r.calibrator.unsaved, Budget: r.Sweep.Settings.Budget, Ready: true}
	r.calibrator.unsaved = nil
	return calibration
}

// TakeResult returns the round that has ended since the last call, or nil.
func (r *Runner) TakeResult() *measurement.Result {
	result := r.result
	r.result = nil
	return result
}

// GetRefusal returns nil unless the sweep must end.
func (r *Runner) GetRefusal() *measurement.RefusalError { return r.refusal }

// GetWaitingStage returns measurement.StageCalibrate until a peer has passed the tests, and then "".
func (r *Runner) GetWaitingStage() measurement.Stage {
	if r.calibrator.hasPassedPeer {
		return ""
	}
	return measurement.StageCalibrate
}

// GetWait describes the wait of the running round, if it is in its lead or horizon, and returns its end in cluster time.
func (r *Runner) GetWait() (description string, until time.Time) {
	if r.current == nil || r.current.getStep().waitsFor == "" {
		return "", time.Time{}
	}
	return r.current.getStep().waitsFor, r.Anchor.Convert(r.current.stepStartedAt.Add(r.Sweep.Settings.AbsenceHorizon))
}
