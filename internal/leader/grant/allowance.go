package grant

import (
	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
)

// GetOwnerAllowance returns the credits of peer that its first sender should hold at most. The
// witness keeps one for releases, unless stalled writes make credits scarce.
func (i *Issuer) GetOwnerAllowance(peer measurement.PeerIndex, placement *fleet.Placement) int {
	if i.GetCapacity(peer) < i.Ledger.Limit { // the ledger subtracts those of other probers, and the sender its own
		return i.Ledger.Limit
	}
	return i.Ledger.Limit - placement.CountWitnessCredits(peer)
}

// AddOwnerExchange reports whether it has granted payload to the first sender of peer. The witness keeps a credit for a release.
func (g *Group) AddOwnerExchange(peer measurement.PeerIndex, payload *control.Payload, placement *fleet.Placement) bool {
	senders := placement.ListSenders(peer)
	write := control.Write{Peer: peer, Allowance: max(len(payload.Messages), g.issuer.GetOwnerAllowance(peer, placement))}
	return len(senders) > 0 && g.AddExchange(senders[0], write, payload) != nil
}
