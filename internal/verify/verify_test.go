package verify_test

import (
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// archive is a snapshot with the events of its sweep.
type archive struct {
	*snapshot.Snapshot
	events []measurement.Event
}

// newArchive sweeps a network with a joiner, a departure, a silent peer and a hidden relay.
func newArchive(t *testing.T) archive {
	t.Helper()
	network := sweeptest.NewRandomNetwork(50, 200, 1)
	network.Peers[0].Attributes = map[string]string{"client": "alpha"}
	network.Peers[3].Offline = sweeptest.Interval{End: 10 * time.Second}
	network.Peers[13].Offline = sweeptest.Interval{Start: 20 * time.Second, End: sweeptest.Forever}
	network.Peers[23].Silent, network.Peers[33].Hidden = true, true
	swept, err := sweepNetwork(t, network)
	require.NoError(t, err)
	return swept
}

// sweepNetwork returns an error if the map is refused.
func sweepNetwork(t *testing.T, network *sweeptest.Network) (archive, error) {
	t.Helper()
	record := sweeptest.NewRecord()
	record.Settings.MaxFalseLinks = 1
	run, err := sweeptest.NewRun(network, record, nil, 1)
	require.NoError(t, err)
	published, err := run.FinishSweep()
	return archive{published, run.Events}, err
}

// cloneArchive copies original through the stored formats.
func cloneArchive(t *testing.T, original archive) *archive {
	t.Helper()
	document, err := snapshot.Encode(original.Snapshot)
	require.NoError(t, err)
	clone := &archive{}
	clone.Snapshot, err = snapshot.Decode(document)
	require.NoError(t, err)
	encodedEvents, err := codec.Marshal(original.events)
	require.NoError(t, err)
	require.NoError(t, codec.Unmarshal(encodedEvents, &clone.events))
	return clone
}

func (a *archive) listEvents() iter.Seq2[measurement.Event, error] {
	return sweeptest.ListEvents(a.events)
}

// findCitedResult returns the result behind the first evidence entry of the first link.
func (a *archive) findCitedResult() *measurement.Result {
	return a.findResult(a.Links[0].Evidence[0].BatchID)
}

func (a *archive) findResult(id measurement.BatchID) *measurement.Result {
	return a.events[slices.IndexFunc(a.events, func(event measurement.Event) bool {
		return event.Result != nil && event.Result.Batch.ID == id
	})].Result
}

func TestCheckSnapshot(t *testing.T) {
	original := newArchive(t)
	intact := cloneArchive(t, original)
	require.NoError(t, verify.CheckSnapshot(intact.Snapshot, intact.listEvents()))

	for expected, tamper := range map[string]func(*archive){
		"no observation shows that":             func(a *archive) { a.Links = a.Links[1:] },
		"has no echo":                           func(a *archive) { a.Links[0].Evidence[1].ObservedAt++ },
		"layer -1":                              func(a *archive) { a.Links[0].Evidence[1].Layer = -1 },
		"released_at is":                        func(a *archive) { a.Links[0].Evidence[1].ReleasedAt++ },
		`by prober "p9"`:                        func(a *archive) { a.Links[0].Evidence[1].Prober = "p9" },
		"is not an end":                         func(a *archive) { a.Links[0].Evidence[1].Source = "23" },
		"is not strict, star or rechecked-star": func(a *archive) { a.Links[0].Evidence[0].Kind = "timing" },
		"observed both proofs":                  func(a *archive) { a.Links[0].Evidence[1].Prober = a.Links[0].Evidence[0].Prober },
		"does not precede":                      func(a *archive) { a.Links[0].Evidence[1] = a.Links[0].Evidence[0] },
		"has 1 evidence entries":                func(a *archive) { a.Links[0].Evidence = a.Links[0].Evidence[:1] },
		"do not contain the batch":              func(a *archive) { a.Links[0].Evidence[1].BatchID += 1000 },
		"has status unknown":                    func(a *archive) { a.Peers[0].Status = snapshot.StatusUnknown },
		`has "0" in "forged"`:                   func(a *archive) { a.Peers[0].Region = "forged" },
		"has the attributes":                    func(a *archive) { a.Peers[0].Attributes = nil },
		"coverage counts":                       func(a *archive) { a.Coverage.UndecidedPairCount-- },
		"but the window's is":                   func(a *archive) { a.Window.Instant++ },
		"both sides of the instant":             func(a *archive) { a.Links[0].Evidence[0].ObservedAt = a.Window.End },
		"within the window":                     func(a *archive) { a.Window.Start += 5e6 },
		"belongs to sweep":                      func(a *archive) { a.Sweep++ },
		"but the events list 0":                 func(a *archive) { a.events = nil },
		"but the roster has 0":                  func(a *archive) { a.events = a.events[2:] },
		"it follows batch":                      func(a *archive) { a.events[2], a.events[3] = a.events[3], a.events[2] },
		"observations, but has":                 func(a *archive) { a.findCitedResult().Observations = nil },
		"lacks its observation":                 func(a *archive) { a.findCitedResult().Observations[0] = nil },
		"peer index 9999 is outside":            func(a *archive) { a.findCitedResult().Batch.Layers[0].Sinks[0] = 9999 },
		"more levels than peers":                func(a *archive) { a.findCitedResult().Batch.Layers[0].SinkLevels = make([]uint8, 99) },
		"the result has no batch":               func(a *archive) { a.findCitedResult().Batch = nil },
		"the batch is not exclusive":            func(a *archive) { a.findResult(a.Links[0].Evidence[1].BatchID).Batch.Members = nil },
		"more than one of roster":               func(a *archive) { a.events[0].Instant = &time.Time{} },
	} {
		tampered := cloneArchive(t, original)
		tamper(tampered)
		err := verify.CheckSnapshot(tampered.Snapshot, tampered.listEvents())
		require.ErrorIs(t, err, verify.ErrMismatch, expected)
		require.ErrorContains(t, err, expected)
	}
}

// The engine and this package implement the rules separately.
func TestEveryPublishedSnapshotVerifies(t *testing.T) {
	const seedCount, peerCount = 20, 40
	publishedCount := 0
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawInterval := func() sweeptest.Interval {
			start := time.Duration(max(0, random.IntN(60)-15)) * time.Second
			return sweeptest.Interval{Start: start, End: start + time.Second<<random.IntN(12)}
		}
		network := sweeptest.NewRandomNetwork(peerCount, 150, seed)
		for range random.IntN(4) {
			network.Peers[random.IntN(peerCount)].Offline = drawInterval()
			network.Peers[random.IntN(peerCount)].Disconnected = drawInterval()
		}
		for range random.IntN(20) {
			network.Links[random.IntN(len(network.Links))].Closed = drawInterval()
		}
		network.Peers[0].Silent, network.Peers[1].Hidden = seed%3 == 0, seed%5 == 0
		if swept, err := sweepNetwork(t, network); err == nil {
			publishedCount++
			require.NoError(t, verify.CheckSnapshot(swept.Snapshot, swept.listEvents()), "seed %d", seed)
		}
	}
	require.Greater(t, publishedCount, seedCount/2)
}

func TestReadErrorIsNotMismatch(t *testing.T) {
	err := verify.CheckSnapshot(&snapshot.Snapshot{FormatVersion: snapshot.FormatVersion}, func(yield func(measurement.Event, error) bool) {
		yield(measurement.Event{}, io.ErrUnexpectedEOF)
	})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	assert.NotErrorIs(t, err, verify.ErrMismatch)
}
