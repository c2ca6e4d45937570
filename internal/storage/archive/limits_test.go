package archive

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica"
)

func makeOversizedValue() []byte {
	value := make([]byte, replica.MaxTransactionBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}

func TestTextWithInvalidUTF8IsReadable(t *testing.T) {
	store, writer := startArchive(t)
	sweep, err := writer.CreateSweep(t.Context(), measurement.Sweep{Outcome: measurement.OutcomeRefused, Reason: "503 Dienst nicht verf\xfcgbar"})
	require.NoError(t, err)
	sweeps, _, err := store.ListSweeps(t.Context(), Page{})
	require.NoError(t, err)
	require.Equal(t, []measurement.Sweep{sweep}, sweeps)
}

func TestRosterAboveTheTransactionLimitIsSplit(t *testing.T) {
	t.Parallel()
	store, writer := startArchive(t)
	sweep, id := createSweep(t, writer), string(makeOversizedValue())
	require.NoError(t, writer.AppendEvent(t.Context(), sweep.ID, measurement.Event{Roster: &measurement.RosterChange{Joined: []gossip.DirectoryEntry{{ID: id}}}}))
	store, writer = awaitWriter(restoreCluster(t, 1, readBackup(t, store)))
	isEqual := collectEvents(t, store, sweep.ID)[0].Roster.Joined[0].ID == id // a difference is too long to print
	require.True(t, isEqual)

	sweep.Outcome = measurement.OutcomeRefused
	require.NoError(t, writer.UpdateSweep(t.Context(), sweep))
	require.NoError(t, writer.Prune(t.Context(), sweep.ID, makeTime(1)))
	key, _, err := store.node.GetLast(prefixPart)
	require.NoError(t, err)
	require.Empty(t, key)
}

func TestWritesAboveAReadersLimitAreRefused(t *testing.T) {
	store, writer := startArchive(t)
	require.ErrorIs(t, writer.SaveState(t.Context(), map[string][]byte{"small": {1}, "large": makeOversizedValue()}), ErrTooLarge)
	state, err := store.LoadState(t.Context())
	require.NoError(t, err)
	require.Empty(t, state)

	sweep, roster := createSweep(t, writer), &measurement.RosterChange{Left: make([]measurement.PeerIndex, 1<<24+1)}
	require.ErrorIs(t, writer.AppendEvent(t.Context(), sweep.ID, measurement.Event{Roster: roster}), ErrTooLarge)
	require.Empty(t, collectEvents(t, store, sweep.ID))
}
