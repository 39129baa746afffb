package importer_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A nightlyFeed sends only its changes. It knows which paragraphs each present id has.
type nightlyFeed struct {
	r     *rand.Rand
	texts map[string][]string
	// left has the paragraphs of each old id that still stands for its document.
	left       map[string][]string
	closed     []string
	paragraphs int
}

var nightlyIDs = list("a", "b", "c", "d", "e", "f")

func (f *nightlyFeed) newText() []string {
	f.paragraphs += 3
	return list(fmt.Sprint("p", f.paragraphs-2), fmt.Sprint("p", f.paragraphs-1), fmt.Sprint("p", f.paragraphs))
}

func (f *nightlyFeed) shuffled(isPresent bool) []string {
	ids := slices.DeleteFunc(slices.Clone(nightlyIDs), func(id string) bool { return (f.texts[id] != nil) != isPresent })
	f.r.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

func (f *nightlyFeed) leave(id string) {
	f.left[id] = f.texts[id]
	delete(f.texts, id)
}

// night returns the lines of one change. The host of a merge and the rest of a split keep their ids.
func (f *nightlyFeed) night(day int) (lines []record) {
	present, free := f.shuffled(true), f.shuffled(false)
	id, text := present[0], f.texts[present[0]]
	switch kind := f.r.IntN(4); {
	case len(free) == 0, kind == 0 && len(present) > 1:
		lines = []record{{id: id, from: present[:2], text: slices.Concat(text, f.texts[present[1]])}}
		f.leave(present[1])
	case kind == 1 && len(text) > 1:
		lines = []record{{id: id, from: list(id), text: text[1:]}, {id: free[0], from: list(id), text: text[:1]}}
	case kind == 2:
		lines = []record{{id: free[0], text: f.newText()}}
	default:
		lines = []record{{id: free[0], from: list(id), text: text}}
		if f.leave(id); f.r.IntN(3) == 0 {
			lines = append(lines, record{id: id, text: f.newText()})
		}
	}
	for i, line := range lines {
		delete(f.left, line.id)
		lines[i].day, f.texts[line.id] = day, line.text
	}
	return lines
}

// closeSomehow closes an id, and notes that its text must be served nowhere.
func (f *nightlyFeed) closeSomehow(s *site, id string, text []string) {
	how := list("wall", "retraction", "expiry")[f.r.IntN(3)]
	switch s.t.Log(how, id); how {
	case "wall":
		s.wall("doc:" + id)
	case "retraction":
		require.NoError(s.t, s.Retract(id))
	case "expiry":
		require.NoError(s.t, s.SetExpiry(id, new(int64(1))))
	}
	f.closed = append(f.closed, text...)
}

// textsForAna returns the paragraphs that each id serves her.
func (s *site) textsForAna() map[string][]string {
	texts, readable := map[string][]string{}, s.readable(s.mirrored(true), "ana", nightlyIDs...)
	for _, paragraph := range s.paragraphs() {
		if id, name, _ := strings.Cut(paragraph, " "); slices.Contains(readable, id) {
			texts[id] = append(texts[id], name)
		}
	}
	return texts
}

// One night is loaded after the later ones. It must replace none of their texts, and whatever closes a document, before
// that or afterwards, must close its text under every id.
func TestANightThatIsLoadedLateLeavesNoClosedTextServed(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, s := &nightlyFeed{r: rand.New(rand.NewPCG(seed, 41)), texts: map[string][]string{}, left: map[string][]string{}}, newSite(t)
			load := func(lines []record) {
				t.Log(lines)
				require.NoError(t, s.tryRecords(lines...))
			}
			requireClosed := func() {
				for id, text := range s.textsForAna() {
					for _, name := range text {
						require.NotContains(t, f.closed, name, "%s serves it", id)
					}
				}
			}
			for _, id := range nightlyIDs {
				s.relate("doc:"+id, "viewer", "user:ana")
			}
			f.texts["a"], f.texts["b"] = f.newText(), f.newText()
			require.NoError(t, s.tryRecords(record{id: "a", text: f.texts["a"]}, record{id: "b", text: f.texts["b"]}))
			var nights [][]record
			for day := range 2 + int(seed%5) {
				nights = append(nights, f.night(day+1))
			}
			missed := f.r.IntN(len(nights) - 1)
			for _, lines := range slices.Concat(nights[:missed], nights[missed+1:]) {
				load(lines)
			}
			if last := nights[len(nights)-1][0]; seed%2 == 0 {
				f.closeSomehow(s, last.id, last.text)
			}
			load(nights[missed])
			requireClosed()
			if served := s.textsForAna(); f.closed == nil {
				for id, text := range f.texts {
					require.ElementsMatch(t, text, served[id], "the text of %s", id)
				}
			}
			maps.Copy(f.texts, f.left)
			for _, id := range f.shuffled(true) {
				f.closeSomehow(s, id, f.texts[id])
				requireClosed()
			}
		})
	}
}

