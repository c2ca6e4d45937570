package verify_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// rebuildFixture replaces the batches by those of before, the two proofs, and those of after.
// Every peer is calibrated, and every absence is confirmed at its horizon.
func rebuildFixture(before []modification, after ...modification) modification {
	return func(f *linkFixture) {
		f.events, f.Links[0].Evidence = f.events[:1], nil
		calibratePeers(source, sink, peerX, peerY)(f)
		setHorizon(time.Second)(f)
		for _, addBatch := range before {
			addBatch(f)
		}
		f.first, f.Window.Instant = f.addProof(), snapshot.NewTime(f.getTime())
		f.events = append(f.events, measurement.Event{Instant: new(f.getTime())})
		f.last = f.addProof()
		for _, addBatch := range after {
			addBatch(f)
		}
		final := f.addAbsence(peerX, peerY)
		for id := range final.Batch.ID {
			final.Batch.HorizonBatches = append(final.Batch.HorizonBatches, id)
			final.Observations[0].Horizons = append(final.Observations[0].Horizons, measurement.HorizonRecord{
				Batch: id, Peers: []measurement.PeerIndex{source, sink, peerX, peerY}, Held: []measurement.LayerMask{1, 1, 1, 1},
			})
		}
	}
}

func stateCurrentRules(f *linkFixture) { f.ProofRulesVersion = verify.RulesVersion }

// runVersionTests expects the first rules to accept every test, and the current ones to give its result.
func runVersionTests(t *testing.T, tests ruleTests, common ...modification) {
	t.Helper()
	runVersionTestsAt(t, verify.RulesVersion, tests, common...)
}

func runVersionTestsAt(t *testing.T, version int, tests ruleTests, common ...modification) {
	t.Helper()
	runRuleTests(t, tests, append(slices.Clone(common), func(f *linkFixture) { f.ProofRulesVersion = version })...)
	for name, test := range tests {
		runRuleTests(t, ruleTests{name + ", first rules": {test.modifications, ""}}, common...)
	}
}

func TestCarrierRules(t *testing.T) {
	passX := func(f *linkFixture) { addHit(f.addAbsence(source, peerX), peerX) }
	separateEnds, separateSource, separateSink := showAbsent(source, sink), showAbsent(source, peerX), showAbsent(peerX, sink)
	withUnaccountedX := func(before []modification, after ...modification) []modification {
		return []modification{rebuildFixture(before, after...), removeResponse(peerX)}
	}
	const throughX = `through peer "x"`
	runVersionTests(t, ruleTests{
		"neighbor of the source only":      {withUnaccountedX([]modification{passX, separateSink}), ""},
		"the same beside an absent pair":   {withUnaccountedX([]modification{passX, separateEnds, separateSink}), throughX},
		"absent pair without a carrier":    {withUnaccountedX([]modification{separateEnds, separateSource, separateSink}), ""},
		"link that opened before":          {withUnaccountedX([]modification{separateSource, passX}), throughX},
		"link that opened after":           {withUnaccountedX([]modification{separateSource}, passX), ""},
		"link that closed before":          {withUnaccountedX([]modification{passX, separateSource}), ""},
		"link that closed after":           {withUnaccountedX([]modification{passX}, separateSource), throughX},
		"link that was found, then closed": {withUnaccountedX(nil, passX, separateSource), throughX},
	})
}

// addPeers lists and calibrates count more peers at the given time.
func addPeers(f *linkFixture, count int, at time.Time) (events []measurement.Event, added []measurement.PeerIndex) {
	change, calibration := &measurement.RosterChange{At: at}, &measurement.Calibration{At: at}
	for index := range count {
		id, peer := string(rune('A'+index)), measurement.PeerIndex(len(f.Peers))
		f.Coverage.UndecidedPairCount += int64(peer)
		f.Peers = append(f.Peers, snapshot.Peer{ID: id, Status: snapshot.StatusUnknown, UndecidedByDefault: true})
		change.Joined, added = append(change.Joined, gossip.DirectoryEntry{ID: id}), append(added, peer)
		calibration.Peers = append(calibration.Peers, measurement.PeerCalibration{Peer: peer})
	}
	return []measurement.Event{{Roster: change}, {Calibration: calibration}}, added
}

func TestOpenBatchAccountsForUnlistedPeers(t *testing.T) {
	joinAfter := func(delay time.Duration) modification {
		return func(f *linkFixture) {
			events, _ := addPeers(f, 1, f.last.Batch.CheckedAt.Add(delay))
			f.events = append(f.events, events...)
		}
	}
	delistX := func(f *linkFixture) {
		f.events[0].Roster.Left, f.events[0].Roster.At = []measurement.PeerIndex{peerX}, f.first.Batch.ReleasedAt
		removeResponse(peerX)(f)
	}
	// The first batch shows x absent with 40 more peers.
	decidePairsOfX := func(f *linkFixture) {
		result := f.events[2].Result
		events, added := addPeers(f, 40, time.Time{})
		f.events = slices.Insert(f.events, 2, events...)
		result.Batch.Layers[0].Sources = added
		for _, extended := range []*measurement.Result{result, f.first, f.last} {
			extended.Batch.PeerCount = len(f.Peers)
			for _, peer := range added {
				extended.Observations[0].Peers = append(extended.Observations[0].Peers, measurement.PeerRecord{Peer: peer, Echoed: 1, Held: 1})
			}
		}
	}
	relistX := func(f *linkFixture) {
		f.events = append(f.events, measurement.Event{Roster: &measurement.RosterChange{Returned: []measurement.PeerIndex{peerX}}})
	}
	runVersionTests(t, ruleTests{
		"joiner within the directory's lag": {[]modification{joinAfter(5 * time.Second)}, `through peer "A"`},
		"later joiner":                      {[]modification{joinAfter(8 * time.Second)}, ""},
		"departed with decided pairs":       {[]modification{delistX, decidePairsOfX}, `through peer "x"`},
		"departed with undecided pairs":     {[]modification{delistX}, ""},
		"listed again":                      {[]modification{delistX, relistX}, `through peer "x"`},
	}, rebuildFixture([]modification{showAbsent(peerY, peerX)}))
}

