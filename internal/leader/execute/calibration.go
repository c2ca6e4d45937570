package execute

import (
	"errors"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/calibrate"
)

// testChannelFlag keeps the numbers of batch channels consecutive. A protocol may need an account for each.
const testChannelFlag = 1 << 31

// beaconTime separates a seed from the flood test. A cluster that starts later then either
// is heard before that test, or runs its own a flood window after it.
const beaconTime = gossip.FloodWindow + 400*time.Millisecond

// calibrationHost runs the exchanges of a Calibrator under grants. It implements calibrate.Host.
type calibrationHost struct {
	*batchQueue
	*savedState
	sweep      *measurement.Sweep
	anchor     *clock.Anchor
	placement  *fleet.Placement
	issuer     *grant.Issuer
	rules      *peerRules
	calibrator *calibrate.Calibrator
	needsSeed  func() bool
	// events have not been saved.
	events []*measurement.Calibration
	// reviewedBatch is the latest whose unstaged peers got the storage test.
	reviewedBatch measurement.BatchID

	// The fields below belong to the current step.
	now           time.Time
	group         *grant.Group
	tokens        map[measurement.PeerIndex]calibrate.Token
	payloads      map[*gossip.Message]*control.Payload
	hasSentBeacon bool
}

func (h *calibrationHost) startCalibrator(config Config, now time.Time) error {
	firstChannel := uint64(h.counters.ClusterID)<<32 | testChannelFlag | uint64(uint32(h.sweep.ID*calibrate.ChannelCount))
	calibration := calibrate.Config{
		Sweep: *h.sweep, MinBudget: budget.MinLimit, FirstChannel: firstChannel, Roster: &h.placement.Roster, Events: config.Calibrations,
	}
	var saved counters
	var err error
	calibration.Discontinuity, err = findDiscontinuity(&config, h.anchor)
	err = errors.Join(err, state.DecodeValue(config.State, state.CalibrationKey, &calibration.State), state.DecodeValue(config.State, state.CountersKey, &saved))
	calibration.IsRestored, calibration.PredecessorStoppedAt = saved.RestoreCount != config.RestoreCount, h.anchor.Convert(config.PredecessorStoppedAt)
	calibration.State.PresencePeriod = max(calibration.State.PresencePeriod, config.Fleet.GetPresencePeriod(h.sweep.ID))
	h.calibrator = calibrate.New(calibration, h, h.anchor.Convert(now))
	return err
}

func (h *calibrationHost) stepCalibrator(now time.Time) *measurement.RefusalError {
	tokens := map[measurement.PeerIndex]calibrate.Token{}
	h.now, h.tokens, h.payloads = now, tokens, map[*gossip.Message]*control.Payload{}
	h.group = h.issuer.NewGroup(0, func(result grant.Result) { h.calibrator.HandleAnswer(h.buildAnswer(result, tokens[result.Peer], now)) }, now)
	h.hasSentBeacon = !h.needsSeed() && !slices.ContainsFunc(h.batches, func(b *batch) bool {
		return !b.isProbe() && (b.State <= source.Staging || b.release != nil && now.Sub(b.release.StartAt) < beaconTime)
	})
	h.startStorageTests()
	event, refusal := h.calibrator.Step(h.anchor.Convert(now))
	if event != nil {
		h.events, h.rules.budget = append(h.events, event), event.Budget
	}
	return refusal
}

// startStorageTests tests the peers that have processed the versions of the latest released batch, and lack them.
// One that stores nothing would stay a member of the exclusive channels without being staged.
func (h *calibrationHost) startStorageTests() {
	b := h.findLatestReleased()
	if b == nil || !b.isProbe() || b.Batch.ID == h.reviewedBatch || !h.sweep.Settings.ExclusiveChannels {
		return
	}
	h.reviewedBatch = b.Batch.ID
	for _, peer := range b.Unstaged {
		if b.peers[peer].delivered == b.getAllLayers() {
			h.calibrator.StartStorageTest(peer)
		}
	}
}

func (h *calibrationHost) buildAnswer(result grant.Result, token calibrate.Token, grantedAt time.Time) calibrate.Answer {
	if result.Status != grant.Answered {
		return calibrate.Answer{Peer: result.Peer, Token: token}
	}
	return calibrate.Answer{
		Peer: result.Peer, Token: token, IsAnswered: true, Held: result.Answer.Held, Prober: result.Grant.Prober, RoundTrip: result.Answer.RoundTrip,
		EarliestAt: h.anchor.Convert(clock.GetLater(result.EarliestAt, grantedAt.Add(result.Answer.RoundTrip))), LatestAt: h.anchor.Convert(result.LatestAt),
	}
}

func (h *calibrationHost) IsAvailable(peer measurement.PeerIndex) bool {
	return h.placement.Available.Test(uint(peer))
}

func (h *calibrationHost) CountConnections(peer measurement.PeerIndex) int {
	return len(h.placement.ListSenders(peer))
}

func (h *calibrationHost) IsConnecting() bool { return !h.placement.IsStable(h.now) }

func (h *calibrationHost) MayHaveOccupiedSlots() bool { return h.placement.MayHaveOccupiedSlots(h.now) }

func (h *calibrationHost) HasSentBeacon() bool { return h.hasSentBeacon }

func (h *calibrationHost) CountUsedCredits(peer measurement.PeerIndex) int {
	return h.issuer.Ledger.Limit - h.issuer.Ledger.GetAllowance(peer, 0, h.now)
}

func (h *calibrationHost) SendExchange(peer measurement.PeerIndex, messages, query []gossip.Message, token calibrate.Token) bool {
	write := control.Write{Peer: peer, FrameSize: len(messages), Allowance: h.calibrator.GetBudget()}
	if h.rules.tested.Test(uint(peer)) { // the witness needs a credit for releases
		write.Allowance--
	}
	senders := h.placement.ListSenders(peer)
	if len(senders) == 0 || h.group.AddExchange(senders[0], write, h.getPayload(messages, query)) == nil {
		return false
	}
	h.tokens[peer] = token
	return true
}

// getPayload returns the same payload for exchanges that share a long query.
func (h *calibrationHost) getPayload(messages, query []gossip.Message) *control.Payload {
	if len(query) < budget.MinLimit {
		return &control.Payload{Messages: messages, Query: query}
	}
	if h.payloads[&query[0]] == nil {
		h.payloads[&query[0]] = &control.Payload{Messages: messages, Query: query}
	}
	return h.payloads[&query[0]]
}

func (h *calibrationHost) SaveState(current calibrate.State) {
	h.changes[state.CalibrationKey] = current
}

// TakeCalibrations returns the events since the last call. The caller saves each, and then
// calls ApplyCalibration.
func (e *Executor) TakeCalibrations() []*measurement.Calibration {
	events := e.calibration.events
	e.calibration.events = nil
	return events
}
