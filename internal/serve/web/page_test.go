package web_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/api/apitest"
	"gossipmap/internal/serve/export/evidence/evidencetest"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

var coordinatorURL = flag.String("coordinator-url", "", "API URL of a running coordinator with a snapshot, for TestRunningCluster")

func publishSnapshot(cluster *apitest.Cluster, published *snapshot.Snapshot) {
	cluster.Publish(&evidencetest.Sweep{Record: measurement.Sweep{StartedAt: published.Window.Start.Time(), Outcome: measurement.OutcomeRunning}, Snapshot: published})
}

func startClusterWith(t *testing.T, published *snapshot.Snapshot) string {
	cluster := apitest.StartCluster(t, nil)
	publishSnapshot(cluster, published)
	return cluster.GetFollowerURL()
}

func TestSearchLeadsToEvidence(t *testing.T) {
	published := snapshottest.NewRandom(300, 1200, 1)
	link := &published.Links[0]
	link.Delay = snapshot.Delay{Estimate: 1.5, Lower: 0.5, Upper: 2.5} // the first neighbor of both ends
	p := openPage(t, startClusterWith(t, published))
	p.waitForText("graph-status", "All 1,200 links are drawn")
	p.typeText("search", "missing")
	p.waitForText("inspector", "No peer matches")
	p.typeText("search", link.A+"\r")
	p.waitForText("inspector", link.B)
	p.clickButton("inspector", "Evidence")
	for _, evidence := range link.Evidence {
		p.waitForText("inspector", string(evidence.ObservationID))
	}
	p.waitForText("inspector", "0.5 – 2.5")

	p.waitForText("metrics", "Articulation points")
	p.saveScreenshot("evidence", chromedp.FullScreenshot(100))
	assert.Equal(t, 1200, evaluateScript[int](p,
		`[...document.querySelectorAll("#delay-histogram title")].reduce((sum, title) => sum + Number(title.textContent.split(": ")[1]), 0)`))
	p.clickButton("removal-curves", "SVG")
	assert.Equal(t, 6, strings.Count(p.readDownload("removal-curves.svg"), "<polyline"))
	p.clickButton("snapshots", "CSV")
	assert.Equal(t, 1+1200, strings.Count(p.readDownload("snapshot-1-links.csv"), "\n"))

	p.runActions(chromedp.EmulateViewport(400, 800))
	p.waitForFrame()
	assert.LessOrEqual(t, evaluateScript[int](p, `document.documentElement.scrollWidth`), 400)
	p.saveScreenshot("narrow", chromedp.FullScreenshot(100))
}

func TestPageFollowsTheCluster(t *testing.T) {
	cluster := apitest.StartCluster(t, nil)
	p := openPage(t, cluster.GetFollowerURL())
	sendRequest := func(method, path, body string) {
		require.True(t, evaluateScript[bool](p, fmt.Sprintf(`fetch(%q, {method: %q, body: %q}).then(response => response.ok)`, path, method, body)))
	}
	p.waitForText("snapshots", "No snapshot has been published")
	p.waitForText("probers", "healthy")
	sendRequest("PUT", "v1/probers/p0/drain", "")
	p.waitForText("probers", "drained")

	publishSnapshot(cluster, snapshottest.NewRandom(2, 0, 1))
	sendRequest("POST", "v1/sweeps", `{"budget": 1}`)
	p.waitForText("sweeps", "budget is too low")
	p.waitForText("analysis-status", "2 peers")

	second := snapshottest.NewRandom(30, 60, 1)
	second.Sweep = 3
	publishSnapshot(cluster, second)
	sendRequest("POST", "v1/sweeps", `{}`)
	p.waitForText("sweep-progress", "Sweep 4: discover, 50%")
	p.waitForText("analysis-status", "30 peers")
	p.saveScreenshot("sweep", chromedp.FullScreenshot(100))
	p.selectOption("snapshot-select", "1")
	p.waitForText("analysis-status", "2 peers")

	cluster.Servers[1].Close()
	p.waitForText("errors", "Could not load the cluster")
	p.waitForText("live-status", "unavailable")
}