func TestMembershipIsDerivedFromTheChannel(t *testing.T) {
	getTime := func(f *linkFixture, age int) time.Time {
		return f.last.Batch.ReleasedAt.Add(-time.Duration(age) * time.Second)
	}
	// The channel was relayed 70 s before the second proof, and renewed at all peers but x.
	makeExclusive := func(f *linkFixture) {
		members := measurement.Membership{PeerCount: fixturePeerCount, Excluded: []measurement.PeerIndex{peerX}}
		f.Settings.ExclusiveChannels, f.events[1].Calibration.LongestExpiry, f.last.Batch.Members = true, time.Minute, &members
		f.last.Observations[0].Peers[peerX] = measurement.PeerRecord{Peer: peerX}
		f.last.Batch.Channel = &measurement.ChannelHistory{
			Slot: measurement.Slot{Channel: 1, ReleaseSequence: 1}, RelayedUntil: getTime(f, 70),
			Renewals: []measurement.Renewal{{StartedAt: getTime(f, 30), EndedAt: getTime(f, 29), Peers: members}},
		}
		f.first.Batch.Members, f.first.Batch.Channel = &members, new(*f.last.Batch.Channel)
		f.first.Batch.Channel.Slot.Channel = 2
		removeResponse(peerX)(f)
	}
	renewAtX := func(age int) modification {
		return func(f *linkFixture) {
			renewal := measurement.Renewal{StartedAt: getTime(f, age), EndedAt: getTime(f, age), Peers: measurement.Membership{PeerCount: fixturePeerCount}}
			f.last.Batch.Channel.Renewals = append(f.last.Batch.Channel.Renewals, renewal)
		}
	}
	findXLacking := func(f *linkFixture) { f.last.Batch.Channel.Lacking = []measurement.PeerIndex{peerX} }
	runVersionTests(t, ruleTests{
		"expired at x and hidden peers": {},
		"renewed at x":                  {[]modification{renewAtX(15)}, `through peer "x"`},
		"renewed at x after its expiry": {[]modification{renewAtX(5)}, ""},
		"x lacks the channel":           {[]modification{renewAtX(15), findXLacking}, ""},
		"open first proof":              {[]modification{func(f *linkFixture) { f.first.Batch.Channel = nil }}, notExclusive},
		"no history":                    {[]modification{func(f *linkFixture) { f.last.Batch.Channel = nil }}, notExclusive},
		"young channel":                 {[]modification{func(f *linkFixture) { f.last.Batch.Channel.RelayedUntil = getTime(f, 59) }}, notExclusive},
		"longer expiry":                 {[]modification{func(f *linkFixture) { f.events[1].Calibration.LongestExpiry *= 2 }}, notExclusive},
		"unknown expiry":                {[]modification{func(f *linkFixture) { f.events[1].Calibration.LongestExpiry = 0 }}, notExclusive},
		"x relays":                      {[]modification{func(f *linkFixture) { f.last.Observations[0].Peers[peerX].EchoAt = 1 }}, notExclusive},
		"recent open batch on it": {[]modification{func(f *linkFixture) {
			f.events[2].Result.Batch.Channel = &measurement.ChannelHistory{Slot: measurement.Slot{Channel: 1}}
		}}, notExclusive},
	}, rebuildFixture([]modification{showAbsent(peerX, peerY)}), makeExclusive)
}

func TestUnknownRulesVersionIsNoMismatch(t *testing.T) {
	f := newLinkFixture()
	f.ProofRulesVersion = verify.RulesVersion + 1
	err := verify.CheckSnapshot(f.Snapshot, f.listEvents())
	require.ErrorContains(t, err, "knows the versions up to")
	assert.NotErrorIs(t, err, verify.ErrMismatch)
}

func TestCurrentRulesRequireCalibration(t *testing.T) {
	runVersionTests(t, ruleTests{"no calibration": {nil, "requires calibration"}})
}

func TestApproveWithholdsRejectedLinks(t *testing.T) {
	original := newArchive(t)
	approve := func(rejectedCount int) (*archive, error) {
		draft := cloneArchive(t, original)
		verifier := verify.New(measurement.Sweep{ID: draft.Sweep, Settings: draft.Settings})
		for _, event := range draft.events {
			verifier.Apply(event)
		}
		for index := range rejectedCount {
			draft.Links[index].Evidence[1].ObservedAt++
		}
		return draft, verifier.Approve(draft.Snapshot)
	}
	for _, rejectedCount := range []int{0, 3} {
		approved, err := approve(rejectedCount)
		require.NoError(t, err)
		assert.Equal(t, original.Links[rejectedCount:], approved.Links)
		assert.Equal(t, verify.RulesVersion, approved.ProofRulesVersion)
		assert.Equal(t, rejectedCount > 0, approved.Quality.Grade == snapshot.GradeDegraded)
		require.NoError(t, verify.CheckSnapshot(approved.Snapshot, approved.listEvents()))
	}
	_, err := approve(len(original.Links))
	require.ErrorIs(t, err, verify.ErrMismatch)
}
