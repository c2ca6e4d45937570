package score

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/truth"
	"gossipmap/snapshot"
)

// addRelay adds an unreachable peer with a link to each character of neighbors.
func (f *fixture) addRelay(id, neighbors string, up, down snapshot.Time) {
	f.history.Peers = append(f.history.Peers, truth.Peer{ID: id, Kind: truth.KindUnreachable, Rules: truth.Rules{PoolSize: 256}})
	for neighbor := range strings.SplitSeq(neighbors, "") {
		f.history.Links = append(f.history.Links, truth.Link{A: id, B: neighbor, DelayMs: 10, Up: up.Time(), Down: down.Time()})
	}
}

func (f *fixture) addInferredPeer(id, neighbors string, upperMs float64) {
	hidden := snapshot.HiddenPeer{ID: id}
	for neighbor := range strings.SplitSeq(neighbors, "") {
		passes := []snapshot.Evidence{*f.first, *f.second}
		passes[0].Source, passes[1].Source, passes[0].Kind, passes[1].Kind = "s", "t", snapshot.ProofInferred, snapshot.ProofInferred
		hidden.Links = append(hidden.Links, snapshot.HiddenLink{Peer: neighbor, Delay: snapshot.Delay{Upper: upperMs}, Evidence: passes})
	}
	f.published.HiddenPeers = append(f.published.HiddenPeers, hidden)
}

func TestOnlyTheBestMatchOfAHiddenPeerEarnsItsLinks(t *testing.T) {
	f := newFixture()
	f.addRelay("x", "abcd", 1, 999)
	f.addRelay("y", "dex", 1, 999)
	f.addRelay("z", "abce", 1, 150)
	assert.Equal(t, HiddenAccuracy{Recall: Ratio{0, 6}}, f.buildReport().Hidden)

	f.addInferredPeer("1", "ab", 20)
	f.addInferredPeer("2", "abce", 20)
	f.addInferredPeer("3", "de21", 5)
	report := f.buildReport()
	hidden := report.Hidden
	assert.Equal(t, []Ratio{{2, 3}, {5, 8}, {5, 6}, {1, 2}, {3, 6}, {10, 11}},
		[]Ratio{hidden.Matched, hidden.Precision, hidden.Recall, hidden.MutualPrecision, hidden.Delay.Coverage, report.Recall.AtInstant})
	assert.Len(t, report.ListMissedTargets(), 3)
	assert.Empty(t, report.ListBrokenPromises())
}

func TestInferredLinkNeedsTwoIndependentPasses(t *testing.T) {
	for expected, modify := range map[string]func(second *snapshot.Evidence){
		"same source":   func(second *snapshot.Evidence) { second.Source = "s" },
		"no third peer": func(second *snapshot.Evidence) { second.Source = "a" },
		"kind inferred": func(second *snapshot.Evidence) { second.Kind = snapshot.ProofStrict },
		"same prober":   func(second *snapshot.Evidence) { second.Prober = "p0" },
		"each side":     func(second *snapshot.Evidence) { second.ReleasedAt = 120 },
	} {
		f := newFixture()
		f.addInferredPeer("1", "abc", 20)
		modify(&f.published.HiddenPeers[0].Links[0].Evidence[1])
		violations := f.buildReport().InvalidEvidence
		require.Equal(t, 1, violations.Count, expected)
		assert.Contains(t, violations.Examples[0], expected)
	}
}

func TestFalseLinkCauseFollowsThePathsDuringItsProofs(t *testing.T) {
	addLifetime := func(f *fixture, up, down snapshot.Time) {
		f.history.Links = append(f.history.Links, truth.Link{A: "a", B: "b", Up: up.Time(), Down: down.Time()})
	}
	for expected, modify := range map[CauseKind]func(f *fixture){
		CauseSingleRelay:   func(f *fixture) { f.addRelay("x", "ab", 1, 999); f.addRelay("y", "ab", 130, 190) },
		CauseSeveralRelays: func(f *fixture) { f.addRelay("x", "ab", 1, 115); f.addRelay("y", "ab", 215, 999) },
		CauseLinkAndRelay:  func(f *fixture) { f.addRelay("x", "ab", 1, 999); addLifetime(f, 205, 999) },
		CauseReopened:      func(f *fixture) { addLifetime(f, 1, 150); addLifetime(f, 205, 999) },
		CauseLongerPath:    func(f *fixture) { f.addRelay("x", "ab", 1, 150) },
	} {
		f := newFixture()
		f.history.Links = f.history.Links[1:]
		modify(f)
		causes := f.buildReport().FalseLinkCauses
		require.Len(t, causes, 1)
		assert.Equal(t, expected, causes[0].Kind)
		assert.Equal(t, expected != CauseReopened, strings.Contains(causes[0].String(), "pool_size 256"), causes[0])
	}
}

func TestOnlySmallSamplesMayMissTheirRate(t *testing.T) {
	for ratio, expected := range map[Ratio]bool{{49, 50}: true, {46, 50}: false, {990, 1000}: true, {989, 1000}: false} {
		assert.Equal(t, expected, requireMinRate("", ratio, 990).Passed, ratio)
	}
}