func TestFullSizeGraph(t *testing.T) {
	published := snapshottest.NewRandom(snapshottest.FullPeerCount, snapshottest.FullLinkCount, 1)
	p := openPage(t, startClusterWith(t, published))
	p.waitForText("graph-status", "3,000 of 130,000 links are drawn")
	highestDegreePeer := evaluateScript[string](p, `document.querySelector("#inspector button").textContent`)
	p.selectOption("layout-select", "distance") // moves that peer to the center
	p.waitForFrame()
	p.runActions(chromedp.Click(chromedp.CSS("#graph")))
	p.waitForText("inspector", "Neighbor")
	assert.Contains(t, evaluateScript[string](p, `document.querySelector("#inspector h3").textContent`), highestDegreePeer)
	p.saveScreenshot("full-size-distance", chromedp.CaptureScreenshot())
	p.selectOption("layout-select", "region")
	p.clickButton("inspector", "Evidence")
	p.waitForText("inspector", "Proof 2")
	p.saveScreenshot("full-size-region", chromedp.CaptureScreenshot())
}

func TestAllLinksCanBeDrawn(t *testing.T) {
	p := openPage(t, startClusterWith(t, snapshottest.NewRandom(200, 3100, 1)))
	p.waitForText("graph-status", "3,000 of 3,100 links are drawn")
	p.runActions(chromedp.Click(chromedp.CSS("#all-links")))
	p.waitForText("graph-status", "All 3,100 links are drawn")
}

func TestPeerTextStaysTextWithoutWebGL(t *testing.T) {
	const id, region = `<b id="parsed">a/b?c#d%</b>`, `<i id="parsed">&amp;</i>`
	published := snapshottest.New([]string{id, "__proto__", "silent"}, [2]string{id, "__proto__"})
	published.Peers[0].Region = region
	published.Peers[2].Status, published.Peers[2].UndecidedByDefault = snapshot.StatusUnknown, true
	p := openPage(t, startClusterWith(t, published), chromedp.Flag("disable-3d-apis", true))
	p.waitForText("graph-status", "needs WebGL")
	p.waitForText("region-legend", region)
	p.waitForText("central-peers", id)
	p.clickButton("central-peers", id)
	p.waitForText("inspector", "Neighbor")
	p.clickButton("inspector", "Evidence")
	p.waitForText("inspector", id+" → __proto__")
	assert.Zero(t, evaluateScript[int](p, `document.querySelectorAll("#parsed").length`))
	p.typeText("search", "silent\r")
	p.waitForText("inspector", "not known to be isolated")
}

func TestTokenEntry(t *testing.T) {
	credentials, readToken := apitest.IssueCredentials(t)
	cluster := apitest.StartCluster(t, credentials)
	publishSnapshot(cluster, snapshottest.NewRandom(10, 20, 1))

	p := openPage(t, cluster.GetFollowerURL(), chromedp.IgnoreCertErrors)
	p.waitForText("token-form", "requires a token")
	p.typeText("token", "incorrect\r")
	p.waitForText("token-form", "rejected the token")
	p.saveScreenshot("token", chromedp.CaptureScreenshot())
	p.typeText("token", readToken+"\r")
	p.waitForText("analysis-status", "10 peers")
	p.clickButton("snapshots", "GraphML")
	assert.Equal(t, 20, strings.Count(p.readDownload("snapshot-1.graphml"), "<edge "))
	p.runActions(chromedp.Click(chromedp.CSS("#remove-token")))
	p.waitForText("token-form", "requires a token")
}

// With -screenshot-directory, this test writes the screenshot in the documentation.
func TestRunningCluster(t *testing.T) {
	if *coordinatorURL == "" {
		t.Skip("-coordinator-url is not set")
	}
	p := openPage(t, strings.TrimSuffix(*coordinatorURL, "/"))
	p.waitForText("metrics", "Articulation points")
	p.waitForText("probers", "healthy")
	p.typeText("search", "\r")
	p.waitForText("inspector", "Neighbor")
	p.runActions(chromedp.Click(chromedp.CSS("#inspector tr:last-child td:last-child button")))
	p.waitForText("inspector", "Proof 2")
	p.saveScreenshot("web", chromedp.CaptureScreenshot())
	observationID := evaluateScript[string](p, `document.querySelector(".proof button").textContent`)
	p.clickButton("inspector", observationID)
	assert.Contains(t, p.readDownload("observation-"+observationID+".json"), `"hits"`)
}
