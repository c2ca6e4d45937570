package web_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"

	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

var coordinatorURL = flag.String("coordinator-url", "", "API URL of a running coordinator with a snapshot, for TestRunningCluster")

func TestInspectorDescribesPeersAndPairs(t *testing.T) {
	published := newAnnotatedSnapshot()
	p := openPage(t, startCoordinator(t, published).URL)
	p.waitForText("map-summary", "Mapped peers 4 Proved links 4 Partial peers 1 Unknown entries 1",
		"Undecided pairs 1 Skipped entries 3 Expected false links 0.00012")
	p.typeText("search", "missing")
	p.waitForText("inspector", "No peer matches")
	p.typeText("search", "dead\r")
	p.waitForText("inspector", "It may be dead", "not known to be isolated")
	p.typeText("search", "ACME\r")
	p.waitForText("inspector", "hub measured", "Aliases duplicate", "at least 9 messages", "10% higher", "at most 30.0 s", "provider acme")
	p.clickControl("inspector", "Evidence")
	evidence := published.Links[0].Evidence
	p.waitForText("inspector", "8.0 to 13.0", "strict The marker reached no other peer", string(evidence[0].ObservationID), string(evidence[1].ObservationID))

	for _, pair := range []struct{ peer, other, expected string }{
		{"leaf", "left", "undecided The sweep proved neither"},
		{"leaf", "right", "no link. This holds for link delays up to 10,000.0 ms"},
		{"duplicate", "leaf", "hub – leaf linked"},
		{" left ", "right,", "left – right linked"},
		{"hub, right", " ", "hub – right linked"},
		{"leaf", "missing", `unknown peer "missing"`},
	} {
		p.typeText("pair-peer", pair.peer)
		p.typeText("pair-other", pair.other+"\r")
		p.waitForText("inspector", pair.expected)
	}

	p.clickControl("map-summary", "1")
	p.waitForText("inspector", "Peer Region Proved links")
	assert.Equal(t, "Peer Region Proved links leaf europe ≥ 1", p.getText("inspector"))
	p.clickControl("inspector", "leaf")
	p.waitForText("inspector", "can have more links than are shown", "Undecided pairs Peer left")
}

func TestUndecidedPairsAreListedOnNarrowScreen(t *testing.T) {
	published := newAnnotatedSnapshot()
	snapshottest.WithholdLinks(published, 1)
	p := openPage(t, startCoordinator(t, published).URL)
	p.runActions(chromedp.EmulateViewport(390, 800))
	const isHeadingOnScreen = `(({top, bottom}) => top >= 0 && bottom < innerHeight)(document.querySelector("#inspector h3").getBoundingClientRect())`
	p.clickControl("map-summary", "2")
	p.waitForText("inspector", "leaf left Details hub left Details")
	p.waitUntil(isHeadingOnScreen)
	p.setFragment("#map?list=uncertain")
	p.waitForText("inspector", "Uncertain links")
	p.runScript(`scrollTo(0, 0)`)
	p.clickControl("inspector", "Evidence")
	p.waitForText("inspector", "hub – left undecided An uncertain link", "Proof 2")
	p.waitUntil(isHeadingOnScreen)
	p.saveScreenshot("uncertain-link", chromedp.FullScreenshot(100))
}

func TestAddressHoldsTheSelection(t *testing.T) {
	series := newSeries()
	c := startCoordinator(t, series[0])
	p := openPage(t, c.URL+"/#cluster")
	p.waitForText("cluster-view", "Probers")
	assert.Less(t, evaluateScript[float64](p, `document.getElementById("cluster-view").getBoundingClientRect().top`), 100.0)
	p.clickControl("navigation", "Map")
	p.clickControl("inspector", "leaf")
	p.clickControl("inspector", "Evidence")
	p.waitForText("inspector", "Proof 2")
	assert.Equal(t, "#map?snapshot=1&peer=leaf&other=hub", p.getFragment())

	publishSnapshot(c.cluster, series[1])
	p.runActions(chromedp.Reload())
	p.waitForText("snapshot-bar", "Latest: snapshot 2")
	p.waitForText("inspector", "leaf – hub linked")
	p.runScript(`history.back()`)
	p.waitForText("inspector", "leaf partial")
	p.runScript(`history.back()`)
	p.waitForText("map-summary", "Proved links 3")
	p.selectOption("snapshot-select", "1")
	p.waitForText("map-summary", "Proved links 4")
	p.clickControl("navigation", "Robustness")
	assert.Equal(t, "#robustness?snapshot=1", p.getFragment())

	p.setFragment("#map?snapshot=9")
	p.waitForText("snapshot-notices", "Snapshot 9 does not exist")
	assert.Empty(t, p.getText("map-view"))
}

