// Package calibrate measures the rules of each peer before a sweep relies on them.
// docs/calibration.md describes the tests.
//
// The package performs no I/O and reads no clock. All times are cluster times. The caller
//  1. passes every answer to HandleAnswer, and every echo of a common version to HandleEcho,
//  2. calls Step periodically, and refuses the sweep if it returns a refusal,
//  3. saves the State of that step before it sends the step's exchanges,
//  4. saves each returned event before a batch relies on it,
//  5. and sends its own marked messages only if CanSendMessages is true after ExpirePresence.
package calibrate

import (
	"cmp"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// The codes of this package's refusals.
const (
	RefusalForeignTraffic measurement.RefusalCode = "foreign_traffic"
	RefusalAlias          measurement.RefusalCode = "unresolved_alias"
	RefusalFloodLimit     measurement.RefusalCode = "flood_limit_too_low"
	RefusalReplacement    measurement.RefusalCode = "unusable_replacement_rule"
	RefusalStaging        measurement.RefusalCode = "staging_not_supported"
	RefusalExpiry         measurement.RefusalCode = "unusable_channel_expiry"
	RefusalCircuitBreaker measurement.RefusalCode = "circuit_breaker"
)

// resumeDelay lets the messages of an earlier leader leave the flood windows. Credits do
// not cover those that it sent to an alias.
const resumeDelay = 2 * gossip.FloodWindow

// Config holds the parameters of a Calibrator.
type Config struct {
	Sweep measurement.Sweep
	// MinBudget is the lowest flood limit at which a sweep is possible.
	MinBudget int
	// FirstChannel is the first of ChannelCount channels that nothing else uses.
	FirstChannel uint64
	// Roster is read in every call. The caller may update it between calls.
	Roster *measurement.Roster
	// State is the latest one saved, by this or an earlier sweep. Events are this sweep's.
	State  State
	Events []*measurement.Calibration
	// IsRestored is true if State is from a backup. No earlier leader issued a grant after PredecessorStoppedAt.
	IsRestored           bool
	PredecessorStoppedAt time.Time
	// Discontinuity is nil if the cluster time continues that of State and Events.
	Discontinuity *ClockDiscontinuity
}

// stage names the next test of an entry.
type stage uint8

const (
	stageIdentity stage = iota
	stageFlood
	stageBump
	stageTested
	stageAlias
)

// entry is the test state of one roster entry. Its durations count from the sweep's start.
type entry struct {
	measurement.PeerCalibration
	stage stage
	// isJoiner is true if the directory listed the entry after this leader's first claim.
	isJoiner bool
	// availableAt is the latest time at which the entry was available to this leader, or 0.
	availableAt time.Duration
	// exchange is the unanswered one, and no other starts before nextExchangeAt.
	exchange       *exchange
	nextExchangeAt time.Duration
	identity       entryIdentity
	// openFloodFrameAt, unless zero, is when a flood frame of unknown result may have been sent.
	openFloodFrameAt time.Time
	// floodGeneration is that of the claim that preceded the frame.
	floodGeneration int
	// frameAbsentAt is when the frame had certainly not arrived. The next query for it is due at nextRecoveryAt.
	frameAbsentAt, nextRecoveryAt time.Duration
	// isStagingTested is true once this leader has sent a version of ListCommonVersions beside a witness.
	isStagingTested bool

	bump    bumpSearch
	expiry  entryExpiry
	storage entryStorage
}

// isAwaited reports whether e is untested, and has failed no test.
func (e *entry) isAwaited() bool { return e.stage < stageTested && e.identity.failureCount == 0 }

// census counts the available entries in one step.
type census struct {
	availableCount, identifiedCount, untestedCount, missingIdentityCount, sentinelCount, awaitedExpiryCount int
	// hasStraggler is true if an untested entry, which may be reconnecting, is no joiner.
	hasStraggler bool
	// hasUnattributedCredits is true if a message can reach an entry whose peer is unknown.
	hasUnattributedCredits bool
	// The fields below include unavailable entries. An unprotected peer is tested, and cannot get its claim until it has reconnected.
	hasUnprotectedPeer bool
	openFloodFrameAt   time.Time
	// openFrames and framesAbsentAt are those of State.
	openFrames     []byte
	framesAbsentAt time.Duration
	longestHeldAge time.Duration
}

// Calibrator runs the tests of one sweep on one leader. It is not safe for concurrent use.
type Calibrator struct {
	config  Config
	host    Host
	entries []*entry
	// now counts from the sweep's start.
	now       time.Duration
	lastToken Token
	refusal   *measurement.RefusalError

	state, savedState State
	// previous is complete, and current is being counted.
	previous, current census
	presence          presenceTest
	identity          identityTest
	flood             floodTest
	// bumpCounts holds the number of peers that have shown each bump.
	bumpCounts map[int]int
	jitter     jitterTest
	expiry     expiryTest
	events     eventBuffer
	// nonStoringPeers is for TakeNonStoringPeers.
	nonStoringPeers []measurement.PeerIndex
}

// New returns a Calibrator that continues from the saved state and events in config.
func New(config Config, host Host, now time.Time) *Calibrator {
	c := &Calibrator{config: config, host: host, savedState: config.State, bumpCounts: map[int]int{}}
	c.now = now.Sub(config.Sweep.StartedAt)
	c.state = config.State.applyDiscontinuity(config.Discontinuity, now, c.now).continueWith(config.Sweep.ID, now)
	c.expiry = expiryTest{shortest: gossip.ChannelExpiry, surveyAge: gossip.ChannelExpiry}
	c.state.MaxBudget = min(config.Sweep.Settings.Budget, cmp.Or(c.state.MaxBudget, maxBudget))
	c.flood.frames = map[frameLayout][]gossip.Message{}
	c.addEntries()
	for _, e := range c.entries {
		if c.state.Epoch > 1 {
			e.nextExchangeAt = c.now + resumeDelay
		}
	}
	c.restoreOpenFrames()
	for _, event := range config.Events {
		c.restoreEvent(*event)
	}
	c.config.Events = nil
	if c.state.IsRestored = c.state.IsRestored || config.IsRestored; c.state.IsRestored {
		c.presence.occupiedUntil = config.PredecessorStoppedAt.Sub(config.Sweep.StartedAt) + grantCooldown
		if config.Sweep.ReusesChannels() { // probers of the backup's cluster can hold standing grants
			c.presence.occupiedUntil += timing.StandingDuration
		}
		c.saveState()
	}
	c.presence.hasPassed = (c.state.Generation > 0 || c.events.latest.Ready) && !c.IsNetworkOccupied()
	c.ExpirePresence(now)
	c.discardUndatedTests()
	return c
}

func (c *Calibrator) addEntries() {
	for index := len(c.entries); index < len(c.config.Roster.Peers); index++ {
		c.entries = append(c.entries, &entry{
			PeerCalibration: measurement.PeerCalibration{Peer: measurement.PeerIndex(index)},
			bump:            bumpSearch{low: 1, high: maxBumpPercent},
			isJoiner:        c.identity.buckets != nil,
		})
	}
}

// Step starts the exchanges that are due. It returns new results, a refusal or neither.
func (c *Calibrator) Step(now time.Time) (*measurement.Calibration, *measurement.RefusalError) {
	elapsed := now.Sub(c.config.Sweep.StartedAt)
	if c.events.latest.Ready && elapsed-c.now < exchangeSpacing && c.state == c.savedState { // a step takes time for every entry
		return nil, c.refusal
	}
	c.addWaitTime(min(elapsed-c.now, time.Second)) // a pause of the caller is no wait
	c.now = elapsed
	var event *measurement.Calibration
	if c.checkRelayLimit(); c.refusal == nil {
		c.addEntries()
		c.stepPresence()
		for _, e := range c.entries {
			c.stepEntry(e)
		}
		c.previous, c.current = c.current, census{}
		c.stepJitter()
		c.state.FloodIntentAt, c.state.OpenFrames, c.state.FramesAbsentAt = c.previous.openFloodFrameAt, string(c.previous.openFrames), c.previous.framesAbsentAt
		c.updateExpiry()
		event = c.takeEvent()
		c.reviewInheritedFrames()
	}
	c.saveState()
	return event, c.refusal
}

func (c *Calibrator) saveState() {
	if c.state != c.savedState {
		c.savedState = c.state
		c.host.SaveState(c.state)
	}
}

func (c *Calibrator) stepEntry(e *entry) {
	if e.exchange != nil && c.now > e.exchange.deadline {
		c.HandleAnswer(Answer{Peer: e.Peer, Token: e.exchange.token})
	}
	if e.stage != stageAlias && c.host.IsAvailable(e.Peer) {
		if c.current.availableCount++; e.stage != stageIdentity {
			c.current.identifiedCount++
		}
		if e.availableAt = c.now; e.isAwaited() {
			c.current.untestedCount++
		}
		switch {
		case e.stage < stageBump && !e.openFloodFrameAt.IsZero() && c.now >= e.nextRecoveryAt:
			c.recoverFloodFrame(e)
		case e.stage == stageIdentity:
			c.stepIdentity(e)
		case e.stage == stageFlood:
			c.stepFlood(e)
		case e.identity.mayBeAlias:
			c.checkReturnedEntry(e)
		case e.stage == stageBump:
			if !c.hasUnattributedMessages() {
				c.rewriteIdentity(e)
				c.stepBump(e)
			} else if e.identity.stored != c.state.Generation {
				c.current.missingIdentityCount++
			}
		default:
			c.rewriteIdentity(e)
			c.stepExpiry(e)
			c.stepStorage(e)
			c.stepStagingTest(e)
		}
	} else if (e.stage == stageBump || e.stage == stageTested) && e.identity.stored != c.state.Generation {
		c.stepUnprotectedEntry(e)
	}
	if e.isAwaited() && !e.isJoiner && e.availableAt > 0 && c.now-e.availableAt < 2*timing.MaxRedialInterval {
		c.current.hasStraggler = true
	}
	if e.stage == stageIdentity {
		c.countUnattributedCredits(e)
	}
	if e.stage < stageBump && !e.openFloodFrameAt.IsZero() {
		c.countOpenFrame(e)
	}
	c.current.longestHeldAge = max(c.current.longestHeldAge, e.expiry.heldAge)
}

// IsIdentified reports whether peer is the one entry of its peer that gets messages.
func (c *Calibrator) IsIdentified(peer measurement.PeerIndex) bool {
	return int(peer) < len(c.entries) && c.entries[peer].stage != stageIdentity && c.entries[peer].stage != stageAlias
}

// CanSendBeacon reports whether enough entries are identified for some to be its origins.
func (c *Calibrator) CanSendBeacon() bool {
	return c.presence.hasPassed && (2*c.previous.identifiedCount > c.previous.availableCount || c.previous.identifiedCount > 0 && c.identity.openClaimCount == 0)
}

// HandleEcho reports that peer has relayed a version of ListCommonVersions.
func (c *Calibrator) HandleEcho(peer measurement.PeerIndex) {
	c.refuseSweep(RefusalStaging, "peer %q relayed a message behind a sequence gap, which must stay staged", c.getID(peer))
}

func (c *Calibrator) refuseSweep(code measurement.RefusalCode, format string, arguments ...any) {
	if c.refusal == nil {
		c.refusal = measurement.NewRefusal(code, format, arguments...)
	}
}

func (c *Calibrator) getID(peer measurement.PeerIndex) string { return c.config.Roster.Peers[peer].ID }

func (c *Calibrator) getTime() time.Time { return c.config.Sweep.StartedAt.Add(c.now) }
