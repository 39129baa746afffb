package importer_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A feed's nights are loaded in order, each document gets a wall of its own, and the first file is loaded again.
// Text that returns to an id which another document has taken brings the wall of the place where it is now.
func TestNoReplayShedsTheWallOfADocumentThatHasLeftItsID(t *testing.T) {
	for seed := range uint64(40) {
		f, s := newNaiveFeed(seed), newSite(t)
		s.Carry = s.permissions.WritePermissions
		first, firstTenant := f.all(), maps.Clone(f.tenant)
		require.NoError(t, s.tryRecords(first...))
		for range 1 + seed%4 {
			require.NoError(t, s.tryRecords(f.nextDay()...))
		}
		for _, id := range f.present() {
			s.relate("doc:"+id, "blocked", "user:"+id)
		}
		before := s.paragraphs()
		for batch := range slices.Chunk(first, 1+f.r.IntN(len(first))) {
			require.NoError(t, s.tryRecords(batch...))
		}
		walls := s.closings()
		for _, served := range s.paragraphs() {
			id, name, _ := strings.Cut(served, " ")
			if f.tenant[id] == firstTenant[id] || slices.Contains(before, served) {
				continue
			}
			for _, place := range f.present() {
				if slices.Contains(f.lines[place].text, name) && firstTenant[id].leadsTo(f.tenant[place], 0) {
					require.Contains(t, walls[id], "wall "+place, "seed %d: %s", seed, served)
				}
			}
		}
	}
}

func TestTheVersionThatLeftAnIDDoesNotReplaceItsNewcomer(t *testing.T) {
	left, newcomer := record{id: "a", text: list("secret")}, record{id: "a", text: list("newcomer"), day: 2}
	for _, text := range [][]string{left.text, list("rewritten")} {
		moved := record{id: "b", text: text, from: list("a"), day: 1}
		for _, lines := range [][]record{{left, moved, newcomer}, {left, newcomer, moved}} {
			s := newSite(t)
			for _, line := range append(lines, left) {
				s.importRecords("", line)
			}
			require.Equal(t, list("a newcomer", "b "+text[0]), s.paragraphs(), lines)
			require.Empty(t, s.heldByGiver())
		}
	}
}

func TestALineFromBeforeASplitBringsBackNoPartWithoutItsRestrictions(t *testing.T) {
	whole := record{id: "a", text: list("secret", "annex", "footer", "rest", "more")}
	for _, closing := range []string{"retraction", "wall", "none"} {
		for _, later := range [][]string{whole.text[:3], list("secret", "annex", "footer", "one", "two", "three", "four"), list("secret", "one", "two")} {
			s := newSite(t)
			s.Carry = s.permissions.WritePermissions
			s.importRecords(folderViewers+"doc:a,parent,folder:intranet\ndoc:b,parent,folder:intranet\n", whole)
			s.importRecords("", record{id: "a", text: list("rest", "more"), from: list("a"), day: 1}, record{id: "b", text: whole.text[:3], from: list("a"), day: 1})
			s.importRecords("", record{id: "b", text: later, from: list("a"), day: 1})
			switch closing {
			case "retraction":
				require.NoError(t, s.Retract("b"))
			case "wall":
				s.relate("doc:b", "blocked", "user:b")
			}
			s.importRecords("", record{id: "a", text: list("rest", "fresh")})
			require.Contains(t, s.paragraphs(), "a fresh", "%s %s", closing, later)
			require.Empty(t, s.closings()["a"], "an edit with no text of the part takes nothing")
			s.importRecords("", whole)
			require.Equal(t, closing != "retraction", slices.Contains(s.paragraphs(), "a secret"), "%s %s", closing, later)
			require.Equal(t, closing == "wall", slices.Contains(s.closings()["a"], "wall b"), "%s %s", closing, later)
		}
	}
}

// reusedID has moved a's document on to c, and given a to a newcomer with a form in common.
func reusedID(t *testing.T) *site {
	s := newSite(t)
	s.Carry = s.permissions.WritePermissions
	s.importRecords(folderViewers+"doc:a,parent,folder:intranet\n", record{id: "a", text: list("form", "secret", "draft")})
	s.importRecords("", record{id: "a", text: list("form", "secret", "final")})
	s.importRecords("doc:b,parent,folder:intranet\n",
		record{id: "b", text: list("form", "secret", "final"), from: list("a"), day: 1}, record{id: "a", text: list("form", "newcomer"), day: 1})
	s.importRecords("doc:c,parent,folder:intranet\n", record{id: "c", text: list("form", "secret", "final", "footer"), from: list("b"), day: 2})
	return s
}

