package verify_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

func TestDeletedLinkNeverVerifiesAsAbsent(t *testing.T) {
	network := sweeptest.NewRandomNetwork(40, 160, 1)
	for index := range 20 {
		network.Links[2*index].Closed = sweeptest.Interval{End: 20 * time.Second}
	}
	original, err := sweepNetwork(t, network)
	require.NoError(t, err)
	countAcceptedDeletions := func(version int) (count int) {
		for index := range original.Links {
			edited := *original.Snapshot
			edited.ProofRulesVersion, edited.Links = version, slices.Delete(slices.Clone(edited.Links), index, index+1)
			if edited.Coverage.AbsentPairCount++; verify.CheckSnapshot(&edited, original.listEvents()) == nil {
				count++
			}
		}
		return count
	}
	require.Positive(t, countAcceptedDeletions(2))
	require.Zero(t, countAcceptedDeletions(verify.RulesVersion))
}

func TestAbsentPairNeedsAnAbsenceOnEachSideOfTheInstant(t *testing.T) {
	separate, wait := showAbsent(peerX, peerY), showAbsent(source, peerX)
	withBatches := func(before []modification, after ...modification) []modification {
		return []modification{rebuildFixture(before, append(after, wait, wait)...), setHorizon(5 * time.Second), claimAbsence}
	}
	runVersionTests(t, ruleTests{
		"both sides":                {withBatches([]modification{separate, wait}, separate), ""},
		"only before":               {withBatches([]modification{separate, wait}), "shows that after the instant"},
		"only after":                {withBatches(nil, separate), "shows that before the instant"},
		"horizon after the instant": {withBatches([]modification{separate}, separate), "shows that before the instant"},
	})
}

func TestFirstProofMustBeStrictOrRechecked(t *testing.T) {
	claimStar := func(kind snapshot.ProofKind) []modification {
		return []modification{func(f *linkFixture) {
			f.first.Batch.Layers[0].Sinks, f.Links[0].Evidence[0].Kind = []measurement.PeerIndex{sink, peerX}, kind
			addHit(f.first, peerX)
		}}
	}
	runVersionTests(t, ruleTests{
		"plain star":     {claimStar(snapshot.ProofStar), "its first proof is neither strict nor"},
		"rechecked star": {claimStar(snapshot.ProofRecheckedStar), ""},
		"strict_proofs":  {append(claimStar(snapshot.ProofRecheckedStar), func(f *linkFixture) { f.Settings.StrictProofs = true }), "its first proof is not strict"},
		"version 3":      {append(claimStar(snapshot.ProofStar), func(f *linkFixture) { f.ProofRulesVersion = 3 }), ""},
	}, rebuildFixture(nil, showAbsent(sink, peerX)))
}

func TestBaselineRules(t *testing.T) {
	addAlarm := func(f *linkFixture) {
		f.Settings.Canaries, f.events = true, append(f.events, measurement.Event{Alarm: &measurement.Alarm{At: f.getTime()}})
	}
	reuseChannels := func(f *linkFixture) { f.Settings.ReusedChannels = true }
	separateEnds := func(f *linkFixture) {
		f.addAbsence(source, sink)
		confirmDecoy(sink, 1)(f)
	}
	moveAlarmToStart := func(f *linkFixture) { f.events[0], f.events[1], f.events[2] = f.events[2], f.events[0], f.events[1] }
	startWith := func(before ...modification) []modification { return []modification{rebuildFixture(before)} }
	const absent = "a baseline shows it absent"
	runVersionTestsAt(t, 6, ruleTests{
		"no absence":                {startWith(addAlarm), ""},
		"absence":                   {startWith(separateEnds, addAlarm), absent},
		"absence in the first":      {startWith(reuseChannels, separateEnds, addAlarm, addAlarm), absent},
		"absence in a replaced one": {startWith(separateEnds, addAlarm, addAlarm), ""},
		"later joiner":              {append(startWith(addAlarm), moveAlarmToStart), "joined after a baseline"},
	})
}
