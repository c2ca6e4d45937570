package score

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
	"gossipmap/scenarios"
	"gossipmap/snapshot"
)

const hour = snapshot.Time(time.Hour / time.Microsecond)

// fixture is a correct map of five peers, for the window 100, 200, 300.
type fixture struct {
	published snapshot.Snapshot
	history   truth.Truth
	counters  truth.Counters
	config    *scenario.Scenario
	period    Period
	coreCount int
	// first and second are the proofs of the first link.
	first, second *snapshot.Evidence
}

func convertTime(at snapshot.Time) time.Time { return at.Time() }

func newFixture() *fixture {
	f := &fixture{counters: truth.Counters{FloodLimit: 10, PeakConnectionRate: 10, PeakInjectionRate: 10}, config: scenario.NewDefault()}
	f.published.Window, f.published.Coverage.AbsenceHorizonMs = snapshot.Window{Start: 100, Instant: 200, End: 300}, 12_000
	for _, id := range []string{"a", "b", "c", "d", "e"} {
		f.history.Peers = append(f.history.Peers, truth.Peer{ID: id, Region: "europe", Kind: truth.KindNormal})
		f.published.Peers = append(f.published.Peers, snapshot.Peer{ID: id, Status: snapshot.StatusMeasured})
	}
	for _, pair := range []string{"ab", "ac", "ad", "bc"} {
		a, b := pair[:1], pair[1:]
		f.history.Links = append(f.history.Links, truth.Link{A: b, B: a, DelayMs: 40, Up: convertTime(1)})
		f.published.Links = append(f.published.Links, snapshot.Link{
			A: a, B: b, Delay: snapshot.Delay{Estimate: 41, Lower: 37, Upper: 45},
			Evidence: []snapshot.Evidence{
				{ObservationID: "1-1-p0", BatchID: 1, Prober: "p0", ReleasedAt: 110, ObservedAt: 120, Source: a, Kind: snapshot.ProofStar},
				{ObservationID: "1-2-p1", BatchID: 2, Prober: "p1", ReleasedAt: 210, ObservedAt: 220, Source: a, Kind: snapshot.ProofStrict},
			},
		})
	}
	f.first, f.second = &f.published.Links[0].Evidence[0], &f.published.Links[0].Evidence[1]
	return f
}

func (f *fixture) buildReport() *Report {
	return Evaluate(&f.published, &f.history, Options{Counters: &f.counters, Scenario: f.config, Period: f.period, CoreCount: f.coreCount})
}

func (f *fixture) setDelays(estimate, lower, upper float64) {
	for index := range f.published.Links {
		f.published.Links[index].Delay = snapshot.Delay{Estimate: estimate, Lower: lower, Upper: upper}
	}
}

func (f *fixture) addUnpublishedLink(up snapshot.Time) {
	f.history.Links = append(f.history.Links, truth.Link{A: "a", B: "e", DelayMs: 40, Up: up.Time()})
}

// addClosingLink adds an unpublished link that closes between the instant and the window's end.
func (f *fixture) addClosingLink(up snapshot.Time) {
	f.addUnpublishedLink(up)
	f.history.Links[len(f.history.Links)-1].Down = convertTime(250)
}

func (f *fixture) addEntry(status snapshot.PeerStatus) {
	f.published.Peers = append(f.published.Peers, snapshot.Peer{ID: "x", Status: status, UndecidedByDefault: true})
}

// addHiddenLinks raises the network's link count to that from which the half-width is judged.
func (f *fixture) addHiddenLinks() {
	f.config.Network.Links = minHalfWidthLinkCount
	for index := range minHalfWidthLinkCount - len(f.history.Links) {
		f.history.Links = append(f.history.Links, truth.Link{A: "hidden", B: strconv.Itoa(index), Up: convertTime(1)})
	}
}

