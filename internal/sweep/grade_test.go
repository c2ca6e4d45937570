package sweep_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
	"gossipmap/internal/sweep/sweeptest"
)

func TestSweepIsRefusedIfMostLinksAreWithheld(t *testing.T) {
	t.Parallel()
	_, err := startRunWithSettings(t, sweeptest.NewRandomNetwork(60, 200, 1), func(s *measurement.Settings) { s.MaxFalseLinks = 1e-12 }).FinishSweep()
	require.ErrorContains(t, err, "only 0 of 200 candidate links can be published: 200 are withheld to keep within max_false_links (1e-12)")
}

func TestLinksOfPeersThatLeaveAfterTheInstantCountAsCandidates(t *testing.T) {
	t.Parallel()
	startRunWithDepartures := func(departureCount int) *sweeptest.Run {
		network := sweeptest.NewRandomNetwork(60, 200, 1)
		run := startRun(t, network, 1)
		advanceToInstant(t, run)
		for position := range departureCount {
			network.Peers[position].Offline = sweeptest.Interval{Start: run.Elapsed, End: sweeptest.Forever}
		}
		return run
	}
	assert.Contains(t, strings.Join(finishRun(t, startRunWithDepartures(15)).Quality.Reasons, "\n"), "of the 200 candidate links are undecided")
	_, err := startRunWithDepartures(36).FinishSweep()
	require.ErrorContains(t, err, "of 200 candidate links have two independent proofs")
}

func TestUndecidedLinkCountIncludesAllUncertainLinks(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(40, 160, 1)
	for index := range 20 {
		network.Links[2*index].Closed = sweeptest.Interval{End: 20 * time.Second}
	}
	run, record := startRun(t, network, 1), sweeptest.NewRecord()
	record.Settings.MaxFalseLinks = 0.6 * finishRun(t, run).Coverage.ExpectedFalseLinks
	result, err := replayEvents(t, record, run.Events).BuildSnapshot(time.Time{})
	require.NoError(t, err)

	var undecidedCount, candidateCount int
	_, err = fmt.Sscanf(result.Quality.Reasons[0], "%d of the %d candidate links are undecided", &undecidedCount, &candidateCount)
	require.NoError(t, err)
	assert.GreaterOrEqual(t, undecidedCount, len(result.UncertainLinks))
	assert.Equal(t, candidateCount, undecidedCount+len(result.Links))
}

func replayEvents(t *testing.T, record measurement.Sweep, events []measurement.Event) *sweep.Engine {
	t.Helper()
	engine, err := sweep.New(record, nil, 1)
	require.NoError(t, err)
	for _, event := range events {
		engine.Apply(event)
	}
	return engine
}
