package verify_test

import (
	"slices"
	"testing"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// calibratePeers makes the fixture a calibrated sweep, in which tested have shown a replacement.
func calibratePeers(tested ...measurement.PeerIndex) modification {
	return func(f *linkFixture) {
		calibration := &measurement.Calibration{}
		for _, peer := range tested {
			f.Peers[peer].Rules.ReplaceBumpPercent = 10
			calibration.Peers = append(calibration.Peers, measurement.PeerCalibration{Peer: peer, Rules: f.Peers[peer].Rules})
		}
		f.Settings.Calibrated, f.events = true, slices.Insert(f.events, 1, measurement.Event{Calibration: calibration})
	}
}

// claimAbsence makes the snapshot call the pair x-y absent.
func claimAbsence(f *linkFixture) {
	for _, peer := range []measurement.PeerIndex{peerX, peerY} {
		f.Peers[peer].Status, f.Peers[peer].UndecidedByDefault = snapshot.StatusMeasured, false
	}
	f.Coverage.AbsentPairCount, f.Coverage.UndecidedPairCount = 1, 4
}

func TestCalibrationRules(t *testing.T) {
	testEnds, testX := calibratePeers(source, sink), calibratePeers(peerX)
	findAlias := func(alias measurement.PeerIndex) modification {
		return func(f *linkFixture) {
			f.events[1].Calibration.Peers = append(f.events[1].Calibration.Peers, measurement.PeerCalibration{Peer: alias, AliasOf: new(source)})
		}
	}
	claimAlias := func(alias measurement.PeerIndex) modification {
		return func(f *linkFixture) {
			f.Peers[alias].AliasOf, f.Peers[source].Aliases = "s", []string{f.Peers[alias].ID}
		}
	}
	delistX := func(f *linkFixture) {
		f.events[0].Roster.Left, f.events[0].Roster.At = []measurement.PeerIndex{peerX}, f.first.Batch.ReleasedAt
	}
	makeExclusive := func(f *linkFixture) { f.first.Batch.Members = &measurement.Membership{PeerCount: fixturePeerCount} }
	runRuleTests(t, ruleTests{
		"sink showed a replacement":    {[]modification{testX, showAbsent(peerY, peerX), claimAbsence}, ""},
		"only the source did":          {[]modification{testX, showAbsent(peerX, peerY), claimAbsence}, "no observation shows that"},
		"calibration denied":           {[]modification{testX, func(f *linkFixture) { f.Settings.Calibrated = false }}, "calibrated is false"},
		"forged rules":                 {[]modification{testX, func(f *linkFixture) { f.Peers[peerX].Rules.FloodLimit++ }}, "its calibration shows"},
		"dead entry":                   {[]modification{testEnds, removeResponse(peerX)}, ""},
		"unaccounted peer":             {[]modification{testX, removeResponse(peerX)}, `through peer "x"`},
		"delisted in an open batch":    {[]modification{testX, delistX, removeResponse(peerX)}, ""},
		"delisted member":              {[]modification{testX, delistX, removeResponse(peerX), makeExclusive}, `through peer "x"`},
		"member in an earlier release": {[]modification{delistX, removeResponse(peerX), makeExclusive}, ""},
		"alias":                        {[]modification{testEnds, findAlias(peerX), claimAlias(peerX), removeResponse(peerX)}, ""},
		"omitted alias":                {[]modification{testEnds, findAlias(peerX)}, "the calibrations show"},
		"mapped alias":                 {[]modification{testX, findAlias(sink), claimAlias(sink)}, "requires status unknown"},
		"alias outside the roster":     {[]modification{testX, findAlias(9)}, "peer index 9"},
		"open first proof with relays": {[]modification{testEnds, func(f *linkFixture) {
			f.Settings.ExclusiveChannels, f.Coverage.EstimatedHiddenRelays = true, 1
			f.last.Batch.Members = &measurement.Membership{PeerCount: fixturePeerCount}
		}}, "the batch is not exclusive"},
		"plain star as last proof": {[]modification{testEnds, func(f *linkFixture) { f.Links[0].Evidence[1].Kind = snapshot.ProofStar }}, "neither strict nor"},
	})
}
