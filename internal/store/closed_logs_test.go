package store_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// writeUntil writes about 100 KB at a time, until replica 0 has so many files of a pattern.
func (g *group) writeUntil(files int, pattern string) {
	for i := 0; len(g.files(0, pattern)) < files; i++ {
		g.write(set(fmt.Sprint(i), strings.Repeat("x", 100<<10)))
	}
}

// Until the log's database is flushed, a closed write-ahead log is the only copy on that disk of its entries.
func TestAClosedLogThatIsDamagedIsMadeNeedless(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 50_000) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 1, 0)
			g.scrubPause = 10 * time.Millisecond
			g.startAll()
			at := g.write(set("a", "kept"))
			g.writeUntil(3, "replica/log/*.log")
			require.Empty(t, g.files(0, "replica/log/*.sst"))
			require.NoError(t, spoil(g.files(0, "replica/log/*.log")[0]))
			g.awaitStatus(0, func(*wire.NodeStatus) bool { return len(g.files(0, "replica/log/*.sst")) > 0 })
			require.False(t, g.status(0).Damaged)
			g.flush(0, at)
			require.Equal(t, "kept", g.read(0, at, "a"))
		})
	}
}
