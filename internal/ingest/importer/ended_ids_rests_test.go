package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newSplitSite has split a part off to the id b, and has the rest under a.
func newSplitSite(t *testing.T) *site {
	s := newSite(t)
	s.importRecords("", record{id: "a", text: list("rest", "part")})
	s.importRecords("", record{id: "a", text: list("rest"), from: list("a"), day: 2}, record{id: "b", text: list("part"), from: list("a"), day: 2})
	return s
}

// The rest of a split is renamed, with a time or without. Its id then stands for the rest, and not for the part.
func TestTheRestOfASplitMovesOnWithoutItsPart(t *testing.T) {
	for way, how := range closedHow {
		for _, day := range []int{0, 3} {
			s := newSplitSite(t)
			s.importRecords("", record{id: "c", text: list("rest"), from: list("a"), day: day})
			require.Equal(t, list("b part", "c rest"), s.paragraphs())
			s.closeSomehow(way, "a")
			require.Equal(t, list(how), s.closings()["c"])
			require.Empty(t, s.closings()["b"])
		}
	}
}

func TestWhatClosesThePartOfASplitSparesItsRenamedRest(t *testing.T) {
	for way := range closedHow {
		s := newSplitSite(t)
		s.closeSomehow(way, "b")
		s.importRecords("", record{id: "c", text: list("rest"), from: list("a"), day: 3})
		require.Empty(t, s.closings()["c"])
	}
}

// A document comes to an id and leaves it with the same moved_at. A line without a time then names its own id.
func TestNoLineWithoutATimeServesAnEndedID(t *testing.T) {
	s := newSite(t)
	s.importRecords("", record{id: "a", text: list("claim"), day: 1})
	s.importRecords("", record{id: "b", text: list("claim"), from: list("a"), day: 1})
	s.refuses(list("a"), record{id: "a", text: list("claim", "edit"), from: list("a")})
	require.Equal(t, list("b claim"), s.paragraphs())
}

// A chunk is retracted at an ended id. A part that comes late has it, and so has the id when it serves again.
func TestAnEndedIDRemembersTheChunksThatWereRetractedThere(t *testing.T) {
	s, text := newSite(t), list("secret", "public")
	s.importRecords("", record{id: "a", text: text})
	s.importRecords("", record{id: "b", text: text, from: list("a"), day: 1})
	require.NoError(t, s.Retract("a", 0))
	s.importRecords("", record{id: "c", text: text, from: list("a"), day: 1})
	s.importRecords("", record{id: "a", text: text, from: list("a"), day: 2})
	require.Equal(t, list("a public", "b public", "c public"), s.paragraphs())
}

// Text left an id before other text came to it. What closes the latter's first id doesn't reach the former.
func TestAClosingFollowsNoMoveFromBeforeItsTextArrived(t *testing.T) {
	for way, how := range closedHow {
		s := newSplitSite(t)
		s.importRecords("", record{id: "x", text: list("note")})
		s.importRecords("", record{id: "a", text: list("rest", "note"), from: list("a", "x"), day: 3})
		s.closeSomehow(way, "x")
		require.Equal(t, list(how), s.closings()["a"])
		require.Empty(t, s.closings()["b"])
	}
}

// A feed deletes the rest of a split, and then repeats the night of the split.
func TestARepeatedSplitServesNoRestThatItsFeedHasDeleted(t *testing.T) {
	s := newSplitSite(t)
	s.loadLines(`{"id": "a", "deleted": true}` + "\n")
	_ = s.tryRecords(record{id: "a", text: list("rest"), from: list("a"), day: 2})
	require.Equal(t, list("b part"), s.paragraphs())
}