func TestALateLineWithdrawsTheOldIDsOfAClosedDocument(t *testing.T) {
	line := func(id string, day int, text string, from ...string) record {
		return record{id: id, text: strings.Fields(text), from: from, day: day}
	}
	for name, c := range map[string]struct {
		nights [][]record
		closed string
		late   record
	}{
		"past a newcomer": {[][]record{{line("c", 2, "secret", "b"), line("b", 2, "new")}}, "c", line("b", 1, "secret", "a")},
		"to a later host": {[][]record{{line("c", 2, "secret other", "c", "f")}}, "c", line("c", 1, "secret", "a")},
		"to an id that it has left and come back to": {
			[][]record{{line("c", 2, "other secret", "f")}, {line("f", 3, "other secret", "c")}}, "f", line("f", 1, "other secret", "f", "a"),
		},
		"with text of a later part": {[][]record{
			{line("b", 1, "secret", "a")}, {line("f", 3, "other secret", "f", "a")}, {line("f", 4, "secret", "f"), line("e", 4, "other", "f")},
		}, "f", line("a", 2, "secret", "b")},
	} {
		for _, isExpiry := range []bool{false, true} {
			s := newSite(t)
			for _, lines := range append([][]record{{line("a", 0, "secret"), line("f", 0, "other")}}, c.nights...) {
				require.NoError(t, s.tryRecords(lines...))
			}
			if isExpiry {
				require.NoError(t, s.SetExpiry(c.closed, new(int64(1))))
			} else {
				require.NoError(t, s.Retract(c.closed))
			}
			require.NoError(t, s.tryRecords(c.late))
			assert.NotContains(t, strings.Join(s.paragraphs(), ", "), "secret", "%s; expiry: %t", name, isExpiry)
		}
	}
}

func TestALateNewcomerEndsTheMovesBeforeItAndNoLaterOne(t *testing.T) {
	s := newSite(t)
	for _, line := range []record{
		{id: "b", text: list("menu")}, {id: "c", text: list("claim")}, {id: "a", text: list("menu"), from: list("b"), day: 1},
		{id: "b", text: list("note", "claim"), from: list("b", "c"), day: 3}, {id: "b", text: list("note"), day: 2},
	} {
		require.NoError(t, s.tryRecords(line))
	}
	require.NoError(t, s.Retract("b"))
	require.Equal(t, list("a menu"), s.paragraphs())
}

func TestTheExpiryOfALineFromBeforeASplitStillCounts(t *testing.T) {
	s := newSite(t)
	require.NoError(t, s.tryRecords(
		record{id: "b", text: list("rest"), from: list("b"), day: 2}, record{id: "c", text: list("part"), from: list("b"), day: 2},
	))
	require.NoError(t, s.tryRecords(record{id: "b", text: list("rest", "part"), day: 1, hasExpired: true}))
	require.Empty(t, s.paragraphs())
}

func TestALateMoveFromAnIDLeavesItsNextDocumentItsOldIDs(t *testing.T) {
	s := newSite(t)
	for _, line := range []record{
		{id: "a", text: list("menu")}, {id: "b", text: list("claim")},
		{id: "a", text: list("claim"), from: list("b"), day: 2}, {id: "e", text: list("menu"), from: list("a"), day: 1},
	} {
		require.NoError(t, s.tryRecords(line))
	}
	s.relate("doc:a", "viewer", "user:ana")
	require.True(t, s.reads("ana", "a"))
	s.wall("doc:b")
	require.False(t, s.reads("ana", "a"))
}

