package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A claim is renamed several times, and may be edited on the way. Its lines come in any order, before or after it is
// closed under its last id, and some come again. No id serves it then, and a claim beside it is left alone.
func TestWhatClosesAFeedsDocumentReachesAllItsOldIDs(t *testing.T) {
	for seed := range uint64(90) {
		r, s := rand.New(rand.NewPCG(seed, 9)), newSite(t)
		lines := []record{{id: "id0", text: list("secret")}}
		for day := 1; day <= 1+int(seed%4); day++ {
			text := lines[day-1].text
			if r.IntN(3) == 0 {
				text = append(slices.Clone(text), fmt.Sprint("edit", day))
			}
			lines = append(lines, record{id: fmt.Sprint("id", day), text: text, from: list(lines[day-1].id), day: day})
		}
		last := lines[len(lines)-1].id
		s.importRecords("", record{id: "other", text: list("innocent")})
		s.importRecords("", record{id: "renamed", text: list("innocent"), from: list("other"), day: 1})
		if seed%2 == 0 {
			r.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
		}
		for _, line := range lines {
			if s.importRecords("", line); line.id == last {
				s.closeSomehow([]int{0, 1, 3}[seed%3], last)
			}
		}
		s.importRecords("", lines[r.IntN(len(lines))])
		served := slices.DeleteFunc(s.paragraphs(), func(p string) bool { return strings.HasPrefix(p, last+" edit") })
		require.Equal(t, list("other innocent", "renamed innocent"), served, "seed %d: %v", seed, lines)
	}
}

func TestAnOldIDOfARetractedDocumentIsFreeForAnother(t *testing.T) {
	s := newSite(t)
	s.importRecords("", record{id: "old", text: list("secret")})
	s.importRecords("", record{id: "new", text: list("secret"), from: list("old"), day: 1})
	s.closeSomehow(0, "new")
	require.Empty(t, s.paragraphs())
	require.Empty(t, s.heldByGiver())
	s.importRecords("", record{id: "old", text: list("newcomer"), day: 2})
	s.closeSomehow(0, "new")
	require.Equal(t, list("old newcomer"), s.paragraphs())
}

func TestTheRestOfASplitStaysOrIsListedWhenAPartIsRetracted(t *testing.T) {
	for _, saysSo := range []bool{true, false} {
		s, rest := newSite(t), record{id: "claim", text: list("main")}
		if saysSo {
			rest.from, rest.day = list("claim"), 1
		}
		s.importRecords("", record{id: "claim", text: list("main", "annex")})
		s.importRecords("", rest, record{id: "annex", text: list("annex"), from: list("claim"), day: 1})
		if s.closeSomehow(0, "annex"); !saysSo {
			require.Equal(t, map[string][]string{"doc:annex": {"doc:claim"}}, s.heldByGiver())
			s.releaseDocument("claim")
			s.importRecords("", rest)
			s.closeSomehow(0, "annex")
		}
		require.Equal(t, list("claim main"), s.paragraphs())
		require.Empty(t, s.heldByGiver())
	}
}

func TestAMoveThatIsDeclaredAfterARetractionWithdrawsTheOldID(t *testing.T) {
	for day := range 2 {
		for _, chunks := range [][]uint32{nil, {1}} {
			s, text := newSite(t), list("main", "secret")
			s.importRecords("", record{id: "a", text: text}, record{id: "b", text: text})
			require.NoError(t, s.Retract("b", chunks...))
			s.importRecords("", record{id: "b", text: text, from: list("a"), day: day})
			require.Subset(t, list("b main"), s.paragraphs())
			require.Equal(t, map[string][]string{"doc:b": {"doc:a"}}, s.heldByGiver())
			s.releaseDocument("a")
			s.importRecords("", record{id: "a", text: list("own")})
			s.importRecords("", record{id: "b", text: text, from: list("a"), day: day})
			require.Contains(t, s.paragraphs(), "a own")
		}
	}
}

// Release 0.3.0 didn't record that a part stays, so after an upgrade only an unchanged line can say so.
func TestAnUnchangedLineSaysThatTheRestOfASplitStays(t *testing.T) {
	s, annex := newSite(t), record{id: "annex", text: list("annex"), from: list("claim"), day: 1}
	s.importRecords("", record{id: "claim", text: list("main", "annex")})
	s.importRecords("", record{id: "claim", text: list("main")}, annex)
	s.importRecords("", record{id: "claim", text: list("main"), from: list("claim"), day: 1}, annex)
	s.closeSomehow(0, "annex")
	require.Equal(t, list("claim main"), s.paragraphs())
	require.Empty(t, s.heldByGiver())
}

func TestARepeatedMoveBringsNoTextThatWasRetractedFromTheNewcomer(t *testing.T) {
	s, moved := newSite(t), record{id: "b", text: list("own"), from: list("a"), day: 1}
	s.importRecords("", record{id: "a", text: list("own")})
	s.importRecords("", moved, record{id: "a", text: list("other", "secret"), day: 1})
	require.NoError(t, s.Retract("a", 1))
	moved.text = list("own", "edit")
	s.importRecords("", moved)
	require.Empty(t, s.heldByGiver())

	moved.text = list("own", "secret")
	s.importRecords("", moved)
	require.Equal(t, list("a other", "b own"), s.paragraphs())
	require.Equal(t, map[string][]string{"doc:a": {"doc:b"}}, s.heldByGiver())
	s.releaseDocument("b")
	s.importRecords("", moved)
	require.Contains(t, s.paragraphs(), "b secret")
}

