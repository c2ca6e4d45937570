package web_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/api/apitest"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/membership"
)

func newHealthyCluster() status.Cluster {
	return status.Cluster{
		Leader:         "c0",
		MinProberCount: 2,
		Coordinators:   []membership.Member{{Name: "c0", Connected: true}, {Name: "c1", Connected: true}, {Name: "c2", Connected: true}},
		Probers:        []status.Prober{{Name: "p0", State: status.ProberHealthy}, {Name: "p1", State: status.ProberHealthy}},
		NextSweepAt:    time.Date(2027, 1, 15, 12, 0, 0, 0, time.UTC),
	}
}

func (p *page) waitForBadge(severity, text string) {
	p.t.Helper()
	waitForValue(p, `(badge => [badge.dataset.severity, badge.textContent])(document.getElementById("live-status"))`,
		func(collect *assert.CollectT, actual []string) {
			assert.Equal(collect, []string{severity, text}, actual)
		})
}

func TestClusterViewShowsFaults(t *testing.T) {
	c, cluster := startCoordinator(t), newHealthyCluster()
	c.setResponse("/v1/cluster", http.StatusOK, cluster)
	p := openPage(t, c.URL+"/#cluster")
	p.waitForBadge("good", "idle")
	p.waitForText("cluster-view", "The next sweep is due at 2027-01-15 12:00:00 UTC")

	const selectedText = `getSelection().toString()`
	p.runScript(`getSelection().selectAllChildren([...document.querySelectorAll("#cluster-view td")].find(cell => cell.textContent === "p1"))`)
	starting := newHealthyCluster()
	starting.NextSweepAt, starting.SchedulePending, starting.MinProberCount, starting.Probers[1].Connections = time.Time{}, true, 3, 77
	c.setResponse("/v1/cluster", http.StatusOK, starting)
	p.waitForBadge("warning", "idle · 2 of 3 required probers")
	p.waitForText("cluster-view", "waiting for its probers", "p1 healthy 0 0 77")
	assert.Equal(t, "p1", evaluateScript[string](p, selectedText))

	cluster.Coordinators[2] = membership.Member{Name: "c2", DisconnectedSince: cluster.NextSweepAt}
	cluster.Probers[1].State = status.ProberUnresponsive
	cluster.SchedulePaused, cluster.DialErrors = true, map[string]int{"connection refused": 1200}
	cluster.Sweep = &status.Sweep{Sweep: measurement.Sweep{ID: 4}, Progress: &measurement.Progress{Phase: "back-off", Fraction: 0.5, RemainingSeconds: 69.2}}
	c.setResponse("/v1/cluster", http.StatusOK, cluster)
	p.waitForBadge("warning", "Sweep 4: back-off, 50%, about 1 min 10 s left · 1 coordinator disconnected · 1 of 2 required probers · 1 prober unresponsive · schedule paused")
	p.waitForText("cluster-view", "c2 disconnected 2027-01-15 12:00:00 UTC", "connection refused 1,200", "another mapper", "schedule is paused",
		"p1 unresponsive – – – – –")
	p.saveScreenshot("cluster-faults", chromedp.FullScreenshot(100))

	c.failRequests("/v1/cluster", http.StatusServiceUnavailable)
	p.waitForBadge("error", "status unavailable")
	p.waitForText("cluster-view", "injected failure", "Coordinators, as ")

	cluster = newHealthyCluster()
	cluster.Sweep = &status.Sweep{Sweep: measurement.Sweep{ID: 5}, Progress: &measurement.Progress{Phase: "calibrate"}}
	c.setResponse("/v1/cluster", http.StatusOK, cluster)
	p.waitForBadge("info", "Sweep 5: calibrate, 0%")
	p.waitForText("cluster-view", "tests each peer's flood limit", "healthy")
	assert.NotContains(t, p.getText("content"), "injected failure")

	c.Close()
	p.waitForBadge("error", "coordinator unreachable")
	p.waitUntil(`document.querySelector("#cluster-view .card") === null`)
}

