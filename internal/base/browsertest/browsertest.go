// Package browsertest opens pages in a real headless Chromium, for tests.
package browsertest

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

const patience = 3 * time.Minute

// Browser is one tab. When the test ends, it fails if a page threw an exception or asked for
// anything beyond this machine.
type Browser struct {
	t        testing.TB
	ctx      context.Context
	isTablet bool

	mu       sync.Mutex
	problems []string
}

// Start starts Chromium, which must be on PATH.
func Start(t testing.TB, options ...chromedp.ExecAllocatorOption) *Browser {
	t.Helper()
	return StartFor(t, patience, options...)
}

// StartFor is Start for a test that may take as long as limit.
func StartFor(t testing.TB, limit time.Duration, options ...chromedp.ExecAllocatorOption) *Browser {
	t.Helper()
	path, err := exec.LookPath("chromium")
	require.NoError(t, err, "this test needs Chromium")
	options = slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(path), chromedp.WindowSize(1440, 900), chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
	}, options)
	ctx, stopTimer := context.WithTimeout(context.Background(), limit)
	ctx, stopChromium := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	b := &Browser{t: t, ctx: ctx}
	t.Cleanup(func() {
		closeTab()
		stopChromium()
		stopTimer()
		b.mu.Lock()
		defer b.mu.Unlock()
		require.Empty(t, b.problems)
	})
	require.NoError(t, chromedp.Listen(ctx, b.watch))
	return b
}

func (b *Browser) watch(event any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch event := event.(type) {
	case *runtime.EventExceptionThrown:
		b.problems = append(b.problems, (&chromedp.ExceptionError{ExceptionDetails: event.ExceptionDetails}).Error())
	case *network.EventRequestWillBeSent:
		to, err := url.Parse(event.Request.URL)
		if err != nil || !slices.Contains([]string{"", "localhost", "127.0.0.1", "::1"}, to.Hostname()) {
			b.problems = append(b.problems, "outside request: "+event.Request.URL)
		}
	}
}

// Do runs actions in the tab, and fails the test if one fails.
func (b *Browser) Do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

// Eval gives the value of a JavaScript expression, or of the promise that it returns.
func Eval[T any](b *Browser, expression string) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	require.NoError(b.t, err, expression)
	return value
}

// WaitFor waits until a JavaScript expression is true.
func (b *Browser) WaitFor(expression string) {
	b.t.Helper()
	for !Eval[bool](b, "Boolean("+expression+")") {
		time.Sleep(50 * time.Millisecond)
	}
}

// WaitThroughLoads is WaitFor while the tab may go to another page, which fails a script that runs just then.
func (b *Browser) WaitThroughLoads(expression string) {
	b.t.Helper()
	for {
		isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		require.NoError(b.t, b.ctx.Err(), "%s: %v", expression, err)
		if isTrue {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// AsTablet gives the tab a ten-inch touch screen.
func (b *Browser) AsTablet() {
	b.t.Helper()
	b.isTablet = true
	b.Do(chromedp.EmulateViewport(1280, 800, chromedp.EmulateMobile, chromedp.EmulateTouch))
}

// Tap touches the middle of an element, once a finger there would reach it.
func (b *Browser) Tap(selector string) {
	b.t.Helper()
	middle := fmt.Sprintf(`(() => {
		const target = document.querySelector(%q);
		if (!target) return null;
		target.scrollIntoView({block: "center"});
		const box = target.getBoundingClientRect();
		const point = {x: box.x + box.width / 2, y: box.y + box.height / 2};
		return target.contains(document.elementFromPoint(point.x, point.y)) ? point : null;
	})()`, selector)
	b.WaitFor(middle)
	point := Eval[struct{ X, Y float64 }](b, middle)
	b.Do(chromedp.TapXY(point.X, point.Y))
}

// Screenshot saves the whole page, or a tablet's screen, as NAME.png in the folder that $SCREENSHOTS names, if it is set.
func (b *Browser) Screenshot(name string) {
	b.t.Helper()
	if dir := os.Getenv("SCREENSHOTS"); dir != "" {
		capture := chromedp.FullScreenshot(100)
		if b.isTablet {
			capture = chromedp.CaptureScreenshot()
		}
		png, err := chromedp.Run(b.ctx, capture)
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(dir, name+".png"), png, 0o644))
	}
}
