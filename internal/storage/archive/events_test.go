package archive

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
)

func TestEveryEventFieldIsStoredAndIsEvidence(t *testing.T) {
	store, writer := startArchive(t)
	sweep := createSweep(t, writer)
	expected := []measurement.Event{{Result: newResult(sweep.ID, 1, 2, 3)}}
	saveResult(t, writer, expected[0].Result)
	for _, field := range reflect.VisibleFields(reflect.TypeFor[measurement.Event]()) {
		if field.Name != "Result" && field.Name != "Instant" { // the zero time encodes as null
			var event measurement.Event
			reflect.ValueOf(&event).Elem().FieldByIndex(field.Index).Set(reflect.New(field.Type.Elem()))
			require.NoError(t, writer.AppendEvent(t.Context(), sweep.ID, event))
			expected = append(expected, event)
		}
	}
	require.Equal(t, expected, collectEvents(t, store, sweep.ID))
	for encoded, err := range store.ReadEncodedEvents(t.Context(), sweep.ID) {
		require.NoError(t, err)
		expectedEncoding, err := codec.Marshal(expected[0])
		require.NoError(t, err)
		require.Equal(t, expectedEncoding, encoded)
		expected = expected[1:]
	}
	require.Empty(t, expected)
}

func TestAddressesAreStoredButAreNoEvidence(t *testing.T) {
	store, writer := startArchive(t)
	sweep := createSweep(t, writer)
	entry := gossip.DirectoryEntry{ID: "peer-1", Address: "192.0.2.1:30303", AlternateAddresses: []string{"192.0.2.2:30303"}}
	require.NoError(t, writer.AppendEvent(t.Context(), sweep.ID, measurement.Event{Roster: &measurement.RosterChange{Joined: []gossip.DirectoryEntry{entry}}}))
	require.Equal(t, entry, collectEvents(t, store, sweep.ID)[0].Roster.Joined[0])
	var archived []byte
	for encoded, err := range store.ReadEncodedEvents(t.Context(), sweep.ID) {
		require.NoError(t, err)
		archived = append(archived, encoded...)
	}
	require.Contains(t, string(archived), entry.ID)
	require.NotContains(t, string(archived), "192.0.2.")
}
