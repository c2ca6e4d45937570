package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
)

// clippedElementsScript lists the tables and cards that extend past their parent or the window.
const clippedElementsScript = `[...document.querySelectorAll("table, .card, header")]
	.filter(element => element.checkVisibility() && element.getBoundingClientRect().left + element.scrollWidth >
		1 + Math.min(document.documentElement.clientWidth, element.parentElement.getBoundingClientRect().right))
	.map(element => element.textContent.slice(0, 60))`

func TestNoViewIsClipped(t *testing.T) {
	longID := strings.Repeat("0123456789abcdef", 4)
	last := newSnapshot(5, "hub left right "+longID, "hub-left right-"+longID+" hub-"+longID)
	last.Quality, last.Provenance = newAnnotatedSnapshot().Quality, newAnnotatedSnapshot().Provenance
	last.Coverage = newAnnotatedSnapshot().Coverage
	c := startCoordinator(t, append(newSeries(), last)...)
	c.cluster.Withdraw(2, "the directory listed the peers of another network, "+longID)
	cluster := newHealthyCluster()
	cluster.DialErrors = map[string]int{longID: 1}
	c.setResponse("/v1/cluster", http.StatusOK, cluster)
	p := openPage(t, c.URL)
	views := []struct{ name, query, expected string }{
		{"map", "?peer=hub", "Neighbor"},
		{"robustness", "", "Most central peers"},
		{"what-if", "?peers=hub", "Disconnected among measured peers"},
		{"compare", "", "in both snapshots"},
		{"trends", "", "Changes of links"},
		{"cluster", "", "Probers"},
		{"history", "", "GraphML"},
		{"terms", "", "rechecked-star"},
	}
	for _, view := range views {
		p.setFragment("#" + view.name + view.query)
		p.waitForText(view.name+"-view", view.expected)
		p.waitUntil(`!document.body.innerText.includes("Loading")`)
		p.runScript(`document.querySelectorAll("details:has(table)").forEach(list => list.open = true)`)
		for _, width := range []int64{390, 768, 1280} {
			name := fmt.Sprintf("%s-%d", view.name, width)
			p.runActions(chromedp.EmulateViewport(width, 800))
			p.waitForDrawing()
			assert.Empty(t, evaluateScript[[]string](p, clippedElementsScript), name)
			assert.LessOrEqual(t, evaluateScript[int64](p, `document.documentElement.scrollWidth`), width, name)
			p.saveScreenshot(name, chromedp.FullScreenshot(100))
		}
	}
}
