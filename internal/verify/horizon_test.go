package verify_test

import (
	"testing"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

func setHorizon(horizon time.Duration) modification {
	return func(f *linkFixture) {
		f.Settings.AbsenceHorizon, f.Coverage.AbsenceHorizonMs = horizon, float64(horizon.Milliseconds())
	}
}

// confirmDecoy appends a batch whose check, 3 s after the previous release, finds peer holding the decoys in held.
func confirmDecoy(peer measurement.PeerIndex, held ...measurement.LayerMask) modification {
	return func(f *linkFixture) {
		previous := f.events[len(f.events)-1].Result.Batch.ID
		result := f.addAbsence(peerX, peerY)
		result.Batch.HorizonBatches = []measurement.BatchID{previous}
		result.Observations[0].Horizons = []measurement.HorizonRecord{{Batch: previous, Peers: []measurement.PeerIndex{peer}, Held: held}}
	}
}

func TestHorizonRules(t *testing.T) {
	runRuleTests(t, ruleTests{
		"confirmed":          {[]modification{confirmDecoy(peerY, 1)}, ""},
		"no horizon query":   {nil, "no observation shows that"},
		"decoy was replaced": {[]modification{confirmDecoy(peerY, 2)}, "no observation shows that"},
		"query too early":    {[]modification{confirmDecoy(peerY, 1), setHorizon(4 * time.Second)}, "no observation shows that"},
		"horizon denied":     {[]modification{confirmDecoy(peerY, 2), setHorizon(0)}, "absence_horizon_ns is 0"},
		"overstated horizon": {[]modification{confirmDecoy(peerY, 1), func(f *linkFixture) { f.Coverage.AbsenceHorizonMs++ }}, "absence_horizon_ms is 3001"},
		"missing mask":       {[]modification{confirmDecoy(peerY)}, "1 peers and 0 masks"},
		"unknown peer":       {[]modification{confirmDecoy(9, 1)}, "peer index 9"},
	}, setHorizon(3*time.Second), showAbsent(peerX, peerY), claimAbsence)
}

func TestRecheckedStarRules(t *testing.T) {
	const noRecheck = `no later batch shows the sink absent with holder "x"`
	claimRecheckedStar := func(f *linkFixture) {
		f.middle.Batch.Unconfirmed, f.middle.Batch.Layers[0].Sinks = nil, []measurement.PeerIndex{sink}
		f.last.Batch.Layers[0].Sinks = []measurement.PeerIndex{sink, peerX}
		addHit(f.last, peerX)
		f.Links[0].Evidence[1].Kind = snapshot.ProofRecheckedStar
	}
	overlapStar := func(f *linkFixture) { f.events[len(f.events)-1].Result.Batch.ReleasedAt = f.last.Batch.CheckedAt }
	recheck := showAbsent(sink, peerX)
	runRuleTests(t, ruleTests{
		"earlier absence only": {nil, noRecheck},
		"rechecked":            {[]modification{recheck}, ""},
		"opposite direction":   {[]modification{showAbsent(peerX, sink)}, ""},
		"overlapping recheck":  {[]modification{recheck, overlapStar}, noRecheck},
		"confirmed recheck":    {[]modification{setHorizon(time.Second), recheck, confirmDecoy(peerX, 1)}, ""},
		"unconfirmed recheck":  {[]modification{setHorizon(time.Second), recheck}, `"x"`},
		"strict proofs only":   {[]modification{recheck, func(f *linkFixture) { f.Settings.StrictProofs = true }}, "strict_proofs is true"},
	}, claimRecheckedStar)
}
