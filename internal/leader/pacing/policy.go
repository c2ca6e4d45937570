// Package pacing chooses the time, the shape and the origins of each batch. A poor choice
// costs time, and never breaks the budget: package budget checks every release.
package pacing

import (
	"slices"
	"time"

	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
)

// MaxLayerCount lets two batches be staged on one channel.
const MaxLayerCount = 20

// Policy holds the measured durations that predict the next release.
type Policy struct {
	// SpreadTime is a moving average of the time from the start of a release to its last echo.
	SpreadTime time.Duration
	// PlanningTime is a decaying maximum of the time that a plan takes.
	PlanningTime time.Duration
}

// RecordSpread adds the duration of a release.
func (p *Policy) RecordSpread(release *budget.Release) {
	p.SpreadTime += (min(time.Second, release.LastEchoAt.Sub(release.StartAt)) - p.SpreadTime) / 2
}

// RecordPlanning adds the duration of a plan.
func (p *Policy) RecordPlanning(duration time.Duration) {
	p.PlanningTime = max(duration, (3*p.PlanningTime+duration)/4)
}

// Demand describes a batch before its plan.
type Demand struct {
	// Backlog is what earlier batches leave in the window of its burst.
	Backlog budget.Backlog
	// Copiers indexes the elements of Backlog that will relay the batch without being staged.
	// They copy the decoys of any one neighbor.
	Copiers []int
	// ChainLength is the number of times that a copied decoy can be replaced.
	ChainLength int
	// Overlap is budget.Guard.CountOverlap, and SharesWindows the result of ShouldShareWindows.
	SharesWindows bool
	Overlap       int
	// MaxLayerCount is the number of versions that the probers can stage in a window.
	MaxLayerCount int
	// FollowsTimingBatch predicts another timing batch, which has few layers in any case.
	FollowsTimingBatch bool
}

// ShouldShareWindows reports whether batches of half the size are faster than waiting for the path reserve.
func ShouldShareWindows(guard *budget.Guard) bool { return guard.PathReserve > guard.Spacing }

// ChooseShape sets the largest shape that fits limit, and the sink roles of each peer in it.
// It returns false if waiting for the backlog to settle gives more layers a second.
func ChooseShape(limit int, demand Demand, constraints *measurement.Constraints) bool {
	copierBacklog := 0
	for _, index := range demand.Copiers {
		copierBacklog = max(copierBacklog, demand.Backlog[index])
	}
	copiedLimit := limit // bounds the burst and the replacements of a copier
	if len(demand.Copiers) > 0 && demand.SharesWindows && limit >= 2*budget.MinLimit {
		copiedLimit = limit / 2
	}
	if len(demand.Copiers) > 0 && copiedLimit+demand.Overlap > limit {
		return false
	}
	largestCount := min(copiedLimit-1-demand.ChainLength, MaxLayerCount, demand.MaxLayerCount)
	layerCount := min(largestCount, limit-1-slices.Max(demand.Backlog), limit-2-copierBacklog)
	minCount := max(1, largestCount/2)
	if demand.FollowsTimingBatch && copierBacklog == slices.Max(demand.Backlog) { // no hit will lower that
		minCount = 1
	}
	if layerCount < minCount {
		return false
	}
	constraints.Shape, constraints.SinkRoleLimits = measurement.Shape{LayerCount: layerCount}, make([]uint8, len(demand.Backlog)-1)
	for peer := range constraints.SinkRoleLimits {
		roleCount := min(layerCount, limit-1-layerCount-max(copierBacklog, demand.Backlog[peer]))
		constraints.SinkRoleLimits[peer], constraints.Shape.SinkRoleLimit = uint8(roleCount), max(constraints.Shape.SinkRoleLimit, roleCount)
	}
	if demand.ChainLength > 1 || copiedLimit < limit { // the batch must fit even if a peer fails to be staged
		constraints.SinkRoleCap = (copiedLimit - 1 - layerCount) / demand.ChainLength
	}
	return constraints.Shape.SinkRoleLimit > 0
}
