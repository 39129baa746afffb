package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

// findBrowser skips the test if there is none.
func findBrowser(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if found, err := exec.LookPath(name); err == nil {
			return found
		}
	}
	t.Skip("the console's tests need chromium on the PATH")
	return ""
}

// A tab is one page of a headless browser.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T, browser string) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser), chromedp.DisableGPU, chromedp.WindowSize(1300, 900),
		chromedp.StartTimeout(rig.Patience), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(ctx))
	return tab{t, ctx}
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, rig.Patience)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, steps...))
}

// visit loads the page anew, even if only the fragment differs. The page must have no navigation of its own under
// way, since one would abort the other: after a step that reloads, wait for what the new page shows.
func (b tab) visit(url string) {
	b.t.Helper()
	b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
}

// click leaves it to the page to find the element, since the console replaces them as answers arrive.
func (b tab) click(selector string) {
	b.t.Helper()
	rig.Eventually(b.t, selector+" is there to click", func() bool {
		clicked, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](visible(selector)+`.slice(0, 1).map(e => e.click()).length > 0`))
		return clicked
	})
}

// doubleClick presses the mouse twice at one point, whatever comes to be there.
func (b tab) doubleClick(selector string) {
	b.t.Helper()
	at, err := chromedp.Run(b.ctx, chromedp.Evaluate[struct{ X, Y float64 }](visible(selector)+`[0].getBoundingClientRect().toJSON()`))
	require.NoError(b.t, err)
	b.do(chromedp.MouseClickXY(at.X+8, at.Y+8), chromedp.MouseClickXY(at.X+8, at.Y+8, chromedp.ClickCount(2)))
}

// screenshot saves a picture, named for the test, in the folder that PICKET_SCREENSHOTS names, if any.
func (b tab) screenshot() {
	folder := os.Getenv("PICKET_SCREENSHOTS")
	if folder == "" {
		return
	}
	picture, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(folder, path.Base(b.t.Name())+".png"), picture, 0o600))
}

func (b tab) enter(selector, text string) {
	b.t.Helper()
	b.do(chromedp.WaitVisible(chromedp.CSS(selector)))
	b.eval(fmt.Sprintf(`%s[0].value = %s`, visible(selector), quoted(text)))
}

// eval returns an expression's value as a string.
func (b tab) eval(expression string) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("(async () => String("+expression+"))()", chromedp.EvalAwaitPromise))
	require.NoError(b.t, err, expression)
	return value
}

func quoted(text string) string {
	encoded, _ := json.Marshal(text)
	return string(encoded)
}

func visible(selector string) string {
	return `[...document.querySelectorAll(` + quoted(selector) + `)].filter(e => e.checkVisibility())`
}

// await waits until the texts of the visible elements that match are as wanted.
func (b tab) await(selector string, want []string, done func(texts []string) bool) {
	b.t.Helper()
	var last []string
	rig.Eventually(b.t, fmt.Sprintf("%s shows %q", selector, want), func() bool {
		texts, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](visible(selector)+`.map(e => e.textContent)`))
		if !slices.Equal(texts, last) {
			last = texts
			b.t.Logf("%s: %q", selector, texts)
		}
		return err == nil && done(texts) // it fails while a page loads
	})
}

func (b tab) shows(selector string, want ...string) {
	b.t.Helper()
	b.await(selector, want, func(texts []string) bool { return slices.Equal(texts, want) })
}

func (b tab) mentions(selector, want string) {
	b.t.Helper()
	b.await(selector, []string{want}, func(texts []string) bool { return strings.Contains(strings.Join(texts, "\n"), want) })
}
