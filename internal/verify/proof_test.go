package verify_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// The peers of a linkFixture. Their IDs are s, t, x and y.
const (
	source measurement.PeerIndex = iota
	sink
	peerX
	peerY
	fixturePeerCount = 4
)

// linkFixture is a map with the one link s-t, built without the engine.
type linkFixture struct {
	archive
	// first and last are the results with the proofs, and middle is a result between them.
	first, middle, last *measurement.Result
}

func newLinkFixture() *linkFixture {
	f := &linkFixture{archive: archive{Snapshot: &snapshot.Snapshot{FormatVersion: snapshot.FormatVersion}}}
	roster := &measurement.RosterChange{}
	for _, id := range []string{"s", "t", "x", "y"} {
		roster.Joined = append(roster.Joined, gossip.DirectoryEntry{ID: id})
		f.Peers = append(f.Peers, snapshot.Peer{ID: id, Status: snapshot.StatusUnknown, UndecidedByDefault: true})
	}
	f.Peers[source].Status, f.Peers[sink].Status = snapshot.StatusPartial, snapshot.StatusPartial
	f.events, f.Links = []measurement.Event{{Roster: roster}}, []snapshot.Link{{A: "s", B: "t"}}
	f.first = f.addProof()
	f.middle = f.addAbsence(peerX, peerY)
	f.middle.Batch.Unconfirmed = []measurement.PeerIndex{peerX}
	f.Window.Instant = snapshot.NewTime(f.getTime())
	f.events = append(f.events, measurement.Event{Instant: new(f.getTime())})
	f.last = f.addProof()
	f.Window.End, f.Coverage.UndecidedPairCount = snapshot.NewTime(f.getTime().Add(time.Hour)), 5
	return f
}

func (f *linkFixture) getTime() time.Time { return time.Unix(2*int64(len(f.events)), 0) }

// addAbsence appends a batch of one layer in which every peer keeps its own version.
func (f *linkFixture) addAbsence(from, to measurement.PeerIndex) *measurement.Result {
	batch := &measurement.Batch{
		ID: measurement.BatchID(len(f.events)), PeerCount: fixturePeerCount, ReleasedAt: f.getTime(), CheckedAt: f.getTime().Add(time.Second),
	}
	batch.Layers = []measurement.Layer{{Sources: []measurement.PeerIndex{from}, Sinks: []measurement.PeerIndex{to}}}
	observation := &measurement.Observation{Batch: batch.ID, Prober: fmt.Sprint("p", batch.ID), EpochTime: batch.ReleasedAt}
	for peer := range measurement.PeerIndex(fixturePeerCount) {
		observation.Peers = append(observation.Peers, measurement.PeerRecord{Peer: peer, Echoed: 1, Held: 1})
	}
	batch.Observations = []measurement.ObservationID{observation.ID()}
	result := &measurement.Result{Batch: batch, Observations: []*measurement.Observation{observation}}
	f.events = append(f.events, measurement.Event{Result: result})
	return result
}

func (f *linkFixture) addProof() *measurement.Result {
	result := f.addAbsence(source, sink)
	addHit(result, sink)
	observation, releasedAt := result.Observations[0], snapshot.NewTime(result.Batch.ReleasedAt)
	f.Links[0].Evidence = append(f.Links[0].Evidence, snapshot.Evidence{
		ObservationID: observation.ID(), BatchID: observation.Batch, Prober: observation.Prober,
		ReleasedAt: releasedAt, ObservedAt: releasedAt, Source: "s", Kind: snapshot.ProofStrict,
	})
	return result
}

func addHit(result *measurement.Result, holder measurement.PeerIndex) {
	observation := result.Observations[0]
	observation.Peers[holder].Held = 0
	observation.Hits = append(observation.Hits, measurement.Hit{Peer: holder, Source: source, BeforeCheck: true})
}

type modification = func(*linkFixture)

func showAbsent(a, b measurement.PeerIndex) modification {
	return func(f *linkFixture) { f.addAbsence(a, b) }
}

func removeResponse(peer measurement.PeerIndex) modification {
	return func(f *linkFixture) { f.first.Observations[0].Peers[peer] = measurement.PeerRecord{Peer: peer} }
}

func TestProofDefinitions(t *testing.T) {
	addSink := func(f *linkFixture) { f.first.Batch.Layers[0].Sinks = []measurement.PeerIndex{sink, peerX} }
	addHolder := func(f *linkFixture) { addHit(f.first, peerX) }
	claimStar := func(f *linkFixture) { f.Links[0].Evidence[0].Kind = snapshot.ProofStar }
	claimSecondStar := func(f *linkFixture) { f.Links[0].Evidence[1].Kind = snapshot.ProofStar }
	delayEcho := func(f *linkFixture) { f.first.Observations[0].Hits[0].BeforeCheck = false }
	failMiddleProbe := func(f *linkFixture) { f.middle.Batch.Layers[0] = f.first.Batch.Layers[0] }
	raiseSinkLevel := func(f *linkFixture) { f.middle.Batch.Layers[0].SinkLevels = []uint8{1} }
	removeSourceEcho := func(f *linkFixture) { f.middle.Observations[0].Peers[source].Echoed = 0 }
	runRuleTests(t, ruleTests{
		"two strict proofs":            {},
		"no receipts":                  {[]modification{func(f *linkFixture) { f.Settings.Receipts = true }}, "has 0 receipts"},
		"echo after the check":         {[]modification{delayEcho}, "has no echo"},
		"strict with two holders":      {[]modification{addSink, addHolder, showAbsent(sink, peerX)}, "not strict"},
		"star of absent sinks":         {[]modification{addSink, addHolder, claimStar, showAbsent(sink, peerX)}, ""},
		"star of undecided sinks":      {[]modification{addSink, addHolder, claimStar}, `through peer "x"`},
		"two stars":                    {[]modification{claimStar, claimSecondStar}, "neither strict nor"},
		"holder that is not a sink":    {[]modification{addHolder, claimStar}, "not a sink"},
		"unaccounted source":           {[]modification{removeResponse(source)}, "unaccounted"},
		"unaccounted peer":             {[]modification{removeResponse(peerX)}, `through peer "x"`},
		"unaccounted non-neighbor":     {[]modification{removeResponse(peerX), showAbsent(source, peerX)}, ""},
		"absence between the proofs":   {[]modification{failMiddleProbe}, "absent between its proofs"},
		"decoy above the source level": {[]modification{failMiddleProbe, raiseSinkLevel}, ""},
		"no absence without an echo":   {[]modification{failMiddleProbe, removeSourceEcho}, ""},
		"path of two unaccounted peers": {
			[]modification{removeResponse(peerX), removeResponse(peerY), showAbsent(source, peerX), showAbsent(sink, peerY)}, `through peer "y"`,
		},
	})
}

type ruleTests map[string]struct {
	modifications []modification
	expectedError string
}

// runRuleTests applies common, and then the modifications of each test, to a new linkFixture.
func runRuleTests(t *testing.T, tests ruleTests, common ...modification) {
	t.Helper()
	for name, test := range tests {
		f := newLinkFixture()
		for _, modify := range slices.Concat(common, test.modifications) {
			modify(f)
		}
		if err := verify.CheckSnapshot(f.Snapshot, f.listEvents()); test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}