func TestALateNightPartsANewcomerThatHasSinceMergedFromTheDocumentThatLeft(t *testing.T) {
	rename, newcomer := record{id: "b", text: list("claim"), from: list("a"), day: 2}, record{id: "a", text: list("menu"), day: 2}
	for name, late := range map[string][][]record{"one load": {{rename, newcomer}}, "two loads": {{rename}, {newcomer}}} {
		for retracted, want := range map[string][]string{"a": list("b claim", "z claim"), "b": list("a cargo", "a menu", "c cargo")} {
			s := newSite(t)
			for _, lines := range append([][]record{
				{{id: "z", text: list("claim")}, {id: "c", text: list("cargo")}},
				{{id: "a", text: list("claim"), from: list("z"), day: 1}},
				{{id: "a", text: list("menu", "cargo"), from: list("a", "c"), day: 3}},
			}, late...) {
				require.NoError(t, s.tryRecords(lines...))
			}
			require.NoError(t, s.Retract(retracted))
			assert.ElementsMatch(t, want, s.paragraphs(), "%s; %s is retracted", name, retracted)
		}
	}
}

func TestTheRestOfASplitMovesOnWithoutTheOtherPartsWalls(t *testing.T) {
	s := newSite(t)
	s.relate("doc:c", "viewer", "user:ana")
	for _, lines := range [][]record{
		{{id: "a", text: list("menu", "claim")}},
		{{id: "a", text: list("menu"), from: list("a"), day: 2}, {id: "b", text: list("claim"), from: list("a"), day: 2}},
		{{id: "c", text: list("menu"), from: list("a"), day: 3}},
	} {
		require.NoError(t, s.tryRecords(lines...))
	}
	s.wall("doc:b")
	require.True(t, s.reads("ana", "c"))
	s.wall("doc:a")
	require.False(t, s.reads("ana", "c"))
}

func TestALateMergeLeavesANewcomerItsText(t *testing.T) {
	s := newSite(t)
	for _, line := range []record{
		{id: "a", text: list("menu")}, {id: "b", text: list("claim")}, {id: "a", text: list("cargo"), day: 4},
		{id: "a", text: list("menu", "claim"), from: list("a", "b"), day: 2}, {id: "c", text: list("menu", "claim"), from: list("a"), day: 3},
	} {
		require.NoError(t, s.tryRecords(line))
	}
	require.NoError(t, s.Retract("c"))
	require.Equal(t, list("a cargo"), s.paragraphs())
}

func TestALateMoveFromAnIDCutsNoMoveOfItsNextDocument(t *testing.T) {
	s := newSite(t)
	for _, line := range []record{
		{id: "a", text: list("menu")}, {id: "c", text: list("claim"), from: list("a"), day: 4},
		{id: "a", text: list("claim"), day: 3}, {id: "b", text: list("menu"), from: list("a"), day: 2},
	} {
		require.NoError(t, s.tryRecords(line))
	}
	s.relate("doc:a", "viewer", "user:ana")
	s.relate("doc:c", "viewer", "user:ana")
	require.True(t, s.reads("ana", "a"))
	s.wall("doc:c")
	assert.NotContains(t, s.textsForAna(), "a")
	require.NoError(t, s.Retract("c"))
	require.Equal(t, list("b menu"), s.paragraphs())
}

func TestALateSwapLeavesAMergedRestClosedWithItsHost(t *testing.T) {
	s := newSite(t)
	for _, lines := range [][]record{
		{{id: "a", text: list("menu", "claim")}, {id: "b", text: list("cargo")}},
		{{id: "b", text: list("claim"), from: list("b"), day: 3}, {id: "c", text: list("menu"), from: list("b"), day: 3}},
		{{id: "a", text: list("cargo", "claim"), from: list("a", "b"), day: 4}},
		{{id: "a", text: list("cargo"), from: list("b"), day: 2}, {id: "b", text: list("menu", "claim"), from: list("a"), day: 2}},
	} {
		require.NoError(t, s.tryRecords(lines...))
	}
	s.relate("doc:a", "viewer", "user:ana")
	s.relate("doc:b", "viewer", "user:ana")
	require.Contains(t, s.textsForAna(), "b")
	s.wall("doc:a")
	require.NotContains(t, s.textsForAna(), "b")
}
