package importer_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

// An editionHistory is a handbook whose secret goes to legal, and whose old editions turn up. Its twin knows nothing of
// names, dates or links: once the secret has gone, ana reads just those of the intranet's files that lack it.
type editionHistory struct {
	*site
	random *rand.Rand
	open   []string
	// hasSecret is the twin. It has the intranet's files.
	hasSecret       map[string]bool
	current, holder string
	formerNames     []string
	names           int
}

func (h *editionHistory) newName() string {
	h.names++
	return fmt.Sprintf("%s/n%d.md", []string{"intranet", "intranet/restored"}[h.random.IntN(2)], h.names)
}

func (h *editionHistory) rename(from, to string) {
	h.t.Log("mv", from, to)
	h.move(from, to)
	h.hasSecret[to] = h.hasSecret[from]
	delete(h.hasSecret, from)
}

func (h *editionHistory) renameCurrent() {
	name := h.newName()
	h.rename(h.current, name)
	h.current, h.formerNames = name, append(h.formerNames, h.current)
}

// unpack writes an old edition. Only its date tells it from a new draft.
func (h *editionHistory) unpack(name string) {
	text, kind := append([]string{"secret"}, h.open...), h.random.IntN(4)
	h.t.Log("unpack", name, kind)
	switch h.names++; kind {
	case 2:
		text[2] = fmt.Sprint("typo", h.names)
	case 3:
		text = append(text, fmt.Sprint("line", h.names))
	}
	h.write(name, text...)
	h.backdate(name)
	h.hasSecret[name] = true
}

func (h *editionHistory) night() {
	editions := slices.DeleteFunc(slices.Sorted(maps.Keys(h.hasSecret)), func(id string) bool { return !h.hasSecret[id] || id == h.current })
	switch step := h.random.IntN(9); {
	case step == 0:
		h.renameCurrent()
	case step == 1:
		name := "legal/" + path.Base(h.newName())
		h.t.Log("mv", h.holder, name)
		h.move(h.holder, name)
		h.holder = name
	case step == 2 && len(h.formerNames) > 0:
		h.unpack(h.formerNames[0])
		h.formerNames = h.formerNames[1:]
	case step == 3 && len(editions) > 0:
		h.rename(editions[0], h.current)
	case step == 4 && len(editions) > 0:
		h.rename(editions[0], h.newName())
	case step == 5 && len(editions) > 0:
		h.t.Log("rm", editions[0])
		h.remove(editions[0])
		if delete(h.hasSecret, editions[0]); h.random.IntN(2) == 0 {
			h.renameCurrent()
		}
	case step == 6:
		h.unpack(h.current)
	default:
		h.unpack(h.newName())
	}
}

func TestOldEditionsAreClosedAndNoOthers(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &editionHistory{
				site: newSite(t), random: rand.New(rand.NewPCG(seed, 0)), current: editionGiver, holder: editionHolder,
				open: paragraphs("o", []int{6, 6, 40}[seed%3]), hasSecret: map[string]bool{editionGiver: false, "intranet/stays.md": false},
			}
			h.relate("folder:legal", "viewer", "user:lee")
			h.relate("folder:intranet", "viewer", "user:ana")
			h.relate("folder:intranet/restored", "viewer", "user:ana")
			h.write("intranet/stays.md", "stays")
			h.write(h.current, append([]string{"secret"}, h.open...)...)
			h.write(h.holder, paragraphs("l", 4)...)
			h.load("intranet", "legal")
			if h.random.IntN(2) == 0 {
				h.renameCurrent()
			}
			h.load("intranet", "legal")
			h.write(h.current, h.open...)
			way := h.random.IntN(3)
			h.holder = []string{h.holder, "legal/new.md", "legal/full.md"}[way]
			t.Log("the secret goes to", h.holder)
			h.write(h.holder, append([]string{"secret"}, [][]string{paragraphs("l", 4), paragraphs("m", 4), h.open}[way]...)...)
			if way != 2 && h.random.IntN(2) == 0 {
				h.unpack(h.newName())
			}
			for range 6 {
				t.Log("import")
				h.load("intranet", "legal")
				for id, hasSecret := range h.hasSecret {
					require.Equal(t, !hasSecret, slices.Contains(h.readersOf(id), "ana"), id)
				}
				h.releaseAny(h.holder) // a withheld edition that is deleted may have been the original
				require.Equal(t, []string{"lee"}, h.readersOf(h.holder))
				h.night()
			}
		})
	}
}

