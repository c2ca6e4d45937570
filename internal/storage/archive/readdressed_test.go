package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

func TestChangedAddressesAreStoredButAreNoEvidence(t *testing.T) {
	store, writer := startArchive(t)
	sweep := createSweep(t, writer)
	change := &measurement.RosterChange{Readdressed: map[measurement.PeerIndex]gossip.DirectoryEntry{0: {Address: "192.0.2.1:30303"}}}
	require.NoError(t, writer.AppendEvent(t.Context(), sweep.ID, measurement.Event{Roster: change}))
	require.Equal(t, change, collectEvents(t, store, sweep.ID)[0].Roster)
	var archived []byte
	for encoded, err := range store.ReadEncodedEvents(t.Context(), sweep.ID) {
		require.NoError(t, err)
		archived = append(archived, encoded...)
	}
	require.NotEmpty(t, archived)
	require.NotContains(t, string(archived), "192.0.2.")
}