func TestAnEarlierDraftAtAReusedIDGetsTheRestrictionsOfItsDocument(t *testing.T) {
	for name, keepAnaOut := range map[string]func(*site){
		"a wall":       func(s *site) { s.relate("doc:c", "blocked", "user:ana") },
		"a folder":     func(s *site) { s.relate("doc:c", "parent", "folder:legal") },
		"a retraction": func(s *site) { s.closeSomehow(0, "c") },
		"an expiry":    func(s *site) { require.NoError(t, s.SetExpiry("c", new(int64(1e15)))) },
	} {
		s, draft := reusedID(t), record{id: "a", text: list("form", "secret", "draft")}
		keepAnaOut(s)
		s.importRecords("", draft)
		require.False(t, s.reads("ana", "a") && slices.Contains(s.paragraphs(), "a secret"), name)
		require.Contains(t, s.heldByGiver()["doc:c"], "doc:a", name)
		s.releaseDocument("a")
		s.importRecords("", draft)
		require.True(t, s.reads("ana", "a") && slices.Contains(s.paragraphs(), "a secret"), name)
	}
}

func TestANewcomerIsEditedWithoutItsTime(t *testing.T) {
	s := reusedID(t)
	s.relate("doc:c", "blocked", "user:ana")
	for _, line := range []record{
		{id: "a", text: list("form", "newcomer", "footer")},
		{id: "a", text: list("form", "rewritten", "footer")},
		{id: "a", text: list("form", "secret", "final"), day: 1}, // with its time, even this is the newcomer's
	} {
		s.importRecords("", line)
		require.Contains(t, s.paragraphs(), "a "+line.text[1])
		require.True(t, s.reads("ana", "a"))
		require.Empty(t, s.heldByGiver())
	}
}

func TestARepeatedMoveThatGainsWhatTheNewcomerLostEarlierGetsItsRestrictions(t *testing.T) {
	s, moved := newSite(t), record{id: "b", text: list("own"), from: list("a"), day: 1}
	s.Carry = s.permissions.WritePermissions
	s.importRecords(folderViewers+"doc:a,parent,folder:intranet\n", record{id: "a", text: list("own")})
	s.importRecords("doc:b,parent,folder:intranet\n", moved, record{id: "a", text: list("other", "secret"), day: 1})
	s.relate("doc:a", "blocked", "user:ana")
	s.importRecords("", record{id: "a", text: list("other"), day: 1})
	s.importRecords("", record{id: "a", text: list("another")})
	moved.text = list("own", "edit")
	s.importRecords("", moved)
	require.True(t, s.reads("ana", "b"))

	moved.text = list("own", "secret")
	s.importRecords("", moved)
	require.False(t, s.reads("ana", "b"))
	require.Equal(t, map[string][]string{"doc:a": {"doc:b"}}, s.heldByGiver())
	s.releaseDocument("b")
	moved.text = list("own", "secret", "edit")
	s.importRecords("", moved)
	require.True(t, s.reads("ana", "b"))
}

func TestADocumentThatIsBackAtItsIDIsNoNewcomer(t *testing.T) {
	for _, away := range [][]string{list("good"), list("good", "mistake")} {
		s, good := newSite(t), record{id: "a", text: list("good")}
		s.importRecords("", good)
		s.importRecords("", record{id: "b", text: away, from: list("a"), day: 1})
		s.importRecords("", record{id: "a", text: good.text, from: list("b"), day: 2})
		for _, text := range [][]string{list("good", "mistake"), list("good"), list("other"), list("good", "mistake")} {
			s.importRecords("", record{id: "a", text: text})
			require.Len(t, s.paragraphs(), len(text)+len(away))
			require.Contains(t, s.paragraphs(), "a "+text[len(text)-1])
			require.Empty(t, s.heldByGiver())
		}
	}
}

func TestAWholeDoesNotReplaceThePartThatIsBackAtItsID(t *testing.T) {
	s, whole := newSite(t), record{id: "a", text: list("open", "secret")}
	s.importRecords("", whole)
	s.importRecords("", record{id: "b", text: whole.text, from: list("a"), day: 1})
	s.importRecords("", record{id: "a", text: list("open"), from: list("b"), day: 2}, record{id: "c", text: list("secret"), from: list("b"), day: 2})
	s.importRecords("", whole)
	require.NotContains(t, s.paragraphs(), "a secret")
}
