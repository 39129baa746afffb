package importer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/admin/importer"
)

// Text goes from the intranet to legal, and the intranet's old file comes back. That import is cut off at each write in turn.
func TestAStaleFileGivesTheTextThatItTakesBackNoMoreReaders(t *testing.T) {
	const handbook, advice = "intranet/handbook.md", "legal/advice.md"
	open, own, secret := paragraphs("o", 4), paragraphs("l", 4), []string{"secret"}
	old := slices.Concat(open, secret)
	moveClause := func(s *site) { s.write(handbook, open...); s.write(advice, slices.Concat(own, secret)...) }
	moveFile := func(s *site) { s.move(handbook, "legal/handbook.md") }
	for name, way := range map[string]struct{ leave, restore func(*site) }{
		"a clause":               {moveClause, func(*site) {}},
		"a clause, in both":      {moveClause, func(s *site) { s.write(advice, own...) }},
		"a merge":                {func(s *site) { s.remove(handbook); s.write(advice, slices.Concat(own, old)...) }, func(*site) {}},
		"the file":               {moveFile, func(*site) {}},
		"the file, leaving none": {moveFile, func(s *site) { s.remove("legal/handbook.md") }},
	} {
		for _, ana := range []string{"folder", "document", "both folders", "as of now"} {
			t.Run(name+": "+ana, func(t *testing.T) {
				t.Parallel()
				for cut, isDone := 0, false; !isDone; cut++ {
					s, options, want := newSite(t), importer.Options{}, []string{"ana", "lee"}
					s.write(handbook, old...)
					s.write("intranet/stays.md", "stays")
					s.write(advice, own...)
					s.load("intranet", "legal")
					way.leave(s)
					s.load("intranet", "legal")
					s.relate("folder:legal", "viewer", "user:lee")
					s.relate("folder:intranet", "viewer", "user:lee")
					s.relate(map[bool]string{true: "doc:" + handbook, false: "folder:intranet"}[ana == "document"], "viewer", "user:ana")
					s.write(handbook, old...)
					way.restore(s)
					switch ana {
					case "both folders":
						s.relate("folder:legal", "viewer", "user:ana")
					case "as of now":
						options.AsOf = time.Now()
					case "document":
						want = []string{"lee"}
					default:
						want = nil
					}
					writes := 0
					s.around = func(write func() error) error {
						if writes++; writes > cut {
							return errors.New("cut off")
						}
						return write()
					}
					report, err := s.try(options, "intranet", "legal")
					if isDone = err == nil; !slices.Contains(want, "ana") && slices.Contains(s.paragraphs(), handbook+" secret") {
						require.NotContains(t, s.readersOf(handbook), "ana", cut)
					}
					if isDone && !slices.Contains(want, "ana") {
						require.Contains(t, fmt.Sprint(report.Warnings), "stale files")
					}
					s.around = nil
					for range 2 {
						_, err = s.try(options, "intranet", "legal")
						require.NoError(t, err)
						require.Contains(t, s.paragraphs(), handbook+" secret")
						require.Equal(t, want, s.readersOf(handbook), cut)
					}
				}
			})
		}
	}
}
