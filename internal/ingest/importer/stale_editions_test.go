package importer_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

const (
	editionGiver, editionHolder = "intranet/handbook.md", "legal/advice.md"
	oldEdition                  = "intranet/restored/manual.md"
)

// siteWithMovedSecret has seen a paragraph go from the handbook, whose others it returns, to legal's file.
func siteWithMovedSecret(t *testing.T, length int) (s *site, open []string) {
	s, open = newSite(t), paragraphs("o", length)
	s.write("intranet/stays.md", "stays")
	s.write(editionGiver, append([]string{"secret"}, open...)...)
	s.write(editionHolder, paragraphs("l", length)...)
	s.load("intranet", "legal")
	s.write(editionGiver, open...)
	s.write(editionHolder, append([]string{"secret"}, paragraphs("l", length)...)...)
	s.load("intranet", "legal")
	s.relate("folder:legal", "viewer", "user:lee")
	s.relate("folder:intranet/restored", "viewer", "user:ana")
	return s, open
}

func TestAnOldEditionUnderANewNameGivesMovedTextNoMoreReaders(t *testing.T) {
	for name, since := range map[string]func(s *site, old []string){
		"nothing":            func(*site, []string) {},
		"giver is renamed":   func(s *site, _ []string) { s.move(editionGiver, "intranet/guide.md") },
		"giver is deleted":   func(s *site, _ []string) { s.remove(editionGiver) },
		"giver is rewritten": func(s *site, _ []string) { s.write(editionGiver, paragraphs("n", 5)...) },
		"giver is stale":     func(s *site, old []string) { s.write(editionGiver, old...) },
		"holder is renamed":  func(s *site, _ []string) { s.move(editionHolder, "legal/opinion.md") },
		"the shard is down":  func(s *site, _ []string) { s.IndexDown = true },
	} {
		for _, length := range []int{4, 150} {
			t.Run(fmt.Sprint(name, length), func(t *testing.T) {
				t.Parallel()
				s, open := siteWithMovedSecret(t, length)
				old := append([]string{"secret"}, open...)
				since(s, old)
				s.load("intranet", "legal")
				s.write(oldEdition, old...)
				s.backdate(oldEdition)
				for cut, done := 0, 0; done < 2; cut++ { // each run gets one write further
					require.Less(t, cut, 30)
					writes := 0
					s.around = func(write func() error) error {
						if writes++; writes > cut {
							return errors.New("cut off")
						}
						return write()
					}
					if _, err := s.try(importer.Options{}, "intranet"); err == nil {
						done++
					}
					if s.live()[oldEdition] != nil || done > 0 {
						require.Empty(t, s.readersOf(oldEdition), cut)
					}
				}
				s.around = nil
				s.release("doc:" + oldEdition)
				s.load("intranet", "legal")
				require.Equal(t, []string{"ana"}, s.readersOf(oldEdition))
			})
		}
	}
}

func TestAnOldEditionUnderANewNameTakesTheRestrictionsOfMovedText(t *testing.T) {
	for _, isEditedOut := range []bool{false, true} {
		for _, isMeant := range []bool{false, true} {
			t.Run(fmt.Sprint(isEditedOut, isMeant), func(t *testing.T) {
				t.Parallel()
				s, open := siteWithMovedSecret(t, 4)
				s.relate("doc:"+editionGiver, "blocked", "user:eve")
				s.relate("doc:"+editionHolder, "blocked", "user:ben")
				require.NoError(t, s.Retract(editionHolder, 0))
				if isEditedOut {
					s.write(editionHolder, paragraphs("l", 4)...)
					s.load("legal")
				}
				s.write(oldEdition, append([]string{"secret"}, open...)...)
				s.backdate(oldEdition)
				_, err := s.try(importer.Options{AsOf: map[bool]time.Time{true: time.Now()}[isMeant]}, "intranet", "legal")
				require.NoError(t, err)
				require.NotContains(t, s.paragraphs(), oldEdition+" secret")
				require.Contains(t, s.paragraphs(), oldEdition+" "+open[0])
				require.Contains(t, s.rows(), "doc:"+oldEdition+",blocked,user:ben")
				s.requireListed(s.restrictionsOf("doc:" + oldEdition)...)
			})
		}
	}
}

