package plan

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// serveOptionalRequests adds targets of Request.Optional above the last level of each of b's layers,
// whose orderings are orders, and in further layers. The sinks so far keep all their tests.
func serveOptionalRequests(b *batch, pending *backlog, orders []*ordering) {
	prices := newDemand(b, b.Optional, 0)
	for peer := range b.sinkRoles { // a second role would count against the next batches
		b.sinkRoles[peer] = min(b.sinkRoles[peer], 1)
	}
	for _, layer := range b.layers {
		for _, sink := range layer.Sinks {
			b.sinkRoles[sink] = 0
		}
	}
	required := b.layers
	b.layers = nil
	for index := range b.layerCount {
		if index == len(required) {
			orders, required = append(orders[:index], newOrdering(b, pending, prices, nil)), append(required, measurement.Layer{})
		}
		layer := orders[index].extendLayer(prices, pairs.NewSet(b.peerCount, required[index].Sources...))
		if len(layer.Sinks) == 0 {
			return
		}
		b.consumeSinkRoles(layer.Sinks[len(required[index].Sinks):])
		b.layers = append(b.layers, layer)
	}
}

// extendLayer continues o with the requests of prices alone. It adds their sources to sources, which
// holds those that the layer needs so far.
func (o *ordering) extendLayer(prices *demand, sources pairs.Set) measurement.Layer {
	o.candidates = slices.DeleteFunc(slices.Collect(o.usable.All()), func(peer peerIndex) bool { return prices.ends[peer].load == 0 })
	o.ranked = append(o.ranked, o.candidates...)
	o.addParticipants(o.candidates)
	o.free.Subtract(sources)
	o.free.Subtract(pairs.NewSet(o.peerCount, o.layer.Sinks...))
	o.demand, o.pairPrice, o.reservedLevelCount = prices, 0, 0
	o.queue, o.sinkQuota = make(sinkQueue, len(o.candidates)), len(o.layer.Sinks)+o.getSinkQuota()
	if targetCount := len(o.layer.Targets); o.raiseLevel() {
		o.chooseSinks(o.random, tieBreakShare)
		for _, target := range o.layer.Targets[targetCount:] {
			prices.removeRequest(target)
			sources.Add(target.Source)
		}
	}
	layer := o.buildLayer()
	keepSources(&layer, sources.Contains)
	return layer
}
