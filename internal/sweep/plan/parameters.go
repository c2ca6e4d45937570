package plan

// The tuning constants of the default planner. One set serves every topology.
// journal/planning.md gives the effect of changing each.
const (
	// A backlog row is sampled until it has sampleWordLimit nonzero words or
	// samplePairLimit pairs.
	sampleWordLimit = 16
	samplePairLimit = 256
	// roundShare is the share of the open peers, by count or by weight, that close
	// between two rankings.
	roundShare = 0.2
	// sinkRolePrice is the cost of using a sink role, in mean peer weights.
	sinkRolePrice = 0.7
	// tieBreakShare is the relative size of the random term in a sink's score.
	tieBreakShare = 0.02
	// hubSaturation scales the chance that a hub, as a sink, is hit and decides nothing.
	hubSaturation = 0.4
	// proofPrice is the value of a layer full of proofs relative to a discovery layer.
	proofPrice = 1.0
	// reversedProofShare scales the value of a proof against its preferred direction.
	reversedProofShare = 0.7
	// A peer whose strict proofs need a share x of the remaining layers adds
	// bottleneckPrice * x^bottleneckExponent to the value of each.
	bottleneckPrice    = 0.02
	bottleneckExponent = 3.0
	// Layers take between these shares of a batch's capacity. Sink roles get the rest.
	minLayerShare = 0.55
	maxLayerShare = 0.8
	// A batch has sink roles for sinkShareGrowth times the sinks in a layer of the batch before
	// it. The first batch of a proof pass has them for timedSinkFactor times an independent set.
	sinkShareGrowth = 1.8
	timedSinkFactor = 2.0
	// A proof's value is scaled by the share of its sink's neighbors that are rivals, to the
	// power of rivalExponent. Without that, the slowest links would all be left to the end.
	rivalExponent = 0.4
	// A predicted relay time has a margin of minMargin milliseconds plus marginFactor times
	// its mean error, on each side.
	marginFactor = 2.2
	minMargin    = 1.0
	// In the last lastBatchCount batches of a pass, a failed probe delays its end. Their
	// margins are lastMarginScale times as wide.
	lastBatchCount  = 2.0
	lastMarginScale = 1.7
)
