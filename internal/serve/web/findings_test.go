package web_test

import (
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"

	"gossipmap/internal/serve/finding"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

// waitForBasis waits until every finding in the element with the given ID states every expected text.
func (p *page) waitForBasis(id string, expected ...string) {
	p.t.Helper()
	waitForValue(p, `[...document.querySelectorAll("#`+id+` div.card")].map(card => card.textContent)`, func(collect *assert.CollectT, cards []string) {
		assert.NotEmpty(collect, cards)
		for _, text := range cards {
			for _, part := range expected {
				assert.Contains(collect, text, part)
			}
		}
	})
}

func TestFindingsStateTheirUncertainty(t *testing.T) {
	const labels, hiddenPeers = "simulated · degraded", "7 hidden peers estimated (95%: 3 to 19)"
	c := startCoordinator(t, newAnnotatedSnapshot())
	p := openPage(t, c.URL+"/#robustness")
	p.waitForText("snapshot-header", "simulated degraded testnet at 2027-01-15 08:02:00 UTC", "gossipmap v9.9",
		"degraded: delay bounds are wide. This weakens link delays and broadcast times.")
	p.waitForText("analysis", "Components at most 1 within 1.0 to 1.0 (mean 1.0)", "Mean degree at least 2.0 –", "clustering 0.5833 (map only)",
		"90% at most 22.8 ms (17.5 over mapped links) within 17.5 to 17.5", "12 random graphs", "Diameter (hops) 2 (map only)", "Modularity 0.000 (map only)",
		"hub 3 1.0000 0.6667", "256 sampled sources", "Exact betweenness",
		"at most 1 bridge", "hub leaf Evidence", "at most 1 articulation point", "Peer hub Snapshot 1")
	p.waitForBasis("analysis", labels, hiddenPeers)

	p.clickControl("analysis", "SVG")
	chart := p.readDownload("snapshot-1-removal-at-random.svg")
	assert.Contains(t, chart, ">Snapshot 1 · 2027-01-15 08:02:00 UTC<")
	assert.Contains(t, chart, ">"+labels+"<")
	assert.Contains(t, chart, ">"+hiddenPeers+"<")
	assert.Equal(t, slices.Repeat([]string{"5 solid,1.3 dashed"}, 3), evaluateScript[[]string](p,
		`[...document.querySelectorAll("#analysis svg:has(polyline)")].map(chart => [...chart.querySelectorAll("polyline")]
			.map(curve => curve.getAttribute("stroke-width") + (curve.hasAttribute("stroke-dasharray") ? " dashed" : " solid")).join())`),
		"curves in drawing order")
	positions := evaluateScript[[3]float64](p, `[...document.querySelectorAll("svg[aria-label^=Degrees] circle")].map(point => point.cx.baseVal.value)`)
	assert.InDelta(t, 1.585, (positions[2]-positions[0])/(positions[1]-positions[0]), 0.001, "log(3) / log(2) for the degrees 1, 2 and 3")
	assert.Equal(t, 4, evaluateScript[int](p, `[...document.querySelectorAll("svg[aria-label^='Link delays'] title")]
		.reduce((sum, title) => sum + Number(title.textContent.split(": ")[1]), 0)`), "links in the histogram")

	c.cluster.Withdraw(1, "wrong directory")
	p.waitForText("snapshot-notices", "Snapshot 1 was withdrawn", "wrong directory")
	p.waitForBasis("analysis", "withdrawn · "+labels, hiddenPeers)

	editResponse(c, "/v1/snapshots/1/analysis", func(report *finding.Report) {
		report.Map.Betweenness.Exact, report.Map.Betweenness.SourceCount = false, 256
	})
	p.runActions(chromedp.Reload())
	p.waitForText("analysis", "Most central peers (sampled) Estimated from 256 sources")
	p.clickControl("navigation", "History")
	p.waitForText("snapshots", "withdrawn simulated degraded wrong directory 4 4")
}

func TestWhatIf(t *testing.T) {
	p := openPage(t, startCoordinator(t, newAnnotatedSnapshot()).URL+"/#what-if")
	p.waitForText("ranking", "europe 2 0 (map only) at least 2")
	p.selectOption("ranked-attribute", "provider")
	p.waitForText("ranking", "acme 1 1 (map only) at least 2", "Peers without this attribute: 3", "256 sampled sources")
	p.clickControl("ranking", "acme")
	p.waitForText("removal", "Components at most 1 at most 2", "90% at most 22.8 ms (17.5 over mapped links) no bound (10.0 ms within the largest component, 2 of 3 peers)",
		"50% at most 13.0 ms (10.0 over mapped links) at most 13.0 ms (10.0 over",
		"Disconnected among measured peers: 1 (map only) An undecided pair may still connect these: Peer leaf")
	p.waitForBasis("what-if-view", "degraded", "7 hidden peers estimated")

	p.typeText("removed-peers", " left \r\r")
	p.clickControl("what-if-form", "Simulate")
	p.waitForText("removal", "Removal of 2 peers left, provider=acme", "256 sampled sources")
	p.typeText("removed-peers", "left, right leaf,")
	p.clickControl("what-if-form", "Simulate")
	p.waitForText("removal", "Removal of 4 peers", "over mapped links) no peers")
	p.typeText("removed-peers", "missing")
	p.selectOption("ranked-attribute", "region") // The typed text outlasts this change of the address.
	p.waitForText("ranking", "Removal of each region")
	p.clickControl("what-if-form", "Simulate")
	p.waitForText("removal", "Could not load", `"missing"`)
	assert.NotContains(t, p.getText("removal"), "Retrying")
}

func TestComparisonAndTrends(t *testing.T) {
	c := startCoordinator(t, newSeries()...)
	p := openPage(t, c.URL+"/#compare?snapshot=2")
	p.waitForText("comparison", "2 links in both", "Gone: 1", "Not measured: 1 · linked", "Peer joined: 1", "New: 0", "Snapshot 1 is degraded")
	p.clickControl("comparison", "Gone")
	p.clickControl("comparison", "Evidence")
	p.waitForText("inspector", "left – right linked")
	p.clickControl("navigation", "Compare")
	p.waitForText("comparison", "There is no snapshot before snapshot 1")

	p.setFragment("#trends")
	p.waitForText("trend", "Snapshots 1 to 4", "up to 7 hidden peers", "at most 22.8 ms (17.5 over", "1 → 2 2 1 1 0 0 0 1 –", "6.0 h 2 1 –",
		"too far apart to tell", "95% interval 0.00 to")
	p.selectOption("trend-metric", "bridge_count")
	p.waitForText("trend", "Bridges among measured peers")
	assert.Equal(t, []string{"Snapshot 1: at\u00a0most 1", "Snapshot 2: at\u00a0most 3", "Snapshot 3: at\u00a0most 0", "Snapshot 4: at\u00a0most 1"},
		evaluateScript[[]string](p, `[...document.querySelectorAll("#trend circle")].map(point => point.textContent)`))

	c.cluster.Withdraw(3, "wrong directory")
	editResponse(c, "/v1/snapshots", func(list *map[string][]snapshot.Manifest) {
		(*list)["snapshots"] = slices.Delete((*list)["snapshots"], 2, 3) // a gap in the numbers
	})
	p.runActions(chromedp.Reload())
	p.waitForText("trend", "2 → 4", "Left out Snapshot 3 was withdrawn")
	p.clickControl("navigation", "Compare")
	p.waitForText("comparison", "Snapshot 2 ·", "Snapshot 4 ·", "New: 1")
}

func TestTrendStatesLifetimeInterval(t *testing.T) {
	c := startCoordinator(t, newSeries()...)
	editResponse(c, "/v1/snapshots/1/trend/4", func(trend *finding.Trend) {
		trend.AreMapsTooFarApart, trend.Steps[0].ChurnPerHour, trend.Lifetimes[0].Survival = false, new(0.1155), new(2.0/3)
		trend.MinMeanLifetimeHours, trend.MeanLifetimeHours, trend.MaxMeanLifetimeHours = new(7.0), new(8.0), new(9.0)
	})
	p := openPage(t, c.URL+"/#trends")
	p.waitForText("trend", "1 → 2 2 1 1 0 0 0 1 11.55%", "6.0 h 2 1 66.7%", "(hours) 8.00 95% interval 7.00 to 9.00")
	assert.NotContains(t, p.getText("trend"), "too far apart")
}

func TestDatesSelectSnapshotsAndLabelAxes(t *testing.T) {
	series := newSeries()
	series[3].Provenance.Network = "mainnet"
	p := openPage(t, startCoordinator(t, series...).URL+"/#compare?from=1")
	p.waitForText("comparison", "different networks", `"mainnet"`)

	p.setFragment("#trends?from=3")
	p.waitForText("trend", "Snapshots 3 to 4")
	submitDate := func(id string) {
		p.runScript(`Object.assign(document.getElementById(%q), {value: "2027-01-15"}).form.requestSubmit()`, id)
	}
	submitDate("trend-date")
	p.waitForText("trend", "Snapshots 1 to 4")
	submitDate("snapshot-date")
	p.waitForText("trend", "Snapshots 1 to 3", "09:00 12:00 15:00 18:00")
}

func TestWhatIfKeepsSpacesOfIDsBetweenCommas(t *testing.T) {
	ids := []string{"relay one", "relay two", "relay", "one", "two"}
	published := snapshottest.New(ids, [2]string{ids[0], ids[1]}, [2]string{ids[1], ids[2]}, [2]string{ids[2], ids[3]}, [2]string{ids[3], ids[4]})
	p := openPage(t, startCoordinator(t, published).URL+"/#what-if")
	p.waitForText("what-if-view", "Peer IDs")
	p.typeText("removed-peers", "relay one, relay two")
	p.clickControl("what-if-form", "Simulate")
	p.waitForText("what-if-view", "Removal of 2 peers")
}

func TestHiddenPeersWithoutUpperBoundAreUnknown(t *testing.T) {
	series := newSeries()
	series[1].Coverage.HiddenRelayBounds = &snapshot.CountBounds{Lower: 2}
	p := openPage(t, startCoordinator(t, series...).URL+"/#trends")
	p.waitForText("snapshot-header", "0 hidden peers estimated (can be far more)")
	p.waitForText("trend", "ungraded · hidden peers unknown (at least 2)")
}