// loadInSteps repeats an import, each time one write further, and calls check after each.
func (s *site) loadInSteps(check func(), names ...string) {
	for cut, err := 0, errors.New("not begun"); err != nil; cut++ {
		require.Less(s.t, cut, 30)
		writes := 0
		s.around = func(write func() error) error {
			if writes++; writes > cut {
				return errors.New("cut off")
			}
			return write()
		}
		_, err = s.try(importer.Options{}, names...)
		s.around = nil
		check()
	}
}

func TestAnOldEditionOnTheDayOfTheMoveIsNeverServed(t *testing.T) {
	for _, holder := range []string{editionHolder, "legal/new.md"} {
		for _, length := range []int{6, 60} {
			s, open := newSite(t), paragraphs("o", length)
			s.relate("folder:legal", "viewer", "user:lee")
			s.relate("folder:intranet", "viewer", "user:ana")
			s.relate("folder:intranet/restored", "viewer", "user:ana")
			s.write(editionGiver, append([]string{"secret"}, open...)...)
			s.write(editionHolder, "l")
			s.load("intranet", "legal")
			s.move(editionGiver, oldEdition)
			s.write(editionGiver, open...)
			s.write(holder, "l", "m", "secret")
			s.loadInSteps(func() {
				if s.live()[oldEdition] != nil {
					require.Empty(t, s.readersOf(oldEdition), "%s %d", holder, length)
				}
			}, "intranet", "legal")
			require.Contains(t, s.live(), oldEdition)
			require.Equal(t, []string{"lee"}, s.readersOf(holder))
		}
	}
}

func TestAMovedFileAtItsOldPlaceIsAQuestionUnlessItsReadersHaveItsText(t *testing.T) {
	const moved = "legal/handbook.md"
	for _, length := range []int{6, 60} {
		text := paragraphs("o", length)
		edited := append([]string{"new"}, text...)
		move := func(s *site) { s.move(editionGiver, moved) }
		restore := func(s *site) { s.write(editionGiver, text...) }
		edit := func(s *site) { s.write(editionGiver, edited...) }
		older := func(s *site) { edit(s); s.backdate(editionGiver) }
		archive := func(s *site) { s.write(moved, text...); s.remove(editionGiver) }
		prepare := func(s *site) { s.write("desk/new.md", edited...) }
		publish := func(s *site) { s.move("desk/new.md", editionGiver) }
		news := func(s *site) { s.write("intranet/news.md", "news") }
		draft := func(s *site) { s.write("intranet/draft.md", edited...); s.backdate("intranet/draft.md") }
		for name, c := range map[string]struct {
			nights   []func(*site)
			isServed bool
		}{
			"as it left":        {nights: []func(*site){move, restore}},
			"an older edition":  {nights: []func(*site){move, older}},
			"beside an archive": {nights: []func(*site){archive, older}},
			"prepared earlier":  {nights: []func(*site){prepare, news, archive, publish}},
			"in two steps":      {nights: []func(*site){func(s *site) { s.write(moved, text...) }, archive, restore}},
			"a known edition":   {nights: []func(*site){edit, restore, archive, older}},
			"edited on the way": {nights: []func(*site){func(s *site) { move(s); s.write(moved, edited...) }, restore}},
			"moved on":          {nights: []func(*site){move, func(s *site) { s.move(moved, "legal/b.md") }, restore}},
			"a later edition":   {nights: []func(*site){move, edit}},
			"a draft":           {[]func(*site){draft, move, func(s *site) { s.move("intranet/draft.md", editionGiver) }}, true},
			"only renamed":      {[]func(*site){func(s *site) { s.move(editionGiver, "intranet/b.md") }, restore}, true},
		} {
			t.Run(fmt.Sprint(name, length), func(t *testing.T) {
				t.Parallel()
				s := newSite(t)
				s.relate("folder:legal", "viewer", "user:lee")
				s.relate("folder:intranet", "viewer", "user:ana")
				s.write("intranet/stays.md", "stays")
				s.write("legal/stays.md", "remains")
				for _, night := range append([]func(*site){restore}, c.nights...) {
					night(s)
					s.load("intranet", "legal")
				}
				require.Equal(t, c.isServed, slices.Contains(s.readersOf(editionGiver), "ana"))
				s.requireOnlyAsked(s.nightOf("intranet", "legal"), s.isReadBy("ana"), editionGiver)
			})
		}
	}
}