func TestARepeatedMoveThatGainsTheNewcomersTextGetsItsRestrictions(t *testing.T) {
	for name, keepAnaOut := range map[string]func(*site){
		"a wall":    func(s *site) { s.relate("doc:a", "blocked", "user:ana") },
		"a folder":  func(s *site) { s.relate("doc:a", "parent", "folder:legal") },
		"an expiry": func(s *site) { require.NoError(t, s.SetExpiry("a", new(int64(1e15)))) },
	} {
		s, moved := newSite(t), record{id: "b", text: list("own"), from: list("a"), day: 1}
		s.Carry = s.permissions.WritePermissions
		isOpen := func() bool { return s.reads("ana", "b") && slices.Contains(s.paragraphs(), "b own") }
		s.importRecords(folderViewers+"doc:a,parent,folder:intranet\n", record{id: "a", text: list("own")})
		s.importRecords("doc:b,parent,folder:intranet\n", moved, record{id: "a", text: list("other", "secret"), day: 1})
		keepAnaOut(s)
		moved.text = list("own", "footer")
		s.importRecords("", record{id: "a", text: list("other", "secret", "footer"), day: 1}, moved)
		require.True(t, isOpen(), name)
		require.Empty(t, s.heldByGiver(), name)

		moved.text = list("own", "secret", "footer")
		s.importRecords("", record{id: "a", text: list("other", "footer"), day: 1}, moved)
		require.False(t, isOpen(), name)
		require.Equal(t, map[string][]string{"doc:a": {"doc:b"}}, s.heldByGiver(), name)
		s.releaseDocument("b")
		s.importRecords("", moved)
		require.True(t, isOpen(), name)
	}
}

func versioned(sourceVersion int, line string) string {
	return fmt.Sprintf(`{"source_version": %d, %s`, sourceVersion, line[1:])
}

func TestNoEarlierLineUndoesADeletion(t *testing.T) {
	const deletion = `{"id": "claim", "deleted": true}`
	t.Run("of an id that a part has left", func(t *testing.T) {
		s := newSite(t)
		s.loadLines(versioned(1, feedLine("claim", "Main. Annex.")))
		s.loadLines(versioned(2, dated(1, feedLine("claim", "Main.", "claim"))), dated(1, feedLine("annex", "Annex.", "claim")))
		s.loadLines(versioned(9, deletion))
		s.loadLines(versioned(5, feedLine("claim", "Main, edited.")))
		require.NotContains(t, s.live(), "claim")
		require.Contains(t, s.live(), "annex")
	})
	t.Run("of the newcomer at an id that a repeated move names", func(t *testing.T) {
		s, moved, newcomer := newSite(t), dated(1, feedLine("renamed", "First.", "claim")), dated(1, feedLine("claim", "Second."))
		s.loadLines(feedLine("claim", "First."))
		s.loadLines(moved, newcomer)
		s.loadLines(moved, deletion)
		s.loadLines(moved, newcomer)
		require.NotContains(t, s.live(), "claim")
		require.Contains(t, s.live(), "renamed")
	})
	t.Run("of a document that a question keeps retracted", func(t *testing.T) {
		s, line := newSite(t), versioned(2, dated(1, feedLine("claim", "Main.", "old")))
		s.loadLines(feedLine("old", "Main."))
		s.loadLines(line)
		s.closeSomehow(0, "old")
		s.loadLines(versioned(9, deletion))
		require.Empty(t, s.heldByGiver())
		s.loadLines(line)
		require.Empty(t, s.live())
	})
}

func TestAWallOnOnePartOfASplitStaysOffTheOthers(t *testing.T) {
	for _, rest := range list("claim", "main") {
		s := newSite(t)
		s.importRecords("doc:claim,viewer,user:ana\n", record{id: "claim", text: list("main", "annex")})
		s.importRecords("doc:annex,blocked,user:ana\n",
			record{id: rest, text: list("main"), from: list("claim"), day: 1}, record{id: "annex", text: list("annex"), from: list("claim"), day: 1})
		require.Empty(t, s.closings()[rest])
		require.Equal(t, rest == "claim", s.reads("ana", "claim"))
		require.Empty(t, s.heldByGiver())
	}
}

func TestAWallOnAPartStaysOffARestWhoseLineCameEarlier(t *testing.T) {
	for day, want := range map[int]bool{1: true, 2: false} { // a later move takes the rest itself
		s := newSite(t)
		s.importRecords("doc:claim,viewer,user:ana\n", record{id: "claim", text: list("main", "annex")})
		s.importRecords("", record{id: "claim", text: list("main"), from: list("claim"), day: 1})
		s.importRecords("", record{id: "annex", text: list("annex"), from: list("claim"), day: day})
		s.relate("doc:annex", "viewer", "user:ana")
		require.True(t, s.reads("ana", "claim"))
		s.relate("doc:annex", "blocked", "user:ana")
		require.Equal(t, want, s.reads("ana", "claim"))
	}
}
