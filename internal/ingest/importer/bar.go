package importer

import (
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// Bar draws progress if out is a terminal. Call erase before printing anything else.
func Bar(out io.Writer) (progress Progress, erase func()) {
	if file, ok := out.(*os.File); !ok || !term.IsTerminal(int(file.Fd())) {
		return nil, func() {}
	}
	// A bar that can't be drawn is no reason to stop an import, so its errors are dropped.
	var bar *progressbar.ProgressBar
	erase = func() {
		if bar != nil {
			_ = bar.Finish()
			bar = nil
		}
	}
	return func(stage string, total int) func(int) {
		erase()
		current := progressbar.NewOptions(total,
			progressbar.OptionSetWriter(out), progressbar.OptionSetDescription(stage),
			progressbar.OptionShowCount(), progressbar.OptionSetWidth(30), progressbar.OptionSetRenderBlankState(true),
			progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
		bar = current
		return func(n int) { _ = current.Add(n) }
	}, erase
}
