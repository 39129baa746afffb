package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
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

// A chunk is retracted at the first of two ended ids. A part that comes late from either has it, and so has either when it
// serves again. Its fingerprints may not have been stored by then.
func TestEndedIDsRememberTheChunksThatWereRetractedThroughThem(t *testing.T) {
	text := list("secret", "public")
	for _, old := range list("a", "b") {
		for _, id := range list(old, "part") {
			s, line := newSite(t), record{id: id, text: text, from: list(old), day: 2}
			s.importRecords("", record{id: "a", text: text})
			s.importRecords("", record{id: "b", text: text, from: list("a"), day: 1})
			s.importRecords("", record{id: "c", text: text, from: list("b"), day: 2})
			require.NoError(t, s.Retract("a", 0))
			s.importRecords("", line)
			require.NotContains(t, s.paragraphs(), id+" secret", old)
			s.PayDebts("c", "a", "b", id)
			s.importRecords("", line)
			require.ElementsMatch(t, list("c public", id+" public"), s.paragraphs(), old)
		}
	}
}

// A feed knows a document by its first id, and a person has closed it under its second.
func TestALineThatNamesAnEarlyIDGetsWhatClosesThePresentOne(t *testing.T) {
	s := newSite(t)
	s.importRecords("", record{id: "a", text: list("claim")})
	s.importRecords("", record{id: "b", text: list("claim"), from: list("a"), day: 1})
	s.closeSomehow(2, "b")
	s.importRecords("", record{id: "c", text: list("claim"), from: list("a"), day: 2})
	require.Equal(t, list("wall ben"), s.closings()["c"])
}

// A chunk is retracted, and a late move shows that another id serves it. The gateway hasn't screened that id's text.
func TestALateMoveWithdrawsTextThatNobodyHasScreened(t *testing.T) {
	s, text := newSite(t), list("secret", "public")
	s.importRecords("", record{id: "a", text: text})
	s.closeSomehow(3, "a")
	s.importRecords("", record{id: "c", text: text, from: list("b"), day: 2})
	s.Amend = func(cmd *wire.VersionCommand) { cmd.Screened, cmd.Retracts, cmd.Notes = nil, nil, nil }
	s.importRecords("", record{id: "b", text: text, from: list("a"), day: 1})
	require.NotContains(t, s.paragraphs(), "c secret")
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

// A feed deletes the rest of a split. The rest's line comes again, or for the first time.
func TestARepeatedSplitServesNoRestThatItsFeedHasDeleted(t *testing.T) {
	rest := record{id: "a", text: list("rest"), from: list("a"), day: 2}
	for _, isLate := range []bool{false, true} {
		s := newSite(t)
		s.importRecords("", record{id: "a", text: list("rest", "part")})
		s.importRecords("", record{id: "b", text: list("part"), from: list("a"), day: 2})
		if !isLate {
			s.importRecords("", rest)
		}
		s.loadLines(`{"id": "a", "deleted": true}` + "\n")
		s.importRecords("", rest)
		require.Equal(t, list("b part"), s.paragraphs())
	}
}
