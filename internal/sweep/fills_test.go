package sweep_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
)

func TestOnlyObservedFillsVerify(t *testing.T) {
	const unfilled = "that the sink has relayed the stated fill"
	setHeld := func(held measurement.LayerMask) func(*measurement.Result) {
		return func(fill *measurement.Result) {
			for index := range fill.Observations[0].Peers {
				fill.Observations[0].Peers[index].Held = held
			}
		}
	}
	for name, test := range map[string]struct {
		editFill      func(*measurement.Result)
		expectedError string
	}{
		"at no peer":         {setHeld(0), unfilled},
		"in one layer":       {setHeld(1), unfilled},
		"at half the peers":  {func(fill *measurement.Result) { fill.Observations[0].Peers = fill.Observations[0].Peers[20:] }, unfilled},
		"of another channel": {func(fill *measurement.Result) { fill.Batch.Channel.Slot.Channel += 1 << 32 }, unfilled},
		"older than stated":  {func(fill *measurement.Result) { fill.Batch.ReleasedAt = fill.Batch.ReleasedAt.Add(-time.Second) }, unfilled},
		"shorter than stated": {func(fill *measurement.Result) {
			fill.Batch.Layers = fill.Batch.Layers[:1]
			setHeld(1)(fill)
		}, unfilled},
		"with a decoy": {func(fill *measurement.Result) { fill.Batch.Layers[0].Sinks = []measurement.PeerIndex{1} }, "with blockers alone"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newNetworkWithRelays(40, 160, 1, 1)
			network.Peers[0].KeepsChannels = true
			run := startRunWithCanaries(t, network, 1)
			result := withCurrentRules(finishRun(t, run))
			require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)))
			isFill := func(event measurement.Event) bool { return event.Result != nil && event.Result.Batch.IsFill }
			for _, event := range run.Events {
				if isFill(event) {
					test.editFill(event.Result)
				}
			}
			require.ErrorContains(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)), test.expectedError)

			result.ProofRulesVersion = 2 // its fills have no results
			require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(slices.DeleteFunc(run.Events, isFill))))
		})
	}
}
