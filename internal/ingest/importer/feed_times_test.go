package importer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

// Every true move from the new id would come before such a time, and leave the document's restrictions behind.
func TestAMoveInTheFutureIsRefused(t *testing.T) {
	for ahead, isRefused := range map[time.Duration]bool{14 * time.Hour: false, 48 * time.Hour: true} {
		s := newSite(t)
		s.writeText("feed.jsonl", `{"moved_at": "`+time.Now().Add(ahead).Format(time.RFC3339)+`", `+feedLine("b", "Settle.", "a")[1:])
		if _, err := s.try(importer.Options{}, "feed.jsonl"); isRefused {
			require.ErrorContains(t, err, "in the future")
			require.Empty(t, s.live())
		} else {
			require.NoError(t, err)
		}
	}
}

// A feed that gives only days renames a document twice on one. The id in between is closed before the second import, or after.
func TestAMoveAtTheTimeOfAnIDsFirstDocumentTakesThat(t *testing.T) {
	for way := range 6 {
		s := newSite(t)
		s.importRecords("", record{id: "a", text: list("advice")})
		if way < 3 {
			s.closeSomehow(way, "a")
		}
		s.importRecords("", record{id: "b", text: list("advice"), from: list("a"), day: 1})
		s.importRecords("", record{id: "c", text: list("advice"), from: list("b"), day: 1})
		if way >= 3 {
			s.closeSomehow(way%3, "b")
		}
		require.Len(t, s.closings()["c"], 1, way)
		require.Empty(t, s.heldByGiver(), way)
	}
}

func TestTheWallThatAMergeCarriesIsNoQuestion(t *testing.T) {
	for day := range 2 {
		for _, from := range [][]string{list("a"), list("a", "b")} {
			s := newSite(t)
			s.importRecords("", record{id: "a", text: list("advice")}, record{id: "b", text: list("own")})
			s.closeSomehow(2, "a")
			s.importRecords("", record{id: "b", text: list("own", "advice"), from: from, day: day})
			require.Len(t, s.closings()["b"], 1)
			require.Empty(t, s.heldByGiver(), "day %d, from %v", day, from)
		}
	}
}