func TestHonestNightsWithOldTextCloseNothing(t *testing.T) {
	const archived, copied, private = "intranet/2025.md", "team/handbook.md", "legal/copy.md"
	for _, length := range []int{6, 60} {
		both := paragraphs("o", length)
		with := func(names ...string) []string { return slices.Concat(both, names) }
		type files map[string][]string // nil removes one
		// These are old editions as far as anyone can tell.
		isAsked := map[string]bool{"a draft is saved as part is published": true, "a successor is copied": true, "a successor grows": true}
		for name, nights := range map[string][]files{
			"last year's is archived and copied": {{archived: with("old"), editionGiver: with("new")}, {copied: with("old")}},
			"it is archived twice":               {{archived: with("old"), private: with("old"), editionGiver: with("new")}},
			"a quoted report is rotated":         {{editionHolder: {"l", "m", "old"}}, {archived: with("old"), editionGiver: with("new")}},
			"an earlier draft is published": {
				{"intranet/draft.md": with("old", "mine")},
				{private: with("old"), editionGiver: with("new")},
				{"intranet/draft.md": nil, editionGiver: with("old", "mine")},
			},
			"forms come as their template changes": {
				{private: with("old", "york"), copied: with("old", "leeds"), editionGiver: with("new")},
				{"team/b.md": with("old", "hull"), "team/blank.md": with("old")},
			},
			"a twin that kept the text is copied": {
				{archived: with("old")}, {editionGiver: both, editionHolder: {"l", "m", "old"}}, {"intranet/hull.md": with("old")},
			},
			"a draft is saved as part is published": {{archived: with("old"), editionGiver: both, editionHolder: {"l", "m", "old"}}},
			"a mirror follows a move":               {{copied: with("old")}, {editionGiver: both, editionHolder: {"l", "m", "old"}}, {copied: both}},
			"a move is undone and copied": {
				{editionGiver: both, editionHolder: {"l", "m", "old"}},
				{editionGiver: with("old"), editionHolder: {"l", "m"}},
				{copied: with("old")},
			},
			"the holder is copied":   {{editionGiver: both, editionHolder: {"l", "m", "old"}}, {copied: {"l", "m", "old"}}},
			"a moved file is copied": {{editionGiver: nil, private: with("old")}, {copied: with("old")}},
			"moved back and copied":  {{editionGiver: nil, private: with("old")}, {editionGiver: with("old"), private: nil}, {copied: with("old")}},
			"a successor is copied":  {{editionGiver: nil, private: with("old")}, {editionGiver: with("new")}, {copied: with("new")}},
			"a successor grows":      {{editionGiver: nil, private: with("old")}, {editionGiver: with("old", "new")}, {copied: with("old", "new")}},
			"the redacted is copied": {{editionGiver: both, private: with("old")}, {copied: both}},
		} {
			t.Run(fmt.Sprint(name, length), func(t *testing.T) {
				t.Parallel()
				s, roots := newSite(t), []string{"intranet", "legal", "team"}
				for _, root := range roots {
					s.relate("folder:"+root, "viewer", "user:"+root)
					s.write(root+"/"+root+".md", root)
				}
				for _, night := range append([]files{{editionGiver: with("old"), editionHolder: {"l", "m"}}}, nights...) {
					for id, text := range night {
						if s.remove(id); text != nil {
							s.write(id, text...)
						}
					}
					s.load(roots...)
					if isAsked[name] {
						s.releaseAny(slices.Collect(maps.Keys(night))...)
					}
					for id := range s.live() {
						require.Equal(t, []string{path.Dir(id)}, s.readersOf(id), id)
					}
				}
			})
		}
	}
}