func TestANewFileThatUndoesNoMoveKeepsItsFoldersReaders(t *testing.T) {
	old, long := append(paragraphs("o", 6), "secret"), 24*time.Hour
	for name, c := range map[string]struct {
		text    []string
		age     time.Duration
		isMeant bool
		// isAsked says that it has the moved text, and is older than the move or has more of the giver.
		isAsked bool
	}{
		"a copy of the giver":     {text: old[:6], age: long},
		"a draft of the giver":    {text: append(paragraphs("o", 5), "new"), age: long},
		"a copy of the holder":    {text: slices.Concat(old[6:], paragraphs("l", 6)), age: long, isAsked: true},
		"another file that cites": {text: append(paragraphs("x", 6), "secret"), age: long, isAsked: true},
		"a draft since the move":  {text: append(slices.Clone(old), "new"), age: -time.Second, isAsked: true},
		"an edition as of now":    {text: old, age: long, isMeant: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := siteWithMovedSecret(t, 6)
			s.write(oldEdition, c.text...)
			require.NoError(t, os.Chtimes(s.path(oldEdition), time.Time{}, time.Now().Add(-c.age)))
			_, err := s.try(importer.Options{AsOf: map[bool]time.Time{true: time.Now()}[c.isMeant]}, "intranet", "legal")
			require.NoError(t, err)
			if c.isAsked {
				require.Empty(t, s.readersOf(oldEdition))
				s.release("doc:" + oldEdition)
			}
			s.load("intranet", "legal")
			require.Equal(t, []string{"ana"}, s.readersOf(oldEdition))
		})
	}
}

func TestAnOldEditionThatIsInServiceMayBeMoved(t *testing.T) {
	s, open := siteWithMovedSecret(t, 6)
	s.write("intranet/manual.md", append(open, "secret")...)
	s.backdate("intranet/manual.md")
	_, err := s.try(importer.Options{AsOf: time.Now()}, "intranet", "legal")
	require.NoError(t, err)
	s.move("intranet/manual.md", oldEdition)
	s.load("intranet", "legal")
	require.Equal(t, []string{"ana"}, s.readersOf(oldEdition))
}

func TestAnOldEditionThatIsDeletedAndUnpackedAgainIsClosedAgain(t *testing.T) {
	for _, name := range []string{oldEdition, "intranet/restored/again.md"} {
		s, open := siteWithMovedSecret(t, 6)
		for _, id := range []string{oldEdition, name} {
			s.write(id, append(open, "secret")...)
			s.backdate(id)
			s.load("intranet", "legal")
			require.Empty(t, s.readersOf(id), name)
			s.remove(id)
			s.load("intranet", "legal")
		}
	}
}

func TestAFormFromAnOlderTemplateIsAQuestion(t *testing.T) {
	open := paragraphs("o", 6)
	old := append(slices.Clone(open), "cut")
	with := func(own string) []string { return append(slices.Clone(old), own) }
	for name, c := range map[string]struct {
		holder, late []string
		isServed     bool
	}{
		"two forms":                        {with("york"), with("leeds"), true},
		"a form beside a blank":            {old, with("leeds"), true},
		"an edition with a typo":           {with("york"), append([]string{"typo"}, old[1:]...), false},
		"an edition of a file since cut":   {with("york"), old, false},
		"an edition of the closed copy":    {append(with("york"), "later"), with("york"), false},
		"an edited edition of what is cut": {append(paragraphs("l", 6), "cut"), with("leeds"), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.relate("folder:legal", "viewer", "user:lee")
			s.relate("folder:intranet/restored", "viewer", "user:ana")
			s.write(editionGiver, old...)
			s.load("intranet")
			s.write(editionHolder, c.holder...)
			s.load("intranet", "legal")
			s.write(editionGiver, append(slices.Clone(open), "reworded")...)
			s.load("intranet", "legal")
			s.write(oldEdition, c.late...)
			s.backdate(oldEdition)
			s.load("intranet", "legal")
			require.Empty(t, s.readersOf(oldEdition))
			if c.isServed {
				s.requireOnlyAsked(s.nightOf("intranet", "legal"), s.isReadBy("ana"), oldEdition)
			}
		})
	}
}

func TestAnOldEditionUnderAUsedNameIsAQuestion(t *testing.T) {
	for _, length := range []int{6, 150} {
		for _, wasServed := range []bool{false, true} {
			s, open := siteWithMovedSecret(t, length)
			old := append([]string{"secret"}, open...)
			s.write(oldEdition, map[bool][]string{false: open, true: old}[wasServed]...)
			_, err := s.try(importer.Options{AsOf: time.Now()}, "intranet", "legal")
			require.NoError(t, err)
			s.remove(oldEdition)
			s.load("intranet", "legal")
			s.write(oldEdition, old...)
			s.backdate(oldEdition)
			s.load("intranet", "legal")
			require.Empty(t, s.readersOf(oldEdition), length)
			s.requireOnlyAsked(s.nightOf("intranet", "legal"), s.isReadBy("ana"), oldEdition)
		}
	}
}