func TestPeerTextStaysText(t *testing.T) {
	const id, text = `<b id="parsed">a/b?c#d%&peer=+</b>`, `<i id="parsed">&amp;</i>`
	published := snapshottest.New([]string{id, "__proto__"}, [2]string{id, "__proto__"})
	published.Peers[0].Region, published.Peers[0].Attributes = text, map[string]string{"__proto__": text}
	published.Provenance.Network = text
	published.Quality = snapshot.Quality{Grade: snapshot.GradeDegraded, Reasons: []string{text}}
	p := openPage(t, startCoordinator(t, published).URL+"/#robustness")
	p.clickControl("analysis", id)
	p.waitForText("inspector", "__proto__ "+text)
	p.waitForText("region-legend", text)
	p.waitForText("snapshot-header", text+" at ", "degraded: "+text)
	p.clickControl("inspector", "Evidence")
	p.waitForText("inspector", id+" → __proto__")
	p.clickControl("inspector", id)
	p.clickControl("inspector", "What if")
	p.waitForText("what-if-view", "Removal of 1 peer", text)
	assert.Zero(t, evaluateScript[int](p, `document.querySelectorAll("#parsed").length`))
}

// With -screenshot-directory, this test writes the screenshot in the documentation.
func TestRunningCluster(t *testing.T) {
	if *coordinatorURL == "" {
		t.Skip("-coordinator-url is not set")
	}
	p := openPage(t, strings.TrimSuffix(*coordinatorURL, "/"))
	p.waitForText("inspector", "Proved links")
	p.typeText("search", "\r")
	p.waitForText("inspector", "Neighbor")
	p.runActions(chromedp.Click(chromedp.CSS("#inspector tr:last-child td:last-child a")))
	p.waitForText("inspector", "Proof 2")
	p.saveScreenshot("web", chromedp.CaptureScreenshot())
	observationID := evaluateScript[string](p, `document.querySelector(".proof button").textContent`)
	p.clickControl("inspector", observationID)
	assert.Contains(t, p.readDownload("observation-"+observationID+".json"), `"hits"`)
}

func TestAddressKeepsLayout(t *testing.T) {
	p := openPage(t, startCoordinator(t, newAnnotatedSnapshot()).URL+"/#map?peer=hub")
	p.waitForText("inspector", "95% interval", "further links to hidden or unmeasured peers")
	p.selectOption("layout-select", "distance")
	waitForValue(p, `document.querySelector("#inspector td a").href`, func(collect *assert.CollectT, address string) {
		assert.Contains(collect, address, "layout=distance")
	})
	p.clickControl("inspector", "leaf")
	p.runActions(chromedp.Reload())
	p.waitForText("inspector", "leaf partial")
	assert.Equal(t, "distance", evaluateScript[string](p, `document.getElementById("layout-select").value`))
}

func TestHistoryOffersTablesWithSizes(t *testing.T) {
	p := openPage(t, startCoordinator(t, newAnnotatedSnapshot()).URL+"/#history")
	p.clickControl("snapshots", "Undecided CSV")
	table := p.readDownload("snapshot-1-undecided.csv")
	assert.Contains(t, table, "leaf,left")
	p.clickControl("snapshots", "Show sizes")
	p.waitForText("snapshots", fmt.Sprintf("Undecided CSV (%.1f kB)", float64(len(table))/1000), "Peers CSV (", "Parquet (")
}