func TestAnOldEditionWithATypoIsNoForm(t *testing.T) {
	for _, word := range []string{"vistor", "visiter", "visitro", "vissitor", "Hollis"} {
		s := newSite(t)
		s.relate("folder:legal", "viewer", "user:lee")
		s.relate("folder:intranet/restored", "viewer", "user:ana")
		text := prose("a") + "\n\n" + prose("b") + "\n\nThe badge for visitor is kept at the front desk.\n\n"
		s.writeText(editionGiver, text+prose("cut"))
		s.load("intranet")
		s.writeText("desk/late.md", strings.Replace(text, "visitor", word, 1)+prose("cut"))
		require.NoError(t, os.Chtimes(s.path("desk/late.md"), time.Time{}, time.Now().Truncate(time.Second)))
		s.writeText(editionHolder, text+prose("cut")+"\n\n"+prose("york"))
		s.load("intranet", "legal")
		s.writeText(editionGiver, text+prose("reworded"))
		s.load("intranet", "legal")
		s.move("desk/late.md", oldEdition)
		s.load("intranet", "legal")
		require.Empty(t, s.readersOf(oldEdition), word)
		s.requireOnlyAsked(s.nightOf("intranet", "legal"), s.isReadBy("ana"), oldEdition)
	}
}

// siteWithHandbook has loaded a handbook that ana reads.
func siteWithHandbook(t *testing.T, text []string) *site {
	s := newSite(t)
	s.relate("folder:legal", "viewer", "user:lee")
	s.relate("folder:intranet", "viewer", "user:ana")
	s.relate("folder:intranet/restored", "viewer", "user:ana")
	s.write("intranet/stays.md", "stays")
	s.write("legal/stays.md", "remains")
	s.write(editionGiver, text...)
	s.load("intranet", "legal")
	return s
}

func TestAnOldEditionBesideAnAnnotatedFullCopyIsNoForm(t *testing.T) {
	old := append(paragraphs("o", 6), "secret")
	for _, redacted := range [][]string{old[:6], append([]string{"redacted"}, old[:6]...)} {
		for _, kept := range [][]string{old, old[1:]} {
			s := siteWithHandbook(t, old)
			s.write(editionGiver, redacted...)
			s.write(editionHolder, append([]string{"notice"}, old...)...)
			s.load("intranet", "legal")
			s.write(oldEdition, append([]string{"unseen"}, kept...)...)
			s.backdate(oldEdition)
			s.load("intranet", "legal")
			require.Empty(t, s.readersOf(oldEdition))
			require.Equal(t, []string{"ana"}, s.readersOf(editionGiver))
		}
	}
}

func TestABackupOfAMovedFileIsClosedInTheFolderThatItLeft(t *testing.T) {
	const moved, redacted = "legal/full.md", "intranet/handbook-v2.md"
	for _, length := range []int{6, 60} {
		for _, backup := range []string{oldEdition, "intranet/restored.md"} {
			for _, isRedacted := range []bool{false, true} {
				t.Run(fmt.Sprint(length, backup, isRedacted), func(t *testing.T) {
					t.Parallel()
					old := append(paragraphs("o", length), "secret")
					s := siteWithHandbook(t, old)
					if s.move(editionGiver, moved); isRedacted {
						s.write(redacted, old[:length]...)
					}
					s.load("intranet", "legal")
					for id, text := range map[string][]string{backup: old, "legal/copy.md": old, "intranet/copy.md": old[:length]} {
						s.write(id, text...)
						s.backdate(id)
					}
					s.loadInSteps(func() {
						if s.live()[backup] != nil {
							require.Empty(t, s.readersOf(backup))
						}
					}, "intranet", "legal")
					s.load("intranet", "legal")
					require.Empty(t, s.readersOf(backup))
					for id, reader := range map[string]string{moved: "lee", "legal/copy.md": "lee", "intranet/copy.md": "ana"} {
						require.Equal(t, []string{reader}, s.readersOf(id), id)
					}
				})
			}
		}
	}
}

