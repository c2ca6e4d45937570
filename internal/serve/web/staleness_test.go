package web_test

import (
	"net/http"
	"testing"
)

func TestCachedSnapshotsAreUnconfirmedAndKeepSeenWithdrawal(t *testing.T) {
	t.Parallel() // It mostly waits for the page's polls.
	c := startCoordinator(t, newSeries()[:2]...)
	p := openPage(t, c.URL+"/#robustness")
	p.waitForBasis("analysis", "Snapshot 2")
	c.failRequests("/v1/snapshots", http.StatusServiceUnavailable)
	p.waitForBasis("analysis", "unconfirmed")
	p.setFragment("#compare")
	p.waitUntil(`[...document.querySelectorAll("#comparison .basis")].filter((note) => note.textContent.includes("unconfirmed")).length === 2`)
	p.setFragment("#trends")
	p.waitForText("trend", "unconfirmed")

	p.setFragment("#map?snapshot=2")
	c.cluster.Withdraw(2, "wrong directory")
	p.waitForText("snapshot-header", "wrong directory")
	c.failRequests("/v1/snapshots/2/manifest", http.StatusServiceUnavailable)
	p.waitUntil(`performance.getEntriesByType("resource").filter((r) => r.name.endsWith("/manifest") && r.responseStatus === 503).length > 1`)
	p.waitForText("snapshot-header", "wrong directory")
}

func TestOtherSnapshotWithSameNumberReplacesGraph(t *testing.T) {
	t.Parallel()
	c, reset := startCoordinator(t, newSnapshot(1, "a b", "a-b")), startCoordinator(t, newSnapshot(1, "x y zeta", "x-y y-zeta"))
	p := openPage(t, c.URL+"/#map?snapshot=1")
	p.waitForText("map-summary", "Proved links 1")
	for _, path := range []string{"/1/graph", "/1/undecided", ""} {
		c.overrides.Store("/v1/snapshots"+path, http.HandlerFunc(reset.serveAPI))
	}
	p.waitForText("map-summary", "Proved links 2")
	p.waitForText("inspector", "zeta")
}

func TestPageAcceptsReferencesOfCommands(t *testing.T) {
	p := openPage(t, startCoordinator(t, newSeries()...).URL+"/#trends?snapshot=latest&from=3")
	p.waitForText("trend", "Snapshots 3 to 4")
	p.runScript(`Object.assign(document.getElementById("trend-date"), {value: "2020-01-01"}).form.requestSubmit()`)
	p.waitForText("trend", "Snapshots 1 to 4")
}