func TestEachDefectFailsOnlyItsCondition(t *testing.T) {
	const evidence = "links with invalid evidence"
	for index, test := range []struct {
		expectedFailure string
		modify          func(f *fixture)
	}{
		{"", func(*fixture) {}},
		{"false links", func(f *fixture) { f.history.Links = f.history.Links[1:] }},
		{"false links", func(f *fixture) { f.history.Links[0].Down = convertTime(200) }},
		{"false links", func(f *fixture) { f.history.Links[0].Up = convertTime(201) }},
		{"", func(f *fixture) { f.history.Links[0].Down = convertTime(201) }},
		{"", func(f *fixture) {
			f.history.Links = append(f.history.Links, truth.Link{A: "a", B: "b", Up: convertTime(-9), Down: convertTime(-1)})
		}},
		{evidence, func(f *fixture) { f.published.Links[0].Evidence = f.published.Links[0].Evidence[:1] }},
		{evidence, func(f *fixture) { f.second.BatchID = 1 }},
		{evidence, func(f *fixture) { f.second.Prober = "p0" }},
		{evidence, func(f *fixture) { f.published.ProofRulesVersion = 4 }}, // the first proofs are plain stars
		{"", func(f *fixture) { f.published.ProofRulesVersion = 3 }},
		{evidence, func(f *fixture) { f.first.Kind, f.second.Kind = snapshot.ProofStrict, snapshot.ProofStar }},
		{"", func(f *fixture) { f.second.Kind = snapshot.ProofRecheckedStar }},
		{evidence, func(f *fixture) { f.second.Kind = "timing" }},
		{evidence, func(f *fixture) { f.first.ObservedAt = 215 }},
		{evidence, func(f *fixture) { f.second.ReleasedAt = 190 }},
		{evidence, func(f *fixture) { f.first.ReleasedAt = 99 }},
		{evidence, func(f *fixture) { f.second.ObservedAt = 301 }},
		{evidence, func(f *fixture) { f.first.ObservedAt = 105 }},
		{evidence, func(f *fixture) { f.first.ObservationID = "" }},
		{evidence, func(f *fixture) { f.first.Source = "e" }},
		{"misreported peers", func(f *fixture) { f.history.Peers[4].Kind = truth.KindSilent }},
		{"misreported peers", func(f *fixture) { f.published.Peers[4].ID = "x" }},
		{"misreported peers", func(f *fixture) { f.addEntry(snapshot.StatusUnknown) }},
		{"", func(f *fixture) {
			f.addEntry(snapshot.StatusUnknown)
			f.config.Network.Directory.DeadFraction = 0.2
		}},
		{"misreported peers", func(f *fixture) {
			f.addEntry(snapshot.StatusPartial)
			f.config.Network.Directory.DeadFraction = 0.2
		}},
		{"", func(f *fixture) { f.addEntry(snapshot.StatusUnknown); f.history.Peers[4].Aliases = []string{"x"} }},
		{"misreported peers", func(f *fixture) { f.addEntry(snapshot.StatusPartial); f.history.Peers[4].Aliases = []string{"x"} }},
		{"", func(f *fixture) {
			f.history.Peers[3].ID, f.history.Links[2].A, f.history.Peers[3].Aliases = "x", "x", []string{"d"}
		}},
		{"", func(f *fixture) {
			f.history.Peers[4].Kind, f.history.Peers[4].Delisted = truth.KindUnreachable, convertTime(250)
		}},
		{"misreported peers", func(f *fixture) {
			f.history.Peers[4].Kind, f.history.Peers[4].Delisted = truth.KindUnreachable, convertTime(50)
		}},
		{"", func(f *fixture) {
			f.counters = truth.Counters{FloodLimit: 6, PeakInjectionRate: 10, FloodDrops: 4, LinkFloodDrops: 2, ExemptFloodDrops: 4, ExemptSecondCount: 2}
		}},
		{"peak rate from all probers", func(f *fixture) { f.counters.PeakInjectionRate, f.counters.ExemptSecondCount = 11, 1 }},
		{"misreported peers", func(f *fixture) {
			f.published.Peers[4].Status, f.published.Peers[4].AliasOf = snapshot.StatusUnknown, "a"
		}},
		{"flood drops", func(f *fixture) { f.counters.FloodDrops, f.counters.ExemptFloodDrops = 5, 4 }},
		{"peak rate on a connection", func(f *fixture) { f.counters.PeakConnectionExcess, f.counters.ExemptSecondCount = 1, 1 }},
		{"peak rate from all probers", func(f *fixture) { f.counters.PeakInjectionExcess = 1 }},
		{"peak rate from all probers", func(f *fixture) { f.counters.PeakInjectionRate, f.config = 11, nil }},
		{"flood drops", func(f *fixture) { f.counters.FloodDrops = 1 }},
		{"flood disconnects", func(f *fixture) { f.counters.FloodDisconnects = 1 }},
		{"peak rate on a connection", func(f *fixture) { f.counters.PeakConnectionRate = 11 }},
		{"peak rate from all probers", func(f *fixture) { f.counters.PeakInjectionRate = 11 }},
		{"instant recall", func(f *fixture) { f.addClosingLink(150) }},
		{"", func(f *fixture) { f.addClosingLink(150); f.config.Network.Peers = 5 }},
		{"false absences", func(f *fixture) { f.addUnpublishedLink(150); f.config.Network.Peers = 5 }},
		{"false absences", func(f *fixture) { f.addClosingLink(1); f.config.Network.Peers = 5 }},
		{"delay coverage", func(f *fixture) { f.published.Links[0].Delay.Lower = 40.1 }},
		{"median delay error", func(f *fixture) { f.setDelays(42.1, 37, 45) }},
		{"median delay error", func(f *fixture) { f.setDelays(42.1, 37, 45); f.counters.LagP99Ms = 500 }},
		{"", func(f *fixture) { f.setDelays(45, 30, 50); f.config.Network.Delay.Jitter = 5 * time.Millisecond }},
		{"median delay error", func(f *fixture) { f.setDelays(45.1, 30, 50); f.config.Network.Delay.Jitter = 5 * time.Millisecond }},
		{"", func(f *fixture) { f.setDelays(44, 28, 52); f.addHiddenLinks(); f.coreCount = 8 }},
		{"median delay error", func(f *fixture) { f.setDelays(44.1, 37, 45); f.coreCount = 8 }},
		{"median delay error", func(f *fixture) { f.setDelays(44, 37, 45); f.coreCount = 9 }},
		{"median delay error", func(f *fixture) { f.setDelays(44, 37, 45); f.coreCount, f.config.Network.Peers = 8, 5000 }},
		{"median delay half-width", func(f *fixture) { f.setDelays(40, 33, 46); f.addHiddenLinks() }},
		{"", func(f *fixture) { f.setDelays(40, 33, 46) }},
		{"absence horizon", func(f *fixture) { f.published.Coverage.AbsenceHorizonMs = 9999 }},
		{"", func(f *fixture) { f.period = Period{90, 310} }},
		{"window errors", func(f *fixture) { f.period = Period{90 - hour, 310 - hour} }},
		{"window errors", func(f *fixture) { f.period = Period{90 + hour, 310 + hour} }},
	} {
		f := newFixture()
		test.modify(f)
		var failures []string
		for _, condition := range f.buildReport().Conditions {
			if !condition.Passed {
				failures = append(failures, condition.Name)
			}
		}
		assert.Equal(t, test.expectedFailure, strings.Join(failures, "; "), "case %d", index)
	}
}

