// Package browsertest drives the dashboard in headless Chromium.
//
// NEROVA_CHROMIUM names the browser if it is not on PATH. Without a browser a
// test is skipped, except in CI. NEROVA_SCREENSHOT_DIRECTORY keeps screenshots.
package browsertest

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// waitTimeout only bounds a failing test.
	waitTimeout  = time.Minute
	pollInterval = 100 * time.Millisecond
)

// Page is a browser tab. An uncaught exception or a violation of the content
// security policy fails the test.
type Page struct {
	*rod.Page
	t *testing.T
}

// OpenPage starts a browser, which ends with the test, and loads url. It accepts self-signed certificates.
func OpenPage(t *testing.T, url string) *Page {
	t.Helper()
	page := &Page{Page: startBrowser(t).MustIgnoreCertErrors(true).MustPage(), t: t}
	page.SetWidth(1440)
	page.watchErrors()
	page.MustNavigate(url)
	return page
}

func startBrowser(t *testing.T) *rod.Browser {
	t.Helper()
	if testing.Short() {
		t.Skip("starts a browser")
	}
	path, err := exec.LookPath(cmp.Or(os.Getenv("NEROVA_CHROMIUM"), "chromium"))
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("install Chromium or set NEROVA_CHROMIUM: %v", err)
	}
	require.NoError(t, err)
	process := launcher.New().Bin(path).Leakless(false).NoSandbox(os.Geteuid() == 0).
		Set("disable-gpu").Set("disable-quic").Set("disable-component-update").Set("no-proxy-server").Set("hide-scrollbars").
		Set("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	controlURL, err := process.Launch()
	require.NoError(t, err)
	t.Cleanup(func() {
		process.Kill()
		process.Cleanup()
	})
	browser := rod.New().ControlURL(controlURL).NoDefaultDevice().WithPanic(func(failure any) { t.Fatal(failure) }).MustConnect()
	// A killed browser leaves its temporary directory behind. The kill follows if this fails.
	t.Cleanup(func() { _ = browser.Timeout(waitTimeout).Close() })
	return browser
}

func (p *Page) watchErrors() {
	var mutex sync.Mutex
	var messages []string
	addMessage := func(message string) {
		mutex.Lock()
		defer mutex.Unlock()
		messages = append(messages, message)
	}
	go p.EachEvent(func(event *proto.RuntimeExceptionThrown) {
		addMessage(event.ExceptionDetails.Exception.Description)
	}, func(event *proto.LogEntryAdded) {
		// Tests make requests fail on purpose.
		if event.Entry.Level == proto.LogLogEntryLevelError && event.Entry.Source != proto.LogLogEntrySourceNetwork {
			addMessage(event.Entry.Text)
		}
	})()
	p.t.Cleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		assert.Empty(p.t, messages, "errors in the browser console")
	})
}

// SetWidth resizes the viewport.
func (p *Page) SetWidth(width int) { p.MustSetViewport(width, 800, 1, false) }

// WaitForText waits until the element at selector is visible and contains expected.
func (p *Page) WaitForText(selector, expected string) {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(collect *assert.CollectT) {
		actual, err := p.Eval(`(selector) => {
			const element = document.querySelector(selector);
			return element?.checkVisibility() ? element.innerText : "";
		}`, selector)
		require.NoError(collect, err)
		require.Contains(collect, actual.Value.Str(), expected, selector)
	}, waitTimeout, pollInterval)
}

// CountElements returns the number of elements that match selector now.
func (p *Page) CountElements(selector string) int {
	return p.MustEval(`(selector) => document.querySelectorAll(selector).length`, selector).Int()
}

// SubmitText replaces the text of the input at selector and presses Enter.
func (p *Page) SubmitText(selector, text string) {
	p.Timeout(waitTimeout).MustElement(selector).MustSelectAllText().MustInput(text).MustType(input.Enter)
}

// CheckLayout requires that the page fits the viewport's width without clipping a search result, and saves a screenshot if requested.
func (p *Page) CheckLayout(name string) {
	p.t.Helper()
	if directory := os.Getenv("NEROVA_SCREENSHOT_DIRECTORY"); directory != "" {
		p.MustScreenshotFullPage(filepath.Join(directory, name+".png"))
	}
	require.Zero(p.t, p.MustEval(`() => document.documentElement.scrollWidth - document.documentElement.clientWidth`).Int(), "horizontal overflow in %s", name)
	require.False(p.t, p.MustEval(`() => [...document.querySelectorAll("#search-result .table")].some((table) => table.scrollWidth > table.clientWidth)`).Bool(),
		"clipped search result in %s", name)
}
