package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"

	"gossipmap/snapshot/snapshottest"
)

// isSelectionAt reports whether the pixel offsetX to the right of the graph's center has the color of a selection.
func (p *page) isSelectionAt(offsetX int) bool {
	p.waitForDrawing()
	return evaluateScript[bool](p, fmt.Sprintf(`(canvas => canvas.getContext("2d").getImageData(canvas.width / 2 + %d, canvas.height / 2, 1, 1)
		.data.every(channel => channel === 255))(document.getElementById("peer-layer"))`, offsetX))
}

func (p *page) sumLinkOpacity() int {
	p.waitForDrawing()
	return evaluateScript[int](p, `(canvas => canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height)
		.data.reduce((sum, channel, index) => index % 4 === 3 ? sum + channel : sum, 0))(document.getElementById("link-layer"))`)
}

// toggleAllLinks returns the duration of each frame, in milliseconds, until the drawing is complete.
func (p *page) toggleAllLinks() []float64 {
	return evaluateScript[[]float64](p, `(async () => {
		const times = [performance.now()];
		document.getElementById("all-links").click();
		while (document.getElementById("graph").ariaBusy === "true") {
			await new Promise(requestAnimationFrame);
			times.push(performance.now());
		}
		return times.slice(1).map((time, index) => time - times[index]);
	})()`)
}

func openFullSizeMap(t testing.TB) *page {
	p := openPage(t, startCoordinator(t, snapshottest.NewRandom(snapshottest.FullPeerCount, snapshottest.FullLinkCount, 1)).URL)
	p.waitForText("graph-status", "3,000 of 130,000 links are drawn")
	p.waitForDrawing()
	return p
}

func TestFullSizeGraph(t *testing.T) {
	const id = "peer-00000004242"
	p := openFullSizeMap(t)
	p.saveScreenshot("full-size-sample", chromedp.CaptureScreenshot())
	sampleOpacity := p.sumLinkOpacity()
	assert.Greater(t, len(p.toggleAllLinks()), 40, "frames over which the links are drawn")
	p.waitForText("graph-status", "All 130,000 links are drawn")
	assert.Greater(t, p.sumLinkOpacity(), sampleOpacity)
	p.saveScreenshot("full-size-all-links", chromedp.CaptureScreenshot())
	p.toggleAllLinks()

	p.clickControl("inspector", "Show more (50 of 15,000")
	assert.Equal(t, 200, evaluateScript[int](p, `document.querySelectorAll("#inspector tbody tr").length`))
	assert.False(t, p.isSelectionAt(0))
	p.typeText("search", id+"\r")
	p.waitForText("zoom-level", "387%")
	assert.True(t, p.isSelectionAt(0), "the graph moves to a searched peer")
	p.saveScreenshot("full-size-search", chromedp.CaptureScreenshot())
	p.selectOption("layout-select", "distance")
	p.waitForText("zoom-level", "100%")
	assert.True(t, p.isSelectionAt(0))
	p.saveScreenshot("full-size-distance", chromedp.CaptureScreenshot())
}

func TestGraphControls(t *testing.T) {
	p := openPage(t, startCoordinator(t, newSnapshot(1, "first second", "first-second")).URL)
	p.waitForText("zoom-level", "100%")
	p.runActions(chromedp.Click(chromedp.CSS("#graph"))) // the midpoint of the only link
	p.waitForText("inspector", "first – second linked")
	p.clickControl("inspector", "second")
	p.waitForText("inspector", "second measured")
	p.runActions(chromedp.Focus(chromedp.CSS("#graph")), chromedp.KeyEvent("++-"+kb.ArrowRight))
	p.waitForText("zoom-level", "150%")
	assert.True(t, p.isSelectionAt(-60))

	p.runActions(chromedp.KeyEvent(kb.ArrowLeft))
	corner := evaluateScript[struct{ X, Y float64 }](p, `document.getElementById("graph").getBoundingClientRect().toJSON()`)
	p.runActions(chromedp.MouseClickXY(corner.X+5, corner.Y+5))
	p.waitForText("inspector", "Peer Region Proved links")
	p.runActions(chromedp.Click(chromedp.CSS("#graph"))) // a click does not move the graph
	p.waitForText("inspector", "second measured")

	for _, step := range [][2]string{{"+", "225%"}, {"Reset view", "100%"}, {"−", "67%"}} {
		p.clickControl("map-view", step[0])
		p.waitForText("zoom-level", step[1])
	}
}

func BenchmarkDrawAllLinks(b *testing.B) {
	p := openFullSizeMap(b)
	var longestFrameMs float64
	for b.Loop() {
		for _, frameMs := range p.toggleAllLinks() {
			longestFrameMs = max(longestFrameMs, frameMs)
		}
		b.StopTimer()
		p.toggleAllLinks()
		p.waitForDrawing()
		b.StartTimer()
	}
	b.ReportMetric(longestFrameMs, "ms/longest-frame")
}
