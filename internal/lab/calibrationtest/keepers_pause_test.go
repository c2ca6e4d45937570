package calibrationtest

import (
	"testing"

	"gossipmap/internal/lab/simulator"
)

// runPausedSweep pauses all probers from 64.5 s to 70.5 s. expiry is the channel expiry of the hidden peers.
func runPausedSweep(t *testing.T, expiry string) *simulator.Result {
	return runSmallNetwork(t, simulator.Options{}, "network.peer_classes=[{share: 1, unreachable_only: true, channel_expiry: "+expiry+"}]",
		"mapper.probers=4", "mapper.max_link_delay=1s", "faults=[{at: 64500ms, action: pause, target: prober, count: 4, duration: 6s}]")
}

func TestKeepersThatExpireBeforeAPauseLeaveNoFalseLink(t *testing.T) {
	requireMapConditions(t, runPausedSweep(t, "63500ms").Sweeps[0])
}

func TestKeepersThatExpireDuringAPauseLeaveNoFalseLink(t *testing.T) {
	requireMapConditions(t, runPausedSweep(t, "68s").Sweeps[0])
}
