package evidence

import (
	"cmp"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// newRandomResult returns a well-formed result whose values follow no rule of a network.
func newRandomResult(random *rand.Rand, peerCount, proberCount int) *measurement.Result {
	batch := &measurement.Batch{ID: 9, Sweep: 1, PeerCount: peerCount, HorizonBatches: []measurement.BatchID{3, 4}}
	getPeer := func() measurement.PeerIndex { return measurement.PeerIndex(random.IntN(peerCount)) }
	batch.Layers = make([]measurement.Layer, 1+random.IntN(measurement.MaxLayerCount))
	for index := range batch.Layers {
		layer := &batch.Layers[index]
		for _, peer := range random.Perm(peerCount)[:random.IntN(min(peerCount, 300))] {
			if level := uint8(random.Uint32()); random.IntN(2) == 0 {
				layer.Sources, layer.SourceLevels = append(layer.Sources, measurement.PeerIndex(peer)), append(layer.SourceLevels, level)
			} else {
				layer.Sinks = append(layer.Sinks, measurement.PeerIndex(peer))
			}
		}
	}
	result := &measurement.Result{Batch: batch}
	for prober := range proberCount {
		o := &measurement.Observation{Sweep: 1, Batch: 9, Prober: string(rune('a' + prober)), Incarnation: random.Uint64()}
		for range random.IntN(20) {
			hit := measurement.Hit{
				Peer: getPeer(), Source: getPeer(), Layer: uint8(random.IntN(len(batch.Layers))), At: measurement.Microseconds(random.Uint32()), BeforeCheck: random.IntN(2) == 0,
			}
			mask := measurement.LayerMask(random.Uint32())
			o.Hits, o.StagedHits = append(o.Hits, hit), []measurement.Hit{hit}
			o.Peers = append(o.Peers, measurement.PeerRecord{Peer: getPeer(), Echoed: mask * measurement.LayerMask(random.IntN(2)), Held: ^mask})
			o.Horizons = append(o.Horizons, measurement.HorizonRecord{Batch: 3, Peers: []measurement.PeerIndex{getPeer()}, Held: []measurement.LayerMask{mask}})
		}
		result.Observations, batch.Observations = append(result.Observations, o), append(batch.Observations, o.ID())
	}
	return result
}

// sortLists gives the roles and hits of result one order and one form.
func sortLists(result *measurement.Result) *measurement.Result {
	for index := range result.Batch.Layers {
		layer := &result.Batch.Layers[index]
		levels := layer.GetLevels(result.Batch.PeerCount)
		*layer = measurement.Layer{Sources: slices.Sorted(slices.Values(layer.Sources)), Sinks: slices.Sorted(slices.Values(layer.Sinks)), SourceLevels: levels}
	}
	for _, observation := range result.Observations {
		observation.Hits = slices.SortedFunc(slices.Values(observation.Hits), func(a, b measurement.Hit) int {
			return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Peer, b.Peer))
		})
	}
	return result
}

func TestTablesKeepEveryValueOfAReducedResult(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(46, 2))
	for trial := range 60 {
		peerCount := []int{2, 40, 70_000}[trial%3]
		reduced := ReduceEvent(measurement.Event{Result: newRandomResult(random, peerCount, []int{0, 3, 300, 1}[trial%4])})
		require.NotNil(t, reduced.Result.Summary)
		require.Equal(t, reduced, ReduceEvent(reduced))
		encoded, err := EncodeEvent(reduced)
		require.NoError(t, err)
		decoded, err := DecodeEvent(encoded)
		require.NoError(t, err)
		require.Equal(t, sortLists(reduced.Result), sortLists(decoded.Result))
	}
}

func TestDamagedTablesCauseNoPanic(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(46, 3))
	encoded, err := EncodeEvent(ReduceEvent(measurement.Event{Result: newRandomResult(random, 9, 2)}))
	require.NoError(t, err)
	rejectedCount := 0
	for offset := range encoded {
		damaged := slices.Clone(encoded)
		damaged[offset] ^= 1 << random.IntN(8)
		event, err := DecodeEvent(damaged)
		if err != nil {
			rejectedCount++
		} else if event.Result != nil && event.Result.Batch != nil {
			ReduceEvent(event)
		}
	}
	require.Greater(t, rejectedCount, len(encoded)/4)
}

// The maps of real runs, under every version of the rules, need nothing that the reduction or the tables drop.
func TestReleasedMapsVerifyOnTheirReducedEvents(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("../*/testdata/*.tar.zst")
	require.NoError(t, err)
	verifiedCount := 0
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		err = ReadArchive(file, func(document []byte, events Events) error {
			published, err := snapshot.Decode(document)
			require.NoError(t, err)
			var whole, reduced eventList
			for data, err := range events {
				require.NoError(t, err)
				event, err := DecodeEvent(data)
				require.NoError(t, err)
				encoded, err := EncodeEvent(ReduceEvent(event))
				require.NoError(t, err)
				whole, reduced = append(whole, data), append(reduced, encoded)
			}
			expected := verify.CheckSnapshot(published, whole.decodeEvents)
			require.Equal(t, expected, verify.CheckSnapshot(published, reduced.decodeEvents), path)
			if expected == nil {
				verifiedCount++
			}
			return nil
		})
		require.NoError(t, cmp.Or(err, file.Close()))
	}
	require.Greater(t, verifiedCount, 5)
}

type eventList [][]byte

func (l eventList) decodeEvents(yield func(measurement.Event, error) bool) {
	for _, data := range l {
		if !yield(DecodeEvent(data)) {
			return
		}
	}
}
