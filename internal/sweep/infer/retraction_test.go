package infer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// drawLayer returns a layer with random levels, in which one of roleCount peers is a source and one a sink.
func drawLayer(peerCount, roleCount int, random *rand.Rand) (layer measurement.Layer) {
	for peer := range peerIndex(peerCount) {
		switch level := uint8(random.IntN(256)); random.IntN(roleCount) {
		case 0:
			layer.Sources, layer.SourceLevels = append(layer.Sources, peer), append(layer.SourceLevels, level)
		case 1:
			layer.Sinks, layer.SinkLevels = append(layer.Sinks, peer), append(layer.SinkLevels, level)
		}
	}
	return layer
}

func setLayer(layer measurement.Layer) func(*measurement.Result) {
	return func(result *measurement.Result) { result.Batch.Layers[0] = layer }
}

// verdictCounts is the naive model of absences: the number of verdicts on each ordered pair.
type verdictCounts map[[2]peerIndex]int

func (c verdictCounts) addVerdicts(layer measurement.Layer, sinks peers, change int) {
	for sinkIndex, sink := range layer.Sinks {
		for sourceIndex, source := range layer.Sources {
			if layer.SourceLevels[sourceIndex] >= layer.SinkLevels[sinkIndex] && slices.Contains(sinks, sink) {
				c[[2]peerIndex{source, sink}] += change
				c[[2]peerIndex{sink, source}] += change
			}
		}
	}
}

func (c verdictCounts) listUndecided(peer peerIndex, peerCount int) (partners peers) {
	for partner := range peerIndex(peerCount) {
		if partner != peer && c[[2]peerIndex{peer, partner}] == 0 {
			partners = append(partners, partner)
		}
	}
	return partners
}

func TestRetractionMatchesCountingOfVerdicts(t *testing.T) {
	const pendingCount = 3
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		f, valid, confirmed := newHorizonFixture(t, 4+11*int(seed)), verdictCounts{}, verdictCounts{}
		var layers []measurement.Layer
		for batchIndex := range 40 {
			f.joinPeers(random.IntN(5) / 4)
			layers = append(layers, drawLayer(f.GetPeerCount(), 2, random))
			valid.addVerdicts(layers[batchIndex], layers[batchIndex].Sinks, 1)
			changes := []func(*measurement.Result){setLayer(layers[batchIndex])}
			if index := batchIndex - pendingCount; index >= 0 {
				lossShare := []float64{0, 0.05, 0.5, 1}[random.IntN(4)]
				sinks := slices.DeleteFunc(slices.Clone(layers[index].Sinks), func(peerIndex) bool { return random.Float64() < lossShare })
				valid.addVerdicts(layers[index], layers[index].Sinks, -1)
				valid.addVerdicts(layers[index], sinks, 1)
				confirmed.addVerdicts(layers[index], sinks, 1)
				changes = append(changes, addHorizon(measurement.BatchID(index+1), sinks...))
			}
			f.runLayer(nil, nil, nil, changes...)
			all := pairs.NewFullSet(f.GetPeerCount())
			for peer := range all.All() {
				expected := valid.listUndecided(peer, f.GetPeerCount())
				require.Equal(t, expected, slices.Collect(f.GetTable().UndecidedAmong(peer, all)), "seed %d", seed)
				require.Len(t, expected, f.GetTable().GetUndecidedCount(peer), "seed %d", seed)
				require.Equal(t, confirmed.listUndecided(peer, f.GetPeerCount()), f.listUnconfirmed(peer), "seed %d", seed)
			}
		}
	}
}

// The retracted layer follows 40 confirmed ones, which have decided 92% of the pairs, and precedes 7.
func BenchmarkRetraction(b *testing.B) {
	for _, peerCount := range []int{15000, 100000} {
		for _, lostCount := range []int{0, 1, peerCount / 10} {
			b.Run(fmt.Sprintf("%d peers, %d sinks", peerCount, lostCount), func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					f, random := newHorizonFixture(b, peerCount), rand.New(rand.NewPCG(1, 1))
					var layers []measurement.Layer
					for range 48 {
						layers = append(layers, drawLayer(peerCount, 4, random))
						f.runLayer(nil, nil, nil, setLayer(layers[len(layers)-1]))
					}
					for index := range measurement.BatchID(40) {
						f.passHorizon(index+1, layers[index].Sinks...)
					}
					b.StartTimer()
					f.passHorizon(41, layers[40].Sinks[lostCount:]...)
				}
			})
		}
	}
}