func TestRecallCountsEachGroup(t *testing.T) {
	f := newFixture()
	f.history.Peers[1].Region, f.history.Links[1].IsSlow = "asia", true
	f.published.Links = f.published.Links[:2]
	assert.Equal(t, Recall{
		Stable: Ratio{2, 4}, LowDegree: Ratio{0, 1}, HighDegree: Ratio{2, 3}, InterRegion: Ratio{1, 2}, Slow: Ratio{1, 1},
		Instant: Ratio{2, 4}, AtInstant: Ratio{2, 4},
	}, f.buildReport().Recall)
	assert.Len(t, f.buildReport().ListMissedTargets(), 5)

	f.history.Peers[3].Kind, f.history.Links[3].Down = truth.KindUnreachable, convertTime(300)
	recall := f.buildReport().Recall
	assert.Equal(t, []Ratio{{2, 2}, {2, 3}, {2, 4}}, []Ratio{recall.Stable, recall.Instant, recall.AtInstant})
}

func TestReferenceNetworksRequireTheirInstantRecall(t *testing.T) {
	for name, expected := range map[string]int{"observatory": 995, "living": 990, "rotating": 950, "outages": 0, "demo": 0} {
		config, err := scenarios.LoadBuiltIn(name, "seed=7")
		require.NoError(t, err)
		assert.Equal(t, expected, findMinInstantRecall(config), name)
	}
}

func TestMissedLinkBreaksPromiseOnlyIfStatedAbsent(t *testing.T) {
	f := newFixture()
	f.addUnpublishedLink(1)
	report := f.buildReport()
	assert.Equal(t, []string{"false absences: 1, expected at most 0"}, report.ListBrokenPromises())
	var summary strings.Builder
	require.NoError(t, report.WriteSummary(&summary))
	assert.Regexp(t, `FAIL +recall of stable links +80.000% \(4 of 5\) +at least 99.9%`, summary.String())
	assert.Contains(t, summary.String(), `["a" "e"] is stated absent`)

	f.published.UndecidedPairs = [][2]string{{"a", "e"}}
	assert.Empty(t, f.buildReport().ListBrokenPromises())
	f.published.UndecidedPairs, f.history.Links[4].DelayMs = nil, 12_000
	assert.NotEmpty(t, f.buildReport().ListBrokenPromises())
	f.history.Links[4].DelayMs++
	assert.Empty(t, f.buildReport().ListBrokenPromises(), "the link is slower than the horizon")
	f.published.Coverage.AbsenceHorizonMs = 0
	assert.NotEmpty(t, f.buildReport().ListBrokenPromises(), "the map states no horizon")
	f.published.Coverage.AbsenceHorizonMs, f.history.Links[4].DelayMs = 3000, 9000
	assert.NotEmpty(t, f.buildReport().ListBrokenPromises(), "the horizon is below the minimum")
}

func TestEarlierWindowStartDoesNotHideMissedLinks(t *testing.T) {
	f := newFixture()
	f.config.Network.Peers, f.published.Links, f.published.Window.Start = 5, f.published.Links[:1], -hour
	assert.Equal(t, []string{"false absences: 3, expected at most 0", "window errors: 1, expected at most 0", "recall of stable links: no such link, expected at least 99.9%"},
		f.buildReport().ListFailures())
}

func TestSummaryShowsBroadcastTimesAndQuality(t *testing.T) {
	f := newFixture()
	f.setDelays(80, 0, 100)
	f.published.Quality = snapshot.Quality{Grade: snapshot.GradeDegraded, Reasons: []string{"wide bounds"}}
	var summary strings.Builder
	require.NoError(t, f.buildReport().WriteSummary(&summary))
	// Peer a reaches all others in one hop, and b, c and d need two.
	assert.Contains(t, summary.String(), "140.0 ms, true 70.0 ms (+100.0%)")
	assert.Contains(t, summary.String(), "Quality grade: degraded; wide bounds")
}
