package directory

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// The ids of one peer have the same address. Calibration maps the last of them.
func TestIdentitiesOverSeveralMaps(t *testing.T) {
	var history History
	for _, step := range []struct{ rows, expected string }{
		{"id,address,provider a,h:1, b,h:1,X", "a map[provider:X]"},
		{"id,address,provider b,h:1,X", "a map[provider:X]"},
		{"id,address,provider a,h:1, c,h:2,Y", "a map[provider:X]; c map[provider:Y]"},
		{"id,address,provider c,h:2,Y", "c map[provider:Y]"},
		{"id,address b,h:1", "a map[]"},
		{"id,address a,h:1 b,h:2", "a map[]; b map[]"},
		{"id,address b,h:2", "b map[]"},
	} {
		entries := readListing(t, Reader{Location: writeFile(t, strings.ReplaceAll(step.rows, " ", "\n"))}).Peers
		var roster measurement.Roster
		roster.Apply(measurement.RosterChange{Joined: entries, KnownPeers: history.FindKnownPeers(entries, ""), Summary: new(measurement.DirectorySummary)})
		identities := roster.ResolveIdentities(func(peer measurement.PeerIndex) *measurement.PeerCalibration {
			if next := peer + 1; int(next) < len(entries) && entries[next].Address == entries[peer].Address {
				return &measurement.PeerCalibration{AliasOf: &next}
			}
			return new(measurement.PeerCalibration)
		})
		var peers []snapshot.Peer
		var actual []string
		for _, identity := range identities {
			if identity.AliasOf == "" {
				peers = append(peers, snapshot.Peer{ID: identity.ID, Attributes: identity.Attributes, Aliases: identity.Aliases, Status: snapshot.StatusMeasured})
				actual = append(actual, fmt.Sprint(identity.ID, " ", identity.Attributes))
			}
		}
		require.Equal(t, step.expected, strings.Join(actual, "; "), step.rows)
		history.AddMap(snapshot.Manifest{}, peers)
	}
}

func TestIdentitiesStayWithinTheirNetwork(t *testing.T) {
	var history History
	addMap := func(network string, idLists ...string) {
		var manifest snapshot.Manifest
		var peers []snapshot.Peer
		for _, idList := range idLists {
			ids := strings.Fields(idList)
			peers = append(peers, snapshot.Peer{ID: ids[0], Aliases: ids[1:], Status: snapshot.StatusMeasured})
		}
		manifest.Provenance.Network = network
		history.AddMap(manifest, peers)
	}
	listing := readWithOptOuts(t, writeFile(t, "b,h:2\nc,h:3"), "a")
	addMap("main", "a b")
	require.Empty(t, history.FindKnownPeers(listing.Peers, "test"))
	addMap("test", "c b")
	require.Equal(t, "c", history.FindKnownPeers(listing.Peers, "test")["b"].ID)
	require.Equal(t, "a", history.FindKnownPeers(listing.Peers, "main")["b"].ID)
	require.Empty(t, history.RemoveOptedOut(listing).Peers, "the names can be those of one network")
	addMap("test", "a", "c b")
	require.Len(t, history.RemoveOptedOut(listing).Peers, 2)
}
