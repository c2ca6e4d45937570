package calibrate

import (
	"math/bits"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// An entry claims its peer by storing its own version of the claim key. A peer holds one
// version, so of its entries only one succeeds. That one also stores the version of the
// bucket key for its index modulo bucketCount. Any other entry can then find the claim's
// owner with queries alone, and takes nothing from a budget that batches are using.
//
// Each key has its own channel, which expires. If an entry needs the keys later, all peers
// get them again on the channels of a new generation.

const (
	claimKey = iota
	bucketKey
	identityKeyCount
)

const (
	bucketCount = gossip.MaxVersionsPerQuery
	// claimRetryDelay keeps a claim out of the flood window of one that a paused prober can still send.
	claimRetryDelay = 3 * time.Second
	// maxRetryExponent limits the doubling of the delay between an entry's failed lookups.
	maxRetryExponent = 10
	firstRetryDelay  = 250 * time.Millisecond
)

type identityTest struct {
	// startedAt is the start of the current generation, and claimedAt the time of this leader's latest claim.
	startedAt, claimedAt time.Duration
	// buckets holds all versions of the current generation's bucket key.
	buckets        []gossip.Message
	openClaimCount int
	// occupiedUntil is when failed claims have left the flood windows of their unknown peers.
	occupiedUntil time.Duration
	quota         claimQuota
}

type entryIdentity struct {
	// These are the generations of the latest successful claim, failed claim and stored bucket key.
	claimed, rejected, stored int
	failureCount              int
	hasUnknownClaim           bool
	// mayBeAlias is true if another entry can have claimed the peer while this one was unlisted or offline.
	mayBeAlias bool
	// missingClaim is the latest generation whose claim of this entry a query did not find.
	missingClaim int
	// candidates are the possible owners of the claim that have not been queried.
	candidates []measurement.PeerIndex
	// unclaimedIn is the state in which a lookup found no bucket key.
	unclaimedIn lookupContext
}

// lookupContext changes whenever a peer can have got a bucket key.
type lookupContext struct{ generation, floodFrameCount int }

func (c *Calibrator) newIdentityMessage(keyIndex, versionIndex int) gossip.Message {
	return c.newGenerationMessage(c.state.Generation, keyIndex, versionIndex)
}

func (c *Calibrator) newGenerationMessage(generation, keyIndex, versionIndex int) gossip.Message {
	offset := (generation-1)*identityKeyCount + keyIndex
	return c.newMessage(firstIdentityChannel+offset%(ChannelCount-firstIdentityChannel), 0, versionIndex)
}

// isGenerationValid reports whether no key of the current generation can have expired.
func (c *Calibrator) isGenerationValid() bool {
	return c.identity.buckets != nil && c.now-c.identity.startedAt < 3*min(c.expiry.shortest, max(minExpiry, c.state.SurvivedAge))/4
}

// hasUnattributedMessages reports whether an untested peer can get messages that its credits do not show.
func (c *Calibrator) hasUnattributedMessages() bool {
	return c.identity.openClaimCount > 0 || c.now < c.identity.occupiedUntil || c.previous.hasUnattributedCredits
}

// countUnattributedCredits notes the messages that can still reach e, whose peer is unknown.
func (c *Calibrator) countUnattributedCredits(e *entry) {
	count := c.host.CountUsedCredits(e.Peer)
	if count > 1 && c.state.Epoch > 1 { // an earlier leader's write has stalled, and another entry may claim its peer
		c.identity.occupiedUntil = max(c.identity.occupiedUntil, c.now+2*exchangeSpacing)
	}
	// If the entry has left and no working prober reaches it, its peer does not answer under another id either.
	if count > 0 && (c.config.Roster.Listed[e.Peer] || c.host.IsAvailable(e.Peer) || c.host.IsConnecting() || c.now < e.nextExchangeAt) {
		c.current.hasUnattributedCredits = true
	}
}

func (c *Calibrator) startGeneration() {
	c.state.Generation++
	c.identity.startedAt, c.identity.buckets = c.now, make([]gossip.Message, bucketCount)
	for index := range c.identity.buckets {
		c.identity.buckets[index] = c.newIdentityMessage(bucketKey, index)
	}
	// No lookup is valid before a complete census under the new generation.
	c.previous.missingIdentityCount++
	c.current.missingIdentityCount++
}

func (c *Calibrator) stepIdentity(e *entry) {
	if !c.canSend(e) || !c.presence.hasPassed {
		return
	}
	if !c.isGenerationValid() {
		c.startGeneration()
	}
	switch context := (lookupContext{c.state.Generation, c.flood.sentCount}); {
	case len(e.identity.candidates) > 0:
		c.queryCandidates(e)
	case c.state.Epoch > 1 && c.now < c.identity.occupiedUntil: // a stalled write can fill the window of this entry's peer
	case c.state.FloodSentAt.IsZero() || e.identity.unclaimedIn == context:
		if e.identity.rejected != c.state.Generation && !c.previous.hasUnprotectedPeer && (c.state.FloodSentAt.IsZero() || c.previous.missingIdentityCount == 0) {
			c.sendClaim(e)
		} else { // its peer can get the keys meanwhile
			e.identity.unclaimedIn = lookupContext{}
		}
	case c.flood.openCount == 0 && c.previous.missingIdentityCount == 0 && !c.previous.hasUnprotectedPeer && !c.host.IsConnecting():
		c.queryBuckets(e, context)
	}
}

func (c *Calibrator) sendClaim(e *entry) {
	claim, generation := []gossip.Message{c.newIdentityMessage(claimKey, int(e.Peer))}, c.state.Generation
	if c.reserveClaim(e) && c.sendExchange(e, claim, claim, func(answer Answer) {
		c.identity.openClaimCount--
		if answer.isHeld(0) {
			if generation == 1 && !e.identity.hasUnknownClaim {
				c.startExpiryTest(e, answer)
			}
			e.stage, e.identity = stageFlood, entryIdentity{claimed: generation}
			return
		}
		e.identity.unclaimedIn, e.identity.hasUnknownClaim = lookupContext{}, !answer.IsAnswered
		c.identity.occupiedUntil = max(c.identity.occupiedUntil, max(c.now, answer.LatestAt.Sub(c.config.Sweep.StartedAt))+gossip.FloodWindow)
		if answer.IsAnswered {
			e.identity.rejected = generation
			c.delayIdentity(e)
		} else {
			e.nextExchangeAt = c.now + claimRetryDelay
		}
	}) {
		c.identity.openClaimCount++
		c.identity.claimedAt = c.now
	}
}

func (c *Calibrator) delayIdentity(e *entry) {
	e.identity.failureCount++
	e.nextExchangeAt = c.now + firstRetryDelay<<min(e.identity.failureCount, maxRetryExponent)
}

func (c *Calibrator) queryBuckets(e *entry, context lookupContext) {
	c.sendExchange(e, nil, c.identity.buckets, func(answer Answer) {
		switch {
		case !answer.IsAnswered:
		case answer.Held != 0:
			for peer := bits.TrailingZeros64(answer.Held); peer < len(c.entries); peer += bucketCount {
				e.identity.candidates = append(e.identity.candidates, measurement.PeerIndex(peer))
			}
		case e.identity.rejected == context.generation:
			c.delayIdentity(e)
		default:
			e.identity.unclaimedIn = context
		}
	})
}

func (c *Calibrator) queryCandidates(e *entry) {
	candidates, generation := e.identity.candidates, c.state.Generation
	query := make([]gossip.Message, min(len(candidates), gossip.MaxVersionsPerQuery))
	for index := range query {
		query[index] = c.newIdentityMessage(claimKey, int(candidates[index]))
	}
	c.sendExchange(e, nil, query, func(answer Answer) {
		if !answer.IsAnswered {
			return
		}
		index := bits.TrailingZeros64(answer.Held)
		if index >= len(query) {
			if e.identity.candidates = candidates[len(query):]; len(e.identity.candidates) == 0 {
				c.delayIdentity(e)
			}
			return
		}
		e.identity.candidates = nil
		switch owner := c.entries[candidates[index]]; {
		case owner == e: // an earlier leader made the claim
			e.stage, e.identity = stageFlood, entryIdentity{claimed: generation}
		case owner.stage == stageTested:
			e.stage, e.AliasOf = stageAlias, new(owner.Peer)
			c.reportEntry(e)
		default:
			c.delayIdentity(e)
		}
	})
}

// rewriteIdentity stores the keys of the current generation at an identified peer.
func (c *Calibrator) rewriteIdentity(e *entry) {
	generation := c.state.Generation
	if e.identity.stored == generation || !c.isGenerationValid() {
		return
	}
	if c.current.missingIdentityCount++; !c.canSend(e) {
		return
	}
	keys := []gossip.Message{c.newIdentityMessage(claimKey, int(e.Peer)), c.identity.buckets[e.Peer%bucketCount]}
	c.sendExchange(e, keys, keys, func(answer Answer) {
		if answer.isHeld(0) {
			e.identity.stored = generation
		} else if answer.IsAnswered {
			c.checkForeignClaim(e, func() { e.identity.stored = generation }) // otherwise the peer stores nothing
		}
	})
}

// stepUnprotectedEntry takes an unavailable entry whose peer lacks the current keys. Claims wait for it only while it may reconnect.
func (c *Calibrator) stepUnprotectedEntry(e *entry) {
	isListed, timeout := c.config.Roster.Listed[e.Peer], timing.ReconnectTimeout
	if c.host.MayHaveOccupiedSlots() { // an alias can hold the peer's other connections
		timeout += gossip.IdleTimeout
	}
	if isListed && (c.now-e.availableAt < timeout || c.host.IsConnecting()) {
		c.current.hasUnprotectedPeer = true
	} else if !isListed || c.identity.claimedAt >= e.availableAt {
		e.identity.mayBeAlias, e.identity.missingClaim = true, 0
	}
}

// MayBeAlias reports whether peer must get no message, because another entry may be using its budget.
func (c *Calibrator) MayBeAlias(peer measurement.PeerIndex) bool {
	return int(peer) < len(c.entries) && c.entries[peer].identity.mayBeAlias
}

// checkReturnedEntry looks for the keys of another entry, once all others have stored them.
func (c *Calibrator) checkReturnedEntry(e *entry) {
	if !c.isGenerationValid() {
		c.startGeneration()
	}
	switch generation := c.state.Generation; {
	case c.previous.missingIdentityCount > 0 || !c.canSend(e):
	case e.identity.missingClaim == generation:
		c.checkForeignClaim(e, func() { e.identity.mayBeAlias = false })
	default: // the peer can hold the keys of a write whose answer was lost
		c.sendExchange(e, nil, []gossip.Message{c.newIdentityMessage(claimKey, int(e.Peer))}, func(answer Answer) {
			if answer.isHeld(0) {
				e.identity.mayBeAlias = false
			} else if answer.IsAnswered {
				e.identity.missingClaim = generation
			}
		})
	}
}

// checkForeignClaim refuses the sweep if a second entry has claimed the peer of e while e was
// unavailable. Batches may have staged that peer under both entries.
func (c *Calibrator) checkForeignClaim(e *entry, handleUnclaimed func()) {
	c.sendExchange(e, nil, c.identity.buckets, func(answer Answer) {
		if answer.Held != 0 {
			c.refuseSweep(RefusalAlias, "peer %q was tested under a second id while this one was unreachable", c.getID(e.Peer))
		} else if answer.IsAnswered {
			handleUnclaimed()
		}
	})
}
