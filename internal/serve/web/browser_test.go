package web_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	conditionTimeout = 90 * time.Second
	pollInterval     = 50 * time.Millisecond
)

var screenshotDirectory = flag.String("screenshot-directory", "", "directory in which the browser tests save screenshots")

// page is a tab of a headless Chromium.
type page struct {
	t                 testing.TB
	ctx               context.Context
	downloadDirectory string
}

// startBrowser skips the test if no Chromium is on PATH.
func startBrowser(t testing.TB, extraOptions []chromedp.ExecAllocatorOption) context.Context {
	var executable string
	for _, name := range []string{"google-chrome", "chromium-browser", "chromium"} {
		if path, err := exec.LookPath(name); err == nil {
			executable = path
		}
	}
	if executable == "" {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(executable),
		chromedp.WSURLReadTimeout(conditionTimeout), // the first start is slow on a loaded machine
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("disable-gpu", true),
	)
	ctx, cancelTimeout := context.WithTimeout(context.WithoutCancel(t.Context()), 3*conditionTimeout)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, append(options, extraOptions...)...)
	t.Cleanup(cancelAllocator)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)
	return ctx
}

// openPage opens address. The test fails if the page throws an exception, violates
// its content security policy or sends a request to another origin.
func openPage(t testing.TB, address string, options ...chromedp.ExecAllocatorOption) *page {
	baseURL, _, _ := strings.Cut(address, "/#")
	p := &page{t: t, downloadDirectory: t.TempDir(), ctx: startBrowser(t, options)}
	var mutex sync.Mutex
	var violations []string
	require.NoError(t, chromedp.Listen(p.ctx, func(event any) {
		if violation := describeViolation(event, baseURL); violation != "" {
			mutex.Lock()
			defer mutex.Unlock()
			violations = append(violations, violation)
		}
	}))
	t.Cleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		assert.Empty(t, violations)
	})
	_, err := chromedp.CallBrowser(p.ctx, browser.SetDownloadBehavior,
		browser.SetDownloadBehaviorParams{Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: p.downloadDirectory})
	require.NoError(t, err)
	p.runActions(chromedp.EmulateViewport(1440, 960), chromedp.Navigate(address))
	return p
}

func describeViolation(event any, baseURL string) string {
	switch event := event.(type) {
	case *runtime.EventExceptionThrown:
		return fmt.Sprintf("exception: %+v", event.ExceptionDetails.Exception)
	case *log.EventEntryAdded:
		if event.Entry.Source == "security" && event.Entry.Level == "error" {
			return event.Entry.Text
		}
	case *network.EventRequestWillBeSent:
		// Chromium reports the icon of its date picker as a request for a data URL.
		if !strings.HasPrefix(event.Request.URL, baseURL+"/") && !strings.HasPrefix(event.Request.URL, "data:") {
			return "request to " + event.Request.URL
		}
	}
	return ""
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

func evaluateScript[T any](p *page, script string) T {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise))
	require.NoError(p.t, err)
	return value
}

func (p *page) runScript(format string, arguments ...any) {
	p.t.Helper()
	evaluateScript[chromedp.Void](p, fmt.Sprintf(format, arguments...))
}

// waitForValue waits until check accepts the value of script.
func waitForValue[T any](p *page, script string, check func(*assert.CollectT, T)) {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(collect *assert.CollectT) {
		value, err := chromedp.Run(p.ctx, chromedp.Evaluate[T](script))
		require.NoError(collect, err)
		check(collect, value)
	}, conditionTimeout, pollInterval, script)
}

func (p *page) waitUntil(condition string) {
	p.t.Helper()
	waitForValue(p, condition, func(collect *assert.CollectT, isMet bool) { assert.True(collect, isMet) })
}

// buildTextScript returns a script for the visible text of an element, with each run of white space as one space.
func buildTextScript(id string) string {
	return fmt.Sprintf(`(element => element.checkVisibility() ? element.innerText.replace(/\s+/g, " ") : "")(document.getElementById(%q))`, id)
}

func (p *page) getText(id string) string {
	p.t.Helper()
	return evaluateScript[string](p, buildTextScript(id))
}

// waitForText waits until the element with the given ID is visible and contains every expected text.
func (p *page) waitForText(id string, expected ...string) {
	p.t.Helper()
	waitForValue(p, buildTextScript(id), func(collect *assert.CollectT, text string) {
		for _, part := range expected {
			assert.Contains(collect, text, part)
		}
	})
}

// clickControl clicks the first button, link or summary inside the element with the given ID whose text starts with label.
// One script finds and clicks it, so a concurrent rendering cannot detach it in between.
func (p *page) clickControl(id, label string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf(`[...document.getElementById(%q).querySelectorAll("button, a, summary")]
		.some(control => control.checkVisibility() && !control.disabled && control.textContent.startsWith(%q) && !control.click())`, id, label))
}

func (p *page) setFragment(fragment string) {
	p.t.Helper()
	p.runScript(`location.assign(%q)`, fragment)
}

func (p *page) getFragment() string {
	p.t.Helper()
	return evaluateScript[string](p, `location.hash`)
}

func (p *page) typeText(id, text string) {
	p.t.Helper()
	p.runScript(`document.getElementById(%q).select()`, id)
	p.runActions(chromedp.SendKeys(chromedp.CSS("#"+id), text))
}

func (p *page) selectOption(id, value string) {
	p.t.Helper()
	p.runScript(`Object.assign(document.getElementById(%q), {value: %q}).dispatchEvent(new Event("change"))`, id, value)
}

// waitForDrawing waits until pending events are handled and the graph is completely drawn.
func (p *page) waitForDrawing() {
	p.t.Helper()
	p.runScript(`new Promise(resolve => requestAnimationFrame(() => requestAnimationFrame(resolve)))`)
	p.waitUntil(`document.getElementById("graph").ariaBusy !== "true"`)
}

func (p *page) readDownload(fileName string) string {
	p.t.Helper()
	var content []byte
	require.Eventually(p.t, func() bool {
		content, _ = os.ReadFile(filepath.Join(p.downloadDirectory, fileName))
		return len(content) > 0
	}, conditionTimeout, pollInterval, "download of %s", fileName)
	return string(content)
}

func (p *page) saveScreenshot(name string, capture chromedp.Action[[]byte]) {
	p.t.Helper()
	if *screenshotDirectory == "" {
		return
	}
	p.runScript(`scrollTo(0, 0)`)
	p.waitForDrawing()
	image, err := chromedp.Run(p.ctx, capture)
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600))
}
