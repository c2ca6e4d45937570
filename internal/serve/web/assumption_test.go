package web_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/snapshot"
)

func TestPageStatesAssumptionOfMapWithoutReusedChannels(t *testing.T) {
	const label = "assumes expiry"
	series := newSeries()
	series[0].Settings.ReusedChannels = false
	p := openPage(t, startCoordinator(t, series...).URL+"/#robustness?snapshot=1")
	p.waitForText("snapshot-notices", "Snapshot 1 assumes that "+snapshot.ExpiryAssumption)
	p.waitForBasis("analysis", label)
	p.clickControl("analysis", "SVG")
	assert.Contains(t, p.readDownload("snapshot-1-removal-at-random.svg"), label)
	p.setFragment("#compare?snapshot=2")
	p.waitForText("comparison", "Snapshot 1 assumes that")
	assert.NotContains(t, evaluateScript[string](p, `document.getElementById("snapshot-header").textContent`), "assumes")
	p.setFragment("#trends")
	p.waitForText("trend", label)
	p.clickControl("navigation", "History")
	p.waitForText("snapshots", label)
}

func TestPageStatesAssumptionOfMapWithWaivedDefense(t *testing.T) {
	series := newSeries()
	series[0].Settings = snapshot.Settings{}
	p := openPage(t, startCoordinator(t, series...).URL+"/#robustness?snapshot=1")
	p.waitForText("snapshot-notices", "Snapshot 1 assumes that no hidden peer relays")
	p.waitForBasis("analysis", "assumes no hidden relay")
	assert.NotContains(t, evaluateScript[string](p, `document.getElementById("snapshot-header").textContent`), "assumes expiry")
}
