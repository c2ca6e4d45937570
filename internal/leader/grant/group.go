package grant

import (
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
)

// maxPayloadCount keeps a grant within the size limit of a control message.
const maxPayloadCount = 512

// From singleFrameRoundTrip on, in units of control.RoundTripUnit, a second frame would delay every release.
const singleFrameRoundTrip = 5

// Group collects related writes of one step into grants. It takes one write for each peer.
type Group struct {
	// SendWindow must end within the lease.
	fleet.SendWindow

	issuer  *Issuer
	batch   measurement.BatchID
	handler Handler
	now     time.Time
	grants  map[*fleet.Prober]*Grant
}

// NewGroup starts a group for the writes of batch, or for exchanges if that is 0.
func (i *Issuer) NewGroup(batch measurement.BatchID, handler Handler, now time.Time) *Group {
	return &Group{issuer: i, batch: batch, handler: handler, now: now, grants: map[*fleet.Prober]*Grant{}}
}

// AddWrite grants a write of the batch to sender. It returns nil if the peer lacks the
// credits. write.Allowance is the most that the sender should hold.
func (g *Group) AddWrite(sender *fleet.Prober, write control.Write) *Grant {
	messageCount := write.Layers.Count()
	if write.Release {
		messageCount++
	}
	return g.add(sender, write, messageCount, nil)
}

// AddExchange is AddWrite for a payload, which must not change afterwards. With a
// write.FrameSize of all its messages, they arrive together.
func (g *Group) AddExchange(sender *fleet.Prober, write control.Write, payload *control.Payload) *Grant {
	return g.add(sender, write, len(payload.Messages), payload)
}

func (g *Group) add(sender *fleet.Prober, write control.Write, messageCount int, payload *control.Payload) *Grant {
	i := g.issuer
	if write.FrameSize == 0 {
		// The credits of one frame stay reserved if the prober fails, so it has at most half of them.
		if write.FrameSize = messageCount; 2*messageCount > i.GetCapacity(write.Peer) && sender.SlowPeers[write.Peer] < singleFrameRoundTrip {
			write.FrameSize = (messageCount + 1) / 2
		}
	}
	grant := g.grants[sender]
	if grant == nil || len(grant.payloads) == maxPayloadCount {
		grant = g.newGrant(sender)
		g.grants[sender] = grant
	}
	open := grant.prepareOpenWrite(write, messageCount)
	if messageCount > 0 && !i.Ledger.Reserve(write.Peer, &open.Reservation, g.now) {
		return nil
	}
	if len(grant.Writes) == 0 {
		*i.LastID++
		grant.ID, i.grants, i.unsent = *i.LastID, append(i.grants, grant), append(i.unsent, grant)
	}
	payloadIndex := slices.Index(grant.payloads, payload)
	if payloadIndex < 0 && payload != nil {
		payloadIndex, grant.payloads = len(grant.payloads), append(grant.payloads, payload)
	}
	write.Allowance, write.PayloadIndex = open.Allowance, max(0, payloadIndex)
	grant.Writes, grant.MessageCounts = append(grant.Writes, write), append(grant.MessageCounts, uint8(messageCount))
	grant.open.addPrepared(write.Peer)
	return grant
}

func (g *Group) newGrant(sender *fleet.Prober) *Grant {
	grant := &Grant{
		Record: Record{
			Grant: control.Grant{Batch: g.batch, Deadline: sender.Heartbeat.Time + sender.GetLease()},
			Sweep: g.issuer.Sweep, Prober: sender.Name, Incarnation: sender.Incarnation, RemainingLease: sender.GetLease(),
		},
		leaseEnd: g.now.Add(sender.GetLease()), handler: g.handler,
	}
	grant.NotBefore, grant.AnswerBy = sender.ConvertWindow(g.SendWindow, g.now)
	return grant
}
