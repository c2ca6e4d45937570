package daemon

import (
	"context"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/prober"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// coreRuntime implements prober.Runtime.
type coreRuntime struct{ *Daemon }

func (r coreRuntime) ReadClock() time.Duration { return r.readClock() }

func (r coreRuntime) ReadWallOrigins() [2]time.Time {
	now := time.Now()
	votes, uptime := r.wallClock.ReadVotes(now), now.Sub(r.start.Local)
	return [2]time.Time{votes[0].Add(-uptime), votes[1].Add(-uptime)}
}

func (r coreRuntime) DialPeer(entry gossip.DirectoryEntry, stream *prober.Stream) {
	r.background.Go(func() {
		ctx, cancel := context.WithTimeout(r.ctx, timing.DialTimeout)
		defer cancel()
		connection, err := r.config.PeerDialer.Dial(ctx, entry, peerHandler{r.Daemon, stream})
		r.runLocked(func() { stream.HandleDial(connection, err) })
	})
}

// SpoolObservation does not wait for the disk, which can stall for longer than a batch waits for observation.
func (r coreRuntime) SpoolObservation(observation *measurement.Observation) {
	r.spool.queueChange(observation.ID(), observation)
	r.background.Go(func() { r.runLocked(func() { r.core.SubmitObservation(observation) }) })
}

func (r coreRuntime) RemoveObservation(id measurement.ObservationID) {
	r.spool.queueChange(id, nil)
}

func (d *Daemon) convertTimestamp(timestamp protocol.Timestamp) prober.Timestamp {
	return prober.Timestamp{At: timestamp.At.Sub(d.start.Local), IsUpperBound: timestamp.IsUpperBound}
}

// peerHandler implements protocol.Handler.
type peerHandler struct {
	*Daemon
	stream *prober.Stream
}

func (h peerHandler) HandleEcho(messages []gossip.Message, receivedAt protocol.Timestamp) {
	h.runLocked(func() { h.stream.HandleEcho(messages, h.convertTimestamp(receivedAt)) })
}

func (h peerHandler) HandleAnswer(requestID uint32, held []bool, receivedAt protocol.Timestamp) {
	h.runLocked(func() { h.stream.HandleAnswer(requestID, held, h.convertTimestamp(receivedAt)) })
}

func (h peerHandler) HandleClose(err error) { h.runLocked(func() { h.stream.HandleClose(err) }) }
