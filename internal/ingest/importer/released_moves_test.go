package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// releaseMove has a wall pass from an old id to its new one, and releases it there.
func (s *site) releaseMove(from, to string) {
	s.relate("doc:"+from, "blocked", "user:ben")
	s.releaseDocument(to)
}

func TestWhatClosesAReleasedNewIDReachesItsOldIDs(t *testing.T) {
	ids := list("a", "b", "c")
	for name, closeLastID := range map[string]func(*site){
		"a retraction": func(s *site) { s.closeSomehow(0, "c") },
		"an expiry":    func(s *site) { s.closeSomehow(1, "c") },
		"a chunk":      func(s *site) { s.closeSomehow(3, "c") },
		"a purge": func(s *site) {
			_, _, err := s.Commit(&wire.VersionCommand{
				Retracts:  []*wire.VersionCommand_Retract{{Id: "c"}},
				Retention: &wire.VersionCommand_Retention{Id: "c", Purge: &wire.PurgeRecord{}},
			})
			require.NoError(t, err)
		},
	} {
		for released := range 2 {
			s, text := newSite(t), list("secret")
			s.importRecords("", record{id: "a", text: text}, record{id: "other", text: text})
			s.importRecords("", record{id: "b", text: text, from: list("a"), day: 1})
			s.importRecords("", record{id: "c", text: text, from: list("b"), day: 2})
			s.releaseMove(ids[released], ids[released+1])
			closeLastID(s)
			require.Equal(t, list("other secret"), s.paragraphs(), name)
			s.importRecords("", record{id: "a", text: text}, record{id: "b", text: text, from: list("a"), day: 1})
			require.Equal(t, list("other secret"), s.paragraphs(), name)
		}
	}
}

func TestANewerLineOfAnOldIDIsWithdrawnThroughAReleasedMove(t *testing.T) {
	s := newSite(t)
	s.loadLines(versioned(1, feedLine("a", "Secret.")))
	s.loadLines(dated(1, feedLine("b", "Secret.", "a")))
	s.releaseMove("a", "b")
	s.closeSomehow(0, "b")
	s.loadLines(versioned(2, feedLine("a", "Secret.")))
	require.Empty(t, s.live())
}

func TestAnOldIDWithOtherTextIsListedWhenItsReleasedNewIDIsRetracted(t *testing.T) {
	s, own := newSite(t), record{id: "a", text: list("own")}
	s.importRecords("", own)
	s.importRecords("", record{id: "b", text: list("secret"), from: list("a"), day: 1})
	s.releaseMove("a", "b")
	s.closeSomehow(0, "b")
	require.Equal(t, map[string][]string{"doc:b": {"doc:a"}}, s.heldByGiver())
	s.releaseDocument("a")
	s.importRecords("", own)
	s.closeSomehow(0, "b")
	require.Equal(t, list("a own"), s.paragraphs())
	require.Empty(t, s.heldByGiver())
}

func TestASecondReleaseBetweenTwoIDsKeepsTheFirstMove(t *testing.T) {
	s := newSite(t)
	s.importRecords("", record{id: "x", text: list("first")})
	s.importRecords("", record{id: "a", text: list("first"), from: list("x"), day: 1})
	s.importRecords("", record{id: "b", text: list("first"), from: list("a"), day: 2})
	s.releaseMove("a", "b")
	s.importRecords("", record{id: "a", text: list("second"), day: 3})
	s.importRecords("", record{id: "b", text: list("first", "second"), from: list("a", "b"), day: 4})
	s.relate("doc:a", "blocked", "user:lee")
	s.releaseDocument("b")
	require.Equal(t, list("b"), s.presentIDs()["x"])
}
