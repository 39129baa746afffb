package connect

import (
	"fmt"
	"io"
	"sync"
	"time"

	"larkmoor.example/picket/internal/ingest/importer"
)

// Lines is progress for a log: a stage that lasts gets a line each time that the pause has passed.
func Lines(out io.Writer, pause time.Duration) importer.Progress {
	return func(stage string, total int) func(int) {
		var mu sync.Mutex
		done, last := 0, time.Now()
		return func(n int) {
			mu.Lock()
			defer mu.Unlock()
			if done += n; time.Since(last) < pause {
				return
			}
			last = time.Now()
			if total < 0 {
				fmt.Fprintf(out, "%s: %d\n", stage, done)
			} else {
				fmt.Fprintf(out, "%s: %d of %d\n", stage, done, total)
			}
		}
	}
}
