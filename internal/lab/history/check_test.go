package history

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// newValidHistory has one link with two proofs, and one uncited observation.
func newValidHistory() *History {
	published := &snapshot.Snapshot{
		Number: 1,
		Peers:  []snapshot.Peer{{ID: "a"}, {ID: "b"}, {ID: "c"}},
		Links: []snapshot.Link{{A: "a", B: "b", Evidence: []snapshot.Evidence{
			{ObservationID: "1-1-p0", BatchID: 1, Prober: "p0", Layer: 2, Source: "a"},
			{ObservationID: "1-2-p1", BatchID: 2, Prober: "p1", Layer: 0, Source: "b"},
		}}},
	}
	return &History{
		Sweeps: []measurement.Sweep{{ID: 1, Outcome: measurement.OutcomePublished, Snapshot: 1, Settings: measurement.Settings{Budget: 10}}},
		Maps:   []Map{{Snapshot: published, Score: &score.Report{}}},
		Reads: []Read{
			{Coordinator: "c0", Kind: ReadLatest, Number: 1, SHA256: "aa", CalledAt: 10, ReturnedAt: 20},
			{Coordinator: "c1", Kind: ReadLatest, Number: 0, CalledAt: 15, ReturnedAt: 40},
			{Coordinator: "c1", Kind: ReadDocument, Number: 1, SHA256: "aa", CalledAt: 50, ReturnedAt: 60},
		},
		Acknowledged: []Acknowledgement{{ID: "1-1-p0"}, {ID: "1-3-p0", Epoch: 7}},
		Saved: map[measurement.ObservationID]*measurement.Observation{
			"1-1-p0": {Sweep: 1, Batch: 1, Prober: "p0", Hits: []measurement.Hit{{Source: 0, Peer: 1, Layer: 2}}},
			"1-2-p1": {Sweep: 1, Batch: 2, Prober: "p1", Hits: []measurement.Hit{{Source: 1, Peer: 0}}},
			"1-3-p0": {Sweep: 1, Batch: 3, Prober: "p0", Epoch: 7},
		},
		Counters:      truth.Counters{FloodLimit: 10, PeakConnectionRate: 10, PeakInjectionRate: 10},
		Budget:        10,
		MaxFalseLinks: 0.05,
	}
}

func TestCheckReportsExactlyTheBrokenPromise(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(h *History)
		expected error
	}{
		"valid":                    {func(*History) {}, nil},
		"missing observation":      {func(h *History) { delete(h.Saved, "1-3-p0") }, ErrLostObservation},
		"different observation":    {func(h *History) { h.Saved["1-3-p0"].Batch = 4 }, ErrLostObservation},
		"reused observation ID":    {func(h *History) { h.Saved["1-3-p0"].Epoch = 8 }, ErrLostObservation},
		"unsaved evidence":         {func(h *History) { delete(h.Saved, "1-2-p1") }, ErrInvalidEvidence},
		"echo by another sink":     {func(h *History) { h.Saved["1-2-p1"].Hits[0].Peer = 2 }, ErrInvalidEvidence},
		"echo of unknown source":   {func(h *History) { h.Saved["1-2-p1"].Hits[0].Source = 3 }, ErrInvalidEvidence},
		"echo in another layer":    {func(h *History) { h.Saved["1-2-p1"].Hits[0].Layer = 1 }, ErrInvalidEvidence},
		"misattributed prober":     {func(h *History) { h.Maps[0].Snapshot.Links[0].Evidence[0].Prober = "p2" }, ErrInvalidEvidence},
		"dependent probes":         {func(h *History) { h.Maps[0].Score.InvalidEvidence.Count = 1 }, ErrInvalidEvidence},
		"stale read":               {func(h *History) { h.Reads[1].CalledAt = 21 }, ErrInconsistentSnapshot},
		"different bytes":          {func(h *History) { h.Reads[2].SHA256 = "bb" }, ErrInconsistentSnapshot},
		"missing snapshot":         {func(h *History) { h.Reads[2].SHA256 = ChecksumNotFound }, ErrInconsistentSnapshot},
		"reused number":            {func(h *History) { h.Sweeps = append(h.Sweeps, h.Sweeps[0]) }, ErrInconsistentSnapshot},
		"flood drop without a map": {func(h *History) { h.Maps, h.Counters.FloodDrops = nil, 1 }, ErrBudgetExceeded},
		"injection rate":           {func(h *History) { h.Counters.PeakInjectionRate = 11 }, ErrBudgetExceeded},
		"operator's lower budget":  {func(h *History) { h.Budget = 9 }, ErrBudgetExceeded},
		"false link":               {func(h *History) { h.Maps[0].Score.FalseLinks.Count = 1 }, ErrGuess},
		"permitted false link":     {func(h *History) { h.Maps[0].Score.FalseLinks.Count, h.MaxFalseLinks = 1, 1 }, nil},
		"false absence":            {func(h *History) { h.Maps[0].Score.FalseAbsences.Count = 1 }, ErrGuess},
		"misreported peer":         {func(h *History) { h.Maps[0].Score.MisreportedPeers.Count = 1 }, ErrGuess},
		"wrong window":             {func(h *History) { h.Maps[0].Score.WindowErrors.Count = 1 }, ErrGuess},
		"unverified map":           {func(h *History) { h.Maps[0].VerificationFailure = "mismatch" }, ErrGuess},
		"refusal without a reason": {func(h *History) { h.Sweeps[0].Outcome = measurement.OutcomeRefused }, ErrGuess},
	} {
		t.Run(name, func(t *testing.T) {
			recorded := newValidHistory()
			test.modify(recorded)
			var broken []error
			for _, verdict := range recorded.Check() {
				if verdict.Err != nil {
					broken = append(broken, errors.Unwrap(verdict.Err))
				}
			}
			require.Equal(t, errors.Join(test.expected), errors.Join(broken...))
		})
	}
}
