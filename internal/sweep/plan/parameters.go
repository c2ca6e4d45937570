package plan

// The tuning constants of the default planner. One set serves every topology.
// journal/planning.md gives the effect of changing each.
const (
	// A backlog row is sampled until it has sampleWordLimit nonzero words or
	// samplePairLimit pairs.
	sampleWordLimit = 16
	samplePairLimit = 256
	// Sampling also stops after scanWordLimit words that have undecided pairs.
	scanWordLimit = 256
	// The tail of discovery starts at tailPairCount pairs, or two for each link if that is more.
	// Finding a link there is worth linkValue absences, and so is a first proof.
	tailPairCount = 30000.0
	linkValue     = 40.0
	// exactLevelPeerCount is the number of peers from which predictions merge levels.
	exactLevelPeerCount = 30000
	// stablePairCount is the number of a peer's pairs from which one round changes it little.
	stablePairCount = 1024
	// Between these shares of the open peers, by count or by weight, close between two
	// rankings. The lower applies up to fineRoundCost words and links read by a ranking.
	minRoundShare = 0.1
	maxRoundShare = 0.4
	fineRoundCost = 100000.0
	// sinkRolePrice is the cost of using a sink role, in mean peer weights.
	sinkRolePrice = 0.7
	// tieBreakShare is the relative size of the random term in a sink's score.
	tieBreakShare = 0.02
	// A small layer gets up to maxOrderingCount further orderings, which together start
	// with at most orderingBudget peers, words and links. They have orderingNoiseShare in
	// place of tieBreakShare.
	maxOrderingCount   = 16.0
	orderingBudget     = 500000.0
	orderingNoiseShare = 0.5
	// hubSaturation scales the odds that the known degrees give an undecided pair of being a link.
	hubSaturation = 0.2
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
	// maxProofLayerShare applies after discovery, when the roles of hubs run out first.
	maxProofLayerShare = 0.7
	// A batch has sink roles for sinkShareGrowth times the sinks in a layer of the batch before
	// it. The first batch of a proof pass has them for timedSinkFactor times an independent set.
	sinkShareGrowth = 1.8
	timedSinkFactor = 2.0
	// A predicted relay time has a margin of minMargin milliseconds plus marginFactor times
	// its mean error, on each side.
	marginFactor = 2.2
	minMargin    = 1.0
	// A marker is overdue overdueFactor mean errors of a delay after its predicted arrival.
	overdueFactor = 3.0
)
