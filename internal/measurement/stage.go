package measurement

import "time"

// Stage is the part of a sweep that is running. internal/sweep/stage.go has the transitions.
type Stage string

// The stages, in their usual order. A sweep without channel pairs omits StageFill, StageScreen, StageControl and StageBracket.
const (
	// StageBackOff waits for another cluster to leave the network.
	StageBackOff Stage = "back-off"
	// StageCalibrate measures the rules of the reachable peers, and StageFloodTest the flood limits of the hidden ones.
	StageCalibrate Stage = "calibrate"
	StageFloodTest Stage = "flood-test"
	// StageFill gossips the first channel pairs.
	StageFill Stage = "fill"
	// StageDiscover decides the pairs of peers, and proves each link once.
	StageDiscover Stage = "discover"
	// StageScreen probes the links with varied origins, which refutes most paths through non-expiring relays.
	StageScreen Stage = "screen"
	// StageWait waits for the channels of the proofs.
	StageWait Stage = "wait"
	// StageRefresh repeats the probes that should be recent at the instant.
	StageRefresh Stage = "refresh"
	// StageControl proves each link on a control channel.
	StageControl Stage = "control"
	// StageBracket probes each link just before the instant, and again just after it, where links may reopen.
	StageBracket Stage = "bracket"
	// StageInstant waits for the instant to be saved.
	StageInstant Stage = "instant"
	// StageStars proves the links of hubs after the instant, and StageProve all others.
	StageStars Stage = "stars"
	StageProve Stage = "prove"
	// StageRediscover shows each absent pair absent after the instant.
	StageRediscover Stage = "rediscover"
	// StageFinish measures the missing delays, and StageSample the churn.
	StageFinish Stage = "finish"
	StageSample Stage = "sample"
	// StagePublish builds and verifies the snapshot.
	StagePublish Stage = "publish"
)

// StageChange is the start of a stage. It is no evidence.
type StageChange struct {
	Stage Stage `json:"stage"`
	// At is a cluster time.
	At time.Time `json:"at"`
}
