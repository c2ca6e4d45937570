package daemon

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

// blockingWriter blocks each write until it is closed.
type blockingWriter chan struct{}

func (w blockingWriter) Write(data []byte) (int, error) {
	<-w
	return len(data), nil
}

type recordingSender struct{ messages []any }

func (s *recordingSender) Send(message any) { s.messages = append(s.messages, message) }
func (*recordingSender) Close()             {}

func TestStalledSpoolDelaysNoObservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Name: "p0", Region: "europe", Coordinators: []string{"unused"}, SpoolDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		d, err := New(config)
		require.NoError(t, err)
		var leader recordingSender
		require.NoError(t, d.core.HandleCommand(&leader, &control.Command{}, 0))

		// Without its directory, a write to the spool fails, and then stalls in the log call.
		stall := make(blockingWriter)
		d.spool.logger = slog.New(slog.NewTextHandler(stall, nil))
		require.NoError(t, os.Remove(config.SpoolDirectory))
		observations := []*measurement.Observation{{Prober: "p0", Batch: 1}, {Prober: "p0", Batch: 2}, {Prober: "p0", Batch: 3}}
		var submittedCounts []int
		for _, observation := range observations {
			coreRuntime{d}.SpoolObservation(observation)
			synctest.Wait()
			submittedCounts = append(submittedCounts, len(leader.messages))
			require.NoError(t, os.MkdirAll(config.SpoolDirectory, 0o700))
		}
		coreRuntime{d}.RemoveObservation(observations[1].ID())
		close(stall)
		synctest.Wait()

		require.Equal(t, []int{1, 2, 3}, submittedCounts)
		_, spooled, err := openSpool(config.SpoolDirectory, "p0", config.Logger)
		require.NoError(t, err)
		require.Equal(t, observations[2:], spooled)
	})
}

func TestSpoolFileWithAFlippedBitIsNotLoaded(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	observation := &measurement.Observation{Prober: "p0", Batch: 1, Hits: []measurement.Hit{{Peer: 1, Source: 2}}}
	s := &spool{directory: directory, logger: logger}
	s.writeFile(observation)
	path := s.getPath(observation.ID())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	loadSpool := func() []*measurement.Observation {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		_, loaded, err := openSpool(directory, "p0", logger)
		require.NoError(t, err)
		return loaded
	}
	require.Equal(t, []*measurement.Observation{observation}, loadSpool())
	for bitIndex := range 8 * len(data) {
		data[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.Empty(t, loadSpool(), "bit %d", bitIndex)
		data[bitIndex/8] ^= 1 << (bitIndex % 8)
	}
}
