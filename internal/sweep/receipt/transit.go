package receipt

import (
	"time"

	"gossipmap/internal/measurement"
)

const (
	// slowLayerCount replaces minLayerCount for a pair whose markers show a slow path. Hidden
	// paths that slow fail a layer only if the leading end pushes its version.
	slowLayerCount = 64
	// A marker takes the delay of its path if it is pushed, and crossingCount times that and
	// requestWait if it is announced. Above slowDelay, that can exceed the usual lead.
	crossingCount = 3
	requestWait   = 500 * time.Millisecond
	slowDelay     = 1150 * time.Millisecond
	// missedTransit stands for a marker that had not arrived at the check.
	missedTransit = time.Hour
)

// transitRange holds the shortest and the longest time that a marker took between the ends of a pair.
type transitRange struct{ shortest, longest time.Duration }

// isSlow reports whether the range shows a delay above slowDelay. The shortest transit was pushed
// if the longest fits an announcement over the same path.
func (r transitRange) isSlow() bool {
	return r.shortest > crossingCount*slowDelay+requestWait || r.shortest > slowDelay && r.longest > crossingCount*r.shortest
}

// transitTable has the pairs that a marker has crossed, or was planned to cross.
type transitTable map[Pair]transitRange

func (t transitTable) addResult(result *measurement.Result, echoTimes measurement.EchoTimes) {
	hitLayers := map[measurement.PeerIndex]measurement.LayerMask{}
	for _, observation := range result.Observations {
		for _, hit := range observation.Hits {
			hitLayers[hit.Peer] |= 1 << hit.Layer
			t.addTransit(hit.Source, hit.Peer, observation.EpochTime.Add(hit.At.Duration()).Sub(echoTimes[hit.Source]), echoTimes)
		}
	}
	for layerIndex, layer := range result.Batch.Layers {
		for _, target := range layer.Targets {
			if _, hasEchoed := echoTimes[target.Sink]; hasEchoed && !hitLayers[target.Sink].Contains(layerIndex) {
				t.addTransit(target.Source, target.Sink, missedTransit, echoTimes)
			}
		}
	}
}

// addTransit ignores a delayed sink, which echoes a marker only after its own release.
func (t transitTable) addTransit(source, sink measurement.PeerIndex, transit time.Duration, echoTimes measurement.EchoTimes) {
	if _, hasEchoed := echoTimes[source]; !hasEchoed || echoTimes.HasLed(source, sink) {
		return
	}
	known, found := t[newPair(source, sink)]
	if !found {
		known.shortest = transit
	}
	t[newPair(source, sink)] = transitRange{min(known.shortest, transit), max(known.longest, transit)}
}
