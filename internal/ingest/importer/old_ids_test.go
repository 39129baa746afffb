package importer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Release 0.3.0 didn't record that a part stays, so after an upgrade only an unchanged line can say so.
func TestAnUnchangedLineSaysThatTheRestOfASplitStays(t *testing.T) {
	s, annex := newSite(t), record{id: "annex", text: list("annex"), from: list("claim"), day: 1}
	s.importRecords("", record{id: "claim", text: list("main", "annex")})
	s.importRecords("", record{id: "claim", text: list("main")})
	s.importRecords("", annex)
	s.importRecords("", record{id: "claim", text: list("main"), from: list("claim"), day: 1}, annex)
	s.closeSomehow(0, "annex")
	require.Equal(t, list("claim main"), s.paragraphs())
	require.Empty(t, s.heldByGiver())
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
		s.sendsEndedIDs = true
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
		require.Equal(t, want, s.reads("ana", "claim"))
		s.relate("doc:annex", "blocked", "user:ana")
		require.Equal(t, want, s.reads("ana", "claim"))
	}
}
