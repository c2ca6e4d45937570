package grant

import (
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
