// Package draft builds the parts of a snapshot that do not depend on the method of its sweep: the peers, the
// undecided pairs, and the grade for what is missing.
package draft

import (
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// GetCalibration returns the latest calibration of a peer, or nil.
type GetCalibration func(measurement.PeerIndex) *measurement.PeerCalibration

// BuildPeers returns the roster with the results of calibration, and without statuses.
func BuildPeers(roster *measurement.Roster, getCalibration GetCalibration) []snapshot.Peer {
	identities := roster.ResolveIdentities(getCalibration)
	peers := make([]snapshot.Peer, len(identities))
	for index, identity := range identities {
		peers[index] = snapshot.Peer{ID: identity.ID, Region: identity.Region, Attributes: identity.Attributes, Aliases: identity.Aliases, AliasOf: identity.AliasOf}
		if tested := getCalibration(measurement.PeerIndex(index)); tested != nil && tested.AliasOf == nil {
			peers[index].Rules = tested.Rules
		}
	}
	return peers
}
