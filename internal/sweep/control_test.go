package sweep_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

func TestOnlyLinksWithAControlProbeVerify(t *testing.T) {
	for name, editResult := range map[string]func(*measurement.Result){
		"no echo of a marker": func(result *measurement.Result) {
			for _, observation := range result.Observations {
				observation.Hits = nil
			}
		},
		"start after the fills": func(result *measurement.Result) {
			if result.Batch.IsFill {
				result.Batch.ID += 1 << 32
				result.Observations[0].Batch = result.Batch.ID
				result.Batch.Observations[0] = result.Observations[0].ID()
			}
		},
		"unknown channel": func(result *measurement.Result) {
			if !result.Batch.IsFill {
				result.Batch.Channel.Slot.Channel += 1 << 32
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newNetworkWithRelays(40, 160, 1, 1)
			network.Peers[0].KeepsChannels = true
			run := startRunWithCanaries(t, network, 1)
			result := withCurrentRules(finishRun(t, run))
			require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)))
			isControl := func(event measurement.Event) bool { return event.Result != nil && event.Result.Batch.IsControl }
			for _, event := range run.Events {
				if isControl(event) {
					editResult(event.Result)
				}
			}
			require.ErrorContains(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)), "no probe on a control channel")

			earlier := *result
			earlier.ProofRulesVersion = 3
			require.NoError(t, verify.CheckSnapshot(&earlier, sweeptest.ListEvents(slices.DeleteFunc(slices.Clone(run.Events), isControl))))
			result.Quality.AddReason([]snapshot.ResultKind{snapshot.ResultLinks}, "the control channels were lost")
			require.ErrorContains(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)), "no probe on a control channel")
			result.ProofRulesVersion = 4
			require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)))
		})
	}
}

// advanceToLastFillRound runs until the last required baseline has ended.
func advanceToLastFillRound(t *testing.T, run *sweeptest.Run) {
	t.Helper()
	for run.GetBaselineCount() < measurement.MinFillRoundCount {
		require.False(t, run.AdvanceUntil(run.Elapsed+time.Second))
	}
}

func TestOnlyLinksWithAPassInAnEarlierFillRoundVerify(t *testing.T) {
	t.Parallel()
	run := startRunWithSettings(t, sweeptest.NewRandomNetwork(40, 160, 1), func(s *measurement.Settings) { s.Canaries, s.ReusedChannels = true, true })
	advanceToLastFillRound(t, run)
	earlierEvents := run.Events
	result := withCurrentRules(finishRun(t, run))
	require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)))
	for _, event := range earlierEvents {
		if event.Result != nil && event.Result.Batch.IsFill && !event.Result.Batch.IsControl {
			event.Result.Batch.Channel.Slot.Channel += 1 << 32
		}
	}
	require.ErrorContains(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)), "no probe on the reused channels of a baseline")
	result.ProofRulesVersion = 4
	require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)))
}