func TestADatedCopyOfAFileThatItsReadersStillHaveIsServed(t *testing.T) {
	for moved, twin := range map[string]string{"intranet/guide.md": "legal/a.md", oldEdition: "legal/a.md", "legal/a.md": "intranet/a.md"} {
		text := paragraphs("o", 6)
		s := siteWithHandbook(t, text)
		s.write(twin, text...)
		s.load("intranet", "legal")
		s.move(editionGiver, moved)
		s.load("intranet", "legal")
		s.write("intranet/copy.md", text...)
		s.backdate("intranet/copy.md")
		s.load("intranet", "legal")
		require.Equal(t, []string{"ana"}, s.readersOf("intranet/copy.md"), moved)
	}
}

func TestAnOldEditionOfAFileThatWasCutAndRenamedIsClosed(t *testing.T) {
	const copied = "intranet/restored/copy.md"
	for _, length := range []int{6, 60} {
		for _, parts := range []int{1, 2} {
			s, open := newSite(t), paragraphs("o", length)
			s.relate("folder:legal", "viewer", "user:lee")
			s.relate("folder:intranet/restored", "viewer", "user:ana")
			s.write(editionGiver, append([]string{"secret"}, open...)...)
			s.write(editionHolder, "l", "m")
			s.load("intranet", "legal")
			s.remove(editionGiver)
			for part := range slices.Chunk(open, length/parts) {
				s.write("intranet/"+part[0]+".md", part...)
			}
			s.write(editionHolder, "l", "m", "secret")
			s.load("intranet", "legal")
			s.write(oldEdition, append([]string{"secret"}, open...)...)
			s.write(copied, open[length-length/parts:]...)
			s.backdate(oldEdition)
			s.backdate(copied)
			s.load("intranet", "legal")
			require.Empty(t, s.readersOf(oldEdition), "%d in %d", length, parts)
			s.requireOnlyAsked(s.nightOf("intranet", "legal"), s.isReadBy("ana"), copied)
			require.Empty(t, s.readersOf(oldEdition))
		}
	}
}

func TestACopyOfOnePartOfASplitFileIsNoOldEdition(t *testing.T) {
	s, open := newSite(t), paragraphs("o", 6)
	s.relate("folder:legal", "viewer", "user:lee")
	s.relate("folder:intranet/restored", "viewer", "user:ana")
	s.write(editionGiver, append([]string{"part"}, open...)...)
	s.load("intranet")
	s.remove(editionGiver)
	s.write("intranet/rest.md", open...)
	s.write(editionHolder, open[0], "part")
	s.load("intranet", "legal")
	s.write(oldEdition, open[0], "part")
	s.backdate(oldEdition)
	s.load("intranet", "legal")
	s.requireOnlyAsked(s.nightOf("intranet", "legal"), s.isReadBy("ana"), oldEdition)
}

func TestARenamedFileTakesTheWallOfACopyWhoseOwnTextItGains(t *testing.T) {
	s, text := newSite(t), paragraphs("o", 6)
	s.write(editionGiver, text...)
	s.write("intranet/a.md", append([]string{"a"}, text...)...)
	s.write(oldEdition, append([]string{"b"}, text...)...)
	s.load("intranet")
	s.relate("doc:"+oldEdition, "blocked", "user:eve")
	s.remove(oldEdition)
	s.move(editionGiver, "intranet/guide.md")
	s.write("intranet/guide.md", append(text, "b")...) // all else it has served all along
	s.loadInSteps(func() {
		if s.live()["intranet/guide.md"] != nil {
			require.Contains(t, s.rows(), "doc:intranet/guide.md,blocked,user:eve")
		}
	}, "intranet")
	require.Contains(t, s.live(), "intranet/guide.md")
}
