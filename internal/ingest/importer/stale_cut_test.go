package importer_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

func members(n int) (rows []string) {
	for i := range n {
		rows = append(rows, fmt.Sprintf("group:claims,member,user:u%04d", i))
	}
	return rows
}

func TestAReplacedFileThatIsCutShortOpensNothing(t *testing.T) {
	for _, c := range []struct{ rows, leaver, kept, bytesLost int }{
		{4, 0, 3, 0}, {4, 0, 1, 0}, {20, 14, 15, 0}, {20, 3, 19, 3}, {1000, 7, 999, 0}, {1000, 960, 961, 0}, {1000, 400, 431, 0},
	} {
		for _, command := range list("sync", "import") {
			t.Run(fmt.Sprint(command, c), func(t *testing.T) {
				w, old := newWorld(t), members(c.rows)
				w.accepts("sync", w.named("mon.csv", 2*day, old...))
				w.accepts("sync", w.named("tue.csv", day, slices.Delete(slices.Clone(old), c.leaver, c.leaver+1)...))
				cut := w.named("wed.csv", 0, old[:c.kept]...)
				info, err := os.Stat(cut)
				require.NoError(t, err)
				require.NoError(t, os.Truncate(cut, info.Size()-int64(c.bytesLost)))
				for range 2 {
					w.findsStale(command, cut)
					require.NotContains(t, w.rows(), old[c.leaver])
				}

				require.NoError(t, w.run("import", time.Now(), cut))
				require.Contains(t, w.rows(), old[c.leaver])
			})
		}
	}
}

func TestAShorterFileIsStillItsSourcesWord(t *testing.T) {
	all := members(6)
	for name, wednesday := range map[string][]string{
		"more leave at the end":             all[1:4],
		"one returns, and another leaves":   slices.Concat(all[:2], all[3:]),
		"one returns, and the last changes": append(slices.Clone(all[:4]), "group:claims,member,user:new"),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.accepts("sync", w.named("hr.csv", 2*day, all...))
			w.accepts("sync", w.named("hr.csv", day, all[1:]...))
			w.accepts("sync", w.named("hr.csv", 0, wednesday...))
			require.ElementsMatch(t, wednesday, w.rows())
		})
	}
	t.Run("the last leave night after night", func(t *testing.T) {
		w := newWorld(t)
		for n := len(all); n > 2; n-- {
			w.accepts("sync", w.named("hr.csv", time.Duration(n)*day, all[:n]...))
		}
		rehired := w.named("hr.csv", 0, append(slices.Clone(all[:3]), all[4])...)
		w.accepts("sync", rehired)
	})
	t.Run("the operator says that it is whole", func(t *testing.T) {
		w := newWorld(t)
		w.accepts("sync", w.named("hr.csv", 2*day, all...))
		w.accepts("sync", w.named("hr.csv", day, all[1:]...))
		_, err := importer.Sync(t.Context(), w, list(w.named("hr.csv", 0, all[:5]...)), importer.SyncOptions{Source: "hr", Complete: true})
		require.NoError(t, err)
		require.ElementsMatch(t, all[:5], w.rows())
	})
}
