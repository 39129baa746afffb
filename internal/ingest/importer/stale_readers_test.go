package importer_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

// Text goes from the intranet to legal, and the intranet's old file comes back. That import is cut off at each write in turn.
func TestAStaleFileGivesTheTextThatItTakesBackNoMoreReaders(t *testing.T) {
	const handbook, advice = "intranet/handbook.md", "legal/advice.md"
	open, own, secret := paragraphs("o", 4), paragraphs("l", 4), []string{"secret"}
	old := slices.Concat(open, secret)
	moveClause := func(s *site) { s.write(handbook, open...); s.write(advice, slices.Concat(own, secret)...) }
	for name, way := range map[string]struct{ leave, restore func(*site) }{
		"a clause":             {moveClause, func(*site) {}},
		"the giver is renamed": {moveClause, func(s *site) { s.move(advice, "legal/opinion.md") }},
		"deleted since":        {func(s *site) { moveClause(s); s.load("intranet", "legal"); s.remove(handbook) }, func(*site) {}},
		"over two nights":      {func(s *site) { s.write(handbook, open...); s.load("intranet", "legal"); moveClause(s) }, func(*site) {}},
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

// Nothing was cut out of the handbook, so its folder's readers read it, however old its date.
func TestAFileThatIsMovedOrComesBackKeepsItsFoldersReaders(t *testing.T) {
	const handbook, other = "intranet/staff/handbook.md", "legal/staff/handbook.md"
	for _, length := range []int{6, 200} {
		text := paragraphs("o", length)
		edited := slices.Concat(text[1:], []string{"new"})
		write := func(name string, text []string) func(*site) { return func(s *site) { s.write(name, text...) } }
		move := func(from, to string) func(*site) { return func(s *site) { s.move(from, to) } }
		remove := func(s *site) { s.remove(handbook) }
		for name, nights := range map[string][]func(*site){
			"a draft is moved":             {write(other, edited), move(other, handbook)},
			"undeleted beside a draft":     {write(other, edited), remove, write(handbook, text)},
			"another edition is undeleted": {write(other, text), remove, write(handbook, edited)},
			"moved back":                   {move(handbook, other), move(other, handbook)},
			"edited and moved back":        {move(handbook, other), write(other, edited), move(other, handbook)},
			"its folder is renamed back":   {move("intranet/staff", "intranet/people"), move("intranet/people", "intranet/staff")},
			"its folder is moved back":     {move("intranet/staff", "legal/staff"), move("legal/staff", "intranet/staff")},
		} {
			t.Run(fmt.Sprint(name, length), func(t *testing.T) {
				t.Parallel()
				s := newSite(t)
				s.write(handbook, text...)
				s.write("intranet/stays.md", "stays")
				s.write("legal/stays.md", "remains")
				s.load("intranet", "legal")
				s.relate("folder:intranet/staff", "viewer", "user:ana")
				s.relate("folder:intranet", "viewer", "user:lee")
				s.relate("folder:legal", "viewer", "user:lee")
				for i, night := range nights {
					if night(s); i == len(nights)-1 {
						require.NoError(t, os.Chtimes(s.path(handbook), time.Time{}, time.Unix(1_700_000_000, 0)))
					}
					s.load("intranet", "legal")
				}
				if strings.Contains(name, "undeleted") { // nothing tells it from a move to legal in two steps
					require.Empty(t, s.readersOf(handbook))
					s.release("doc:" + handbook)
					s.load("intranet", "legal")
				}
				require.Equal(t, []string{"ana"}, s.readersOf(handbook))
			})
		}
	}
}

func TestLiftingAStaleFilePutsItInItsOwnFolder(t *testing.T) {
	const notes, advice = "personnel/notes.md", "legal/advice.md"
	s, text, own := newSite(t), paragraphs("p", 5), paragraphs("l", 4)
	s.relate("folder:personnel", "viewer", "user:ana")
	s.relate("folder:legal", "viewer", "user:lee")
	for moved := range 2 {
		s.write(notes, text[moved:]...)
		s.write(advice, slices.Concat(own, text[:moved])...)
		s.load("personnel", "legal")
	}
	s.write(notes, text...)
	s.load("personnel", "legal")
	require.Empty(t, s.readersOf(notes))
	held, err := importer.ListHeld(t.Context(), s, importer.HeldFilter{Words: []string{"doc:" + notes}})
	require.NoError(t, err)
	require.NoError(t, held.CheckOneFolder())
	_, err = importer.Lift(t.Context(), s, held)
	require.NoError(t, err)
	s.load("personnel", "legal")
	require.Equal(t, []string{"ana"}, s.readersOf(notes))
}

func TestALiftByNameChoosesNoFolderForAMergedDocument(t *testing.T) {
	s := newSite(t)
	s.syncRows("folder:personnel,viewer,user:ana\ndoc:advice,parent,folder:legal\ndoc:notes,parent,folder:personnel\n")
	s.loadLines(feedLine("advice", "Settle."), feedLine("notes", "Dismiss."))
	s.loadLines(feedLine("notes", "Dismiss. Settle.", "advice"))
	held, err := importer.ListHeld(t.Context(), s, importer.HeldFilter{Words: []string{"doc:notes"}})
	require.NoError(t, err)
	require.ErrorContains(t, held.CheckOneFolder(), "folder:personnel")
	held, err = importer.ListHeld(t.Context(), s, importer.HeldFilter{Words: []string{"doc:notes", "parent", "folder:personnel"}})
	require.NoError(t, err)
	require.NoError(t, held.CheckOneFolder())
	_, err = importer.Lift(t.Context(), s, held)
	require.NoError(t, err)
	require.Equal(t, []string{"ana"}, s.readersOf("notes"))
}