func TestEmptyClusterUntilFirstSnapshot(t *testing.T) {
	c := startCoordinator(t)
	editResponse(c, "/v1/cluster", func(cluster *status.Cluster) { cluster.Probers = nil })
	p := openPage(t, c.URL)
	p.waitForText("content", "No snapshot has been published yet", "gossipmap sweep start")
	p.saveScreenshot("empty", chromedp.CaptureScreenshot())
	require.True(t, evaluateScript[bool](p, `fetch("v1/sweeps", {method: "POST", body: '{"budget": 1}'}).then(response => response.ok)`))
	p.waitForBadge("warning", "idle · 0 of 2 required probers · sweep 1 refused")
	p.clickControl("first-steps", "History")
	p.waitForText("sweeps", "refused budget is too low")

	p.clickControl("navigation", "Robustness")
	publishSnapshot(c.cluster, newSnapshot(2, "a b", ""))
	p.waitForText("analysis", "2 peers analyzed", "omits 2 isolated peers")
	assert.Empty(t, p.getText("first-steps"))
}

func TestErrorsLastAsLongAsTheirCause(t *testing.T) {
	c := startCoordinator(t, newAnnotatedSnapshot())
	for _, path := range []string{"", "/1", "/1/graph", "/1/peers/hub", "/1/peers/leaf"} {
		c.failRequests("/v1/snapshots"+path, http.StatusServiceUnavailable)
	}
	p := openPage(t, c.URL+"/#history")
	p.waitForText("snapshots", "Could not load the list of snapshots: injected failure")
	p.setFragment("#map?peer=hub")
	p.waitForText("snapshot-header", "Could not load the list of snapshots")
	assert.NotContains(t, p.getText("content"), "No snapshot")
	for _, step := range [][2]string{{"", "Could not load the map"}, {"/1/graph", "Could not load the selection"}, {"/1/peers/hub", "hub measured"}} {
		c.overrides.Delete("/v1/snapshots" + step[0])
		p.waitForText("map-view", step[1])
	}
	assert.NotContains(t, p.getText("content"), "injected failure")
	p.clickControl("inspector", "leaf")
	p.waitForText("inspector", "injected failure")
	p.typeText("search", "left\r")
	p.waitForText("inspector", "left measured")
	assert.NotContains(t, p.getText("content"), "injected failure")

	p.clickControl("navigation", "History")
	p.clickControl("snapshots", "CSV")
	p.waitForText("download-error", "Could not download CSV: injected failure")
	c.overrides.Clear()
	p.clickControl("snapshots", "CSV")
	assert.Equal(t, 1+4, strings.Count(p.readDownload("snapshot-1-links.csv"), "\n"))
	assert.Empty(t, p.getText("download-error"))
}

func TestSnapshotOpensByNumberWithoutQuorum(t *testing.T) {
	t.Parallel() // It mostly waits for the coordinator's timeout.
	c := startCoordinator(t, newAnnotatedSnapshot())
	c.cluster.Members[1].SetIsolated(true)
	p := openPage(t, c.URL)
	p.waitForText("snapshot-header", "Could not load the list of snapshots")
	p.typeText("snapshot-number", "1\r")
	p.waitForText("map-summary", "Proved links 4")
	p.waitForText("snapshot-header", "cannot confirm that the map has not been withdrawn")
	p.saveScreenshot("no-quorum", chromedp.CaptureScreenshot())

	c.cluster.Members[1].SetIsolated(false)
	p.waitForText("snapshot-bar", "Latest: snapshot 1")
	assert.NotContains(t, p.getText("snapshot-header"), "confirm")
}

func TestForwardedRejectionKeepsThePageUsable(t *testing.T) {
	c := startCoordinator(t, newAnnotatedSnapshot())
	c.failRequests("/v1/cluster", http.StatusUnauthorized)
	p := openPage(t, c.URL)
	p.waitForBadge("error", "status unavailable")
	p.clickControl("inspector", "hub")
	p.waitForText("inspector", "hub measured")
	assert.Empty(t, p.getText("token-form"))
}

func TestTokenEntry(t *testing.T) {
	credentials, readToken := apitest.IssueCredentials(t)
	cluster := apitest.StartCluster(t, credentials)
	publishSnapshot(cluster, newAnnotatedSnapshot())

	p := openPage(t, cluster.GetFollowerURL()+"/#history", chromedp.IgnoreCertErrors)
	p.waitForText("token-form", "requires a token")
	p.waitForBadge("warning", "token required")
	p.typeText("token", "incorrect\r")
	p.waitForText("token-form", "rejected the token")
	p.typeText("token", readToken+"\r")
	p.clickControl("snapshots", "GraphML")
	assert.Equal(t, 4, strings.Count(p.readDownload("snapshot-1.graphml"), "<edge "))
	p.runActions(chromedp.Click(chromedp.CSS("#remove-token")))
	p.waitForText("token-form", "requires a token")
}
