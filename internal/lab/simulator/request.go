package simulator

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	probe "gossipmap/internal/prober"
)

// request is an unanswered query: part of a granted write, or of the check if grant is 0.
type request struct {
	batch  *probe.BatchRecorder
	grant  budget.GrantID
	sentAt time.Duration
}

func (p *prober) sendWrite(batch *probe.BatchRecorder, grant budget.GrantID, write control.Write) {
	if !p.usable.Test(uint(write.Peer)) {
		p.updates.Add(control.UpdateFailed, batch.Batch, grant, p.readClock(), write.Peer)
		return
	}
	peer := p.peersByIndex[write.Peer]
	messages, versions := batch.BuildRequest(write)
	if len(messages) > 0 {
		peer.connection.SendMessages(messages)
	}
	p.sendQuery(peer, request{batch, grant, p.readClock()}, versions)
}

func (p *prober) startCheck(batch *probe.BatchRecorder, check control.Check) {
	batch.Check, batch.CheckedAt = check, p.readClock()
	for _, peer := range p.peers {
		if p.usable.Test(uint(peer.index)) {
			batch.UnansweredCount++
			p.sendQuery(peer, request{batch: batch, sentAt: batch.CheckedAt}, batch.ListVersions(peer.index))
		}
	}
}

func (p *prober) sendQuery(peer *peerConnection, sent request, versions []gossip.Message) {
	peer.pending, peer.isIdle = append(peer.pending, sent), false
	peer.connection.SendQuery(versions, func(held []bool) {
		peer.pending = slices.DeleteFunc(peer.pending, func(other request) bool { return other == sent })
		p.handleAnswer(peer, sent, held)
	})
}

func (p *prober) handleAnswer(peer *peerConnection, answered request, held []bool) {
	now, batch := p.readClock(), answered.batch
	if answered.grant == 0 {
		batch.RecordCheckAnswer(peer.index, peer.number, held, now-answered.sentAt)
		return
	}
	p.updates.AddAnswer(batch.Batch, answered.grant, now, peer.index, held)
}

// handleClose does not dial again: without faults, only a departed peer closes.
func (p *prober) handleClose(peer *peerConnection) {
	p.setUsable(peer.index, false)
	for _, failed := range peer.pending {
		if failed.grant == 0 {
			failed.batch.UnansweredCount--
		} else {
			p.updates.Add(control.UpdateFailed, failed.batch.Batch, failed.grant, p.readClock(), peer.index)
		}
	}
	peer.pending = nil
}
