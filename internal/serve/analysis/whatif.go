package analysis

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"gossipmap/internal/serve/finding"
)

const (
	maxRankedValueCount = 5000
	// timedValueCount is the number of values of a ranking that get broadcast times.
	timedValueCount = 10
)

func computeConnectivity(ctx context.Context, g *graph, options finding.Options) (finding.Connectivity, error) {
	components, _ := findComponents(g)
	broadcast, err := computeBroadcast(ctx, g, g.shufflePeers(options.Seed, 0), options, withDelayBounds)
	return finding.Connectivity{Components: components, Broadcast: broadcast}, err
}

// ComputeWhatIf compares the graph with and without the peers of removed.
func (a *Analyzer) ComputeWhatIf(ctx context.Context, removed finding.Selection) (*finding.WhatIf, error) {
	isRemoved, removedCount, err := a.selectPeers(removed)
	if err != nil {
		return nil, err
	}
	whole := buildSubgraph(a.graph, make([]bool, len(isRemoved)))
	result := &finding.WhatIf{Basis: a.basis, SourceCount: a.options.SourceCount, RemovedPeerCount: removedCount}
	result.DisconnectedPeers, result.PossiblyDisconnectedPeers = buildSubgraph(a.graph, isRemoved).listDisconnectedPeers(whole)
	if result.Before, err = computeConnectivity(ctx, a.graph, a.options); err != nil {
		return nil, err
	}
	if result.After, err = computeConnectivity(ctx, a.graph.removePeers(isRemoved), a.options); err != nil {
		return nil, err
	}
	return result, nil
}

// RankValues ranks the values of an attribute by the damage of removing their peers.
func (a *Analyzer) RankValues(ctx context.Context, attribute string) (*finding.Ranking, error) {
	g, options := a.graph, a.options
	groups, err := g.groupPeers(attribute)
	if err != nil {
		return nil, err
	}
	ranking := &finding.Ranking{Basis: a.basis, Attribute: attribute, SourceCount: options.SourceCount, UnlabelledPeerCount: len(groups[""])}
	if delete(groups, ""); len(groups) > maxRankedValueCount {
		return nil, fmt.Errorf("%w: attribute %q has %d values, expected at most %d", ErrInvalidOptions, attribute, len(groups), maxRankedValueCount)
	}
	if ranking.Values, err = a.rankGroups(ctx, groups); err != nil {
		return nil, err
	}
	if ranking.Before, err = computeConnectivity(ctx, g, options); err != nil {
		return nil, err
	}
	for index := range min(timedValueCount, len(groups)) {
		damage := &ranking.Values[index]
		after, err := computeConnectivity(ctx, g.removePeers(g.markPeers(groups[damage.Value])), options)
		if err != nil {
			return nil, err
		}
		damage.Broadcast = after.Broadcast
	}
	return ranking, nil
}

func (a *Analyzer) rankGroups(ctx context.Context, groups map[string][]int) ([]finding.Damage, error) {
	damages := make([]finding.Damage, 0, len(groups))
	for value, peers := range groups {
		damages = append(damages, finding.Damage{Value: value, RemovedPeerCount: len(peers)})
	}
	whole := buildSubgraph(a.graph, make([]bool, len(a.graph.peers)))
	err := runTasks(ctx, a.options.WorkerCount, len(damages), func(index int) {
		damage := &damages[index]
		remaining := buildSubgraph(a.graph, a.graph.markPeers(groups[damage.Value]))
		damage.LargestSize, damage.Disconnection = remaining.largestSize, remaining.countDisconnectedPeers(whole)
	})
	slices.SortFunc(damages, func(x, y finding.Damage) int {
		return cmp.Or(
			cmp.Compare(y.RemovedPeerCount+y.CountAll(), x.RemovedPeerCount+x.CountAll()),
			cmp.Compare(y.CountAll(), x.CountAll()), cmp.Compare(x.Value, y.Value))
	})
	return damages, err
}
