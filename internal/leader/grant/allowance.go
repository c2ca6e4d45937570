package grant

import (
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
)

// GetOwnerAllowance returns the credits of peer that its first sender should hold at most. The
// witness keeps one for releases, unless stalled writes make credits scarce.
func (i *Issuer) GetOwnerAllowance(peer measurement.PeerIndex, placement *fleet.Placement) int {
	if capacity := i.GetCapacity(peer); capacity < i.Ledger.Limit {
		return capacity
	}
	return i.Ledger.Limit - placement.CountWitnessCredits(peer)
}
