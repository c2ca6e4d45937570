package grant

import (
	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/measurement"
)

// AddMarker is AddWrite for a deferred marker. Writes that are granted later can be sent
// before it, so its allowance includes all credits that no other prober holds.
func (g *Group) AddMarker(sender *fleet.Prober, write control.Write, marker control.Marker) *Grant {
	grant := g.AddWrite(sender, write)
	if grant == nil {
		return nil
	}
	index := len(grant.Writes) - 1
	open := grant.open.getWrite(index)
	open.Allowance = min(write.Allowance, g.issuer.Ledger.GetAllowance(write.Peer, sender.Incarnation, g.now))
	if grant.Writes[index].Allowance = open.Allowance; grant.Markers == nil {
		grant.Markers = map[measurement.PeerIndex]control.Marker{}
	}
	grant.Markers[write.Peer] = marker
	return grant
}
