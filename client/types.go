package client

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/export"
	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/membership"
	"gossipmap/internal/storage/segment"
)

//revive:disable:exported Each alias is documented at its target.

// The state of a cluster.
type (
	Cluster       = status.Cluster
	Budget        = status.Budget
	Prober        = status.Prober
	ProberState   = status.ProberState
	OptOut        = status.OptOut
	OptOutList    = status.OptOutList
	OptOutSummary = status.OptOutSummary
	Node          = membership.Status
	Member        = membership.Member
	DiskForecast  = membership.DiskForecast
	BackupSegment = segment.Segment
)

// Sweeps and their observations.
type (
	Sweep           = status.Sweep
	SweepRequest    = status.SweepRequest
	SweepRecord     = measurement.Sweep
	HiddenPeerMode  = measurement.HiddenPeerMode
	Progress        = measurement.Progress
	Stage           = measurement.Stage
	StageChange     = measurement.StageChange
	Outcome         = measurement.Outcome
	RefusalCode     = measurement.RefusalCode
	Observation     = measurement.Observation
	PeerRecord      = measurement.PeerRecord
	PeerIndex       = measurement.PeerIndex
	Microseconds    = measurement.Microseconds
	LayerMask       = measurement.LayerMask
	ReceiptRecord   = measurement.ReceiptRecord
	TimedReceipt    = measurement.TimedReceipt
	CutAnswer       = measurement.CutAnswer
	DelaySample     = measurement.DelaySample
	HorizonRecord   = measurement.HorizonRecord
	DirectoryStatus = measurement.DirectoryStatus
	DialError       = measurement.DialError
	Hit             = measurement.Hit
)

// Queries, exports and verification.
type (
	Neighborhood  = query.Neighborhood
	Neighbor      = query.Neighbor
	Pair          = query.Pair
	PairState     = query.State
	Undecided     = query.Undecided
	Diff          = query.Diff
	ExportOptions = export.Options
	Format        = export.Format
	Table         = export.Table
	Verification  = status.Verification
)

// Findings. docs/analysis.md defines them.
type (
	AnalysisOptions   = finding.Options
	Analysis          = finding.Report
	Selection         = finding.Selection
	Bound             = finding.Bound
	Disconnection     = finding.Disconnection
	ChurnRates        = finding.ChurnRates
	Basis             = finding.Basis
	Metrics           = finding.Metrics
	Bin               = finding.Bin
	Degrees           = finding.Degrees
	Components        = finding.Components
	Cores             = finding.Cores
	Clustering        = finding.Clustering
	Betweenness       = finding.Betweenness
	CentralPeer       = finding.CentralPeer
	Distances         = finding.Distances
	Communities       = finding.Communities
	Ensemble          = finding.Ensemble
	Comparison        = finding.Comparison
	Relation          = finding.Relation
	Broadcast         = finding.Broadcast
	Removal           = finding.Removal
	RemovalCurve      = finding.RemovalCurve
	RegionRemoval     = finding.RegionRemoval
	Connectivity      = finding.Connectivity
	WhatIf            = finding.WhatIf
	Ranking           = finding.Ranking
	Damage            = finding.Damage
	Cut               = finding.Cut
	Trend             = finding.Trend
	TrendPoint        = finding.TrendPoint
	TrendStep         = finding.TrendStep
	LinkLosses        = finding.LinkLosses
	LifetimeRow       = finding.LifetimeRow
	WithdrawnSnapshot = finding.WithdrawnSnapshot
)

// The values of the enumerations above.
const (
	OutcomeRunning        = measurement.OutcomeRunning
	OutcomePublished      = measurement.OutcomePublished
	OutcomeRefused        = measurement.OutcomeRefused
	OutcomeCancelled      = measurement.OutcomeCancelled
	ProberHealthy         = status.ProberHealthy
	ProberOverloaded      = status.ProberOverloaded
	ProberUnresponsive    = status.ProberUnresponsive
	ProberDrained         = status.ProberDrained
	ProberFlapping        = status.ProberFlapping
	ProberNoConnections   = status.ProberNoConnections
	ProberHighLatency     = status.ProberHighLatency
	StateLinked           = query.StateLinked
	StateAbsent           = query.StateAbsent
	StateUndecided        = query.StateUndecided
	BoundAtMost           = finding.BoundAtMost
	BoundAtLeast          = finding.BoundAtLeast
	BoundMapOnly          = finding.BoundMapOnly
	RelationBelow         = finding.RelationBelow
	RelationWithin        = finding.RelationWithin
	RelationAbove         = finding.RelationAbove
	FormatJSON            = export.FormatJSON
	FormatCSV             = export.FormatCSV
	FormatGraphML         = export.FormatGraphML
	FormatParquet         = export.FormatParquet
	TableLinks            = export.TableLinks
	TablePeers            = export.TablePeers
	TableEvidence         = export.TableEvidence
	TableUndecided        = export.TableUndecided
	TableInferredLinks    = export.TableInferredLinks
	TableInferredEvidence = export.TableInferredEvidence
	TableAllLinks         = export.TableAllLinks
)
