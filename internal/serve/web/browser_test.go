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
	t                 *testing.T
	ctx               context.Context
	downloadDirectory string
}

// startBrowser skips the test if no Chromium is on PATH.
func startBrowser(t *testing.T, extraOptions []chromedp.ExecAllocatorOption) context.Context {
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
		chromedp.Flag("enable-unsafe-swiftshader", true), // WebGL without a GPU
	)
	ctx, cancelTimeout := context.WithTimeout(context.WithoutCancel(t.Context()), 3*conditionTimeout)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, append(options, extraOptions...)...)
	t.Cleanup(cancelAllocator)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)
	return ctx
}

// openPage opens baseURL. The test fails if the page throws an exception, violates
// its content security policy or sends a request to another origin.
func openPage(t *testing.T, baseURL string, options ...chromedp.ExecAllocatorOption) *page {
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
	p.runActions(chromedp.EmulateViewport(1440, 1190), chromedp.Navigate(baseURL))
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
		if !strings.HasPrefix(event.Request.URL, baseURL+"/") {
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

// waitForText waits until the element with the given ID is visible and contains expected.
func (p *page) waitForText(id, expected string) {
	p.t.Helper()
	script := fmt.Sprintf(`(element => element.checkVisibility() ? element.innerText : "")(document.getElementById(%q))`, id)
	require.EventuallyWithT(p.t, func(collect *assert.CollectT) {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](script))
		require.NoError(collect, err)
		require.Contains(collect, text, expected)
	}, conditionTimeout, pollInterval)
}

// clickButton clicks the first button with the given label inside the element with the given ID.
func (p *page) clickButton(id, label string) {
	p.t.Helper()
	p.runActions(chromedp.Click(chromedp.JSPath(fmt.Sprintf(
		`[...document.querySelectorAll("#%s button")].find(button => button.textContent === %q)`, id, label))))
}

func (p *page) typeText(id, text string) {
	p.t.Helper()
	evaluateScript[chromedp.Void](p, fmt.Sprintf(`document.getElementById(%q).select()`, id))
	p.runActions(chromedp.SendKeys(chromedp.CSS("#"+id), text))
}

func (p *page) selectOption(id, value string) {
	p.t.Helper()
	evaluateScript[chromedp.Void](p, fmt.Sprintf(
		`Object.assign(document.getElementById(%q), {value: %q}).dispatchEvent(new Event("change"))`, id, value))
}

func (p *page) waitForFrame() {
	p.t.Helper()
	evaluateScript[chromedp.Void](p, `new Promise(resolve => requestAnimationFrame(() => requestAnimationFrame(resolve)))`)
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
	evaluateScript[chromedp.Void](p, `scrollTo(0, 0)`)
	p.waitForFrame()
	image, err := chromedp.Run(p.ctx, capture)
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600))
}
