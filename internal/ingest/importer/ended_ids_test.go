package importer_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

// refuses requires an import to fail for the lines of some ids, and to name the remedy.
func (s *site) refuses(ids []string, lines ...record) {
	s.t.Helper()
	err := s.tryRecords(lines...)
	require.ErrorContains(s.t, err, "ID_ENDED")
	require.ErrorContains(s.t, err, "fresh id")
	report, _ := s.try(importer.Options{}, "feed.jsonl")
	require.Equal(s.t, ids, report.Ended)
}

// closedHow is what closings says of each way of closeSomehow but the last.
var closedHow = list("retracted", "expired", "wall ben")

func TestNobodyReadsAnOldIDAndWhatClosesItClosesTheNewOne(t *testing.T) {
	for way, how := range closedHow {
		for _, old := range list("a", "b") {
			s := newSite(t)
			s.importRecords(folderViewers+"doc:a,parent,folder:intranet\n", record{id: "a", text: list("claim")})
			s.importRecords("", record{id: "b", text: list("claim"), from: list("a"), day: 1})
			s.importRecords("", record{id: "c", text: list("claim", "edit"), from: list("b"), day: 2})
			ids, m := list("a", "b", "c"), s.mirrored()
			require.Equal(t, list("c"), s.readable(m, "ana", ids...))
			requireListingsAgree(t, m, "ana", ids, list("c"))
			s.closeSomehow(way, old)
			require.Equal(t, list(how), s.closings()["c"])
			require.Equal(t, old == "a", len(s.closings()["a"]) > 0, "nothing passes backwards")
			require.Empty(t, s.heldByGiver())
		}
	}
}

// The first id is closed, and a feed gives each id to the text of the one before it.
func TestASwapOrAShiftIsRefusedAndLoadsUnderFreshIDs(t *testing.T) {
	for way, how := range closedHow {
		for _, last := range list("0", "3") {
			s := newSite(t)
			var stored, night, plain, fresh []record
			for i, next := range list("1", "2", last) {
				id, text := fmt.Sprint(i), list(fmt.Sprint("text", i))
				stored, plain = append(stored, record{id: id, text: text}), append(plain, record{id: next, text: text})
				night = append(night, record{id: next, text: text, from: list(id), day: 1})
				fresh = append(fresh, record{id: "new" + id, text: text, from: list(id), day: 1})
			}
			s.importRecords("", stored...)
			s.closeSomehow(way, "0")
			ended := list("0", "1", "2")[slices.Index(list("0", "3"), last):]
			for _, lines := range [][]record{append(night, record{id: "other", text: list("other")}), plain} {
				s.refuses(ended, lines...)
				live := s.live()
				require.Contains(t, live, "other")
				require.False(t, live["0"] != nil || live["1"] != nil || live["2"] != nil)
			}
			s.importRecords("", fresh...)
			require.Equal(t, list(how), s.closings()["new0"])
			require.Equal(t, way == 0, s.live()["new0"] == nil)
		}
	}
}

func TestALateSwapLeavesNoOldIDServed(t *testing.T) {
	s := newSite(t)
	s.importRecords("", record{id: "a", text: list("reserve")}, record{id: "b", text: list("soup")})
	s.importRecords("", record{id: "c", text: list("reserve"), from: list("a"), day: 1})
	s.refuses(list("b", "c"), record{id: "c", text: list("reserve"), from: list("b"), day: 3}, record{id: "b", text: list("soup"), from: list("c"), day: 3})
	s.importRecords("", record{id: "b", text: list("reserve"), from: list("c"), day: 2}, record{id: "c", text: list("soup"), from: list("b"), day: 2})
	require.Empty(t, s.live())
}

// A part is split off and walled. The rest's later lines need the split's time or a higher source_version.
func TestTheRestOfASplitIsReplacedOnlyByALineThatProvesItself(t *testing.T) {
	s := newSite(t)
	whole, rest := record{id: "a", text: list("rest", "part")}, record{id: "a", text: list("rest"), from: list("a"), day: 2}
	s.importRecords("", whole)
	s.importRecords("", rest, record{id: "b", text: list("part", "footer"), from: list("a"), day: 2})
	s.closeSomehow(2, "b")
	s.refuses(list("a"), whole)
	s.refuses(list("a"), record{id: "a", text: list("rest", "footer")})
	s.importRecords("", record{id: "a", text: whole.text, day: 1}) // outdated
	require.Equal(t, list("a rest", "b footer", "b part"), s.paragraphs())

	s.importRecords("", record{id: "a", text: list("rest", "footer"), day: 2})
	require.Contains(t, s.paragraphs(), "a footer")
	require.Empty(t, s.closings()["a"])
	s.loadLines(versioned(5, dated(2, feedLine("a", "Fifth edition."))))
	s.loadLines(versioned(6, feedLine("a", "Sixth edition.")))
	s.loadLines(versioned(4, feedLine("a", "Fourth edition.")))
	s.closeSomehow(0, "b")
	require.Equal(t, list("a Sixth"), s.paragraphs())
}

func TestAPartThatComesLateWithdrawsARestWithoutProof(t *testing.T) {
	s, rest := newSite(t), record{id: "a", text: list("rest"), from: list("a"), day: 1}
	s.importRecords("", rest)
	s.importRecords("", record{id: "a", text: list("rest", "part")})
	s.importRecords("", record{id: "b", text: list("part"), from: list("a"), day: 1})
	require.Equal(t, list("b part"), s.paragraphs())
	s.closeSomehow(2, "a")
	require.Equal(t, list("wall ben"), s.closings()["b"])
	s.importRecords("", rest)
	require.Equal(t, list("a rest", "b part"), s.paragraphs())
}

// An id has ended. A merge that names it comes before the night on which a newcomer took it.
func TestALateNewcomerNeitherHidesAMergeNorTiesItToTheDocumentThatLeft(t *testing.T) {
	for way := range closedHow {
		s := newSite(t)
		s.importRecords("", record{id: "a", text: list("first")}, record{id: "c", text: list("cargo")})
		s.importRecords("", record{id: "b", text: list("first"), from: list("a"), day: 1})
		s.closeSomehow(way, "b")
		s.importRecords("", record{id: "a", text: list("soup", "cargo"), from: list("a", "c"), day: 3})
		s.importRecords("", record{id: "a", text: list("soup"), day: 2})
		require.Subset(t, s.paragraphs(), list("a cargo", "a soup"))
		for _, id := range list("a", "c") {
			s.closeSomehow((way+1)%3, id)
			require.Equal(t, list(closedHow[way]), s.closings()["b"], id)
		}
	}
}

func TestAFeedUndoesAMistakenMoveByNamingTheID(t *testing.T) {
	s := newSite(t)
	s.importRecords(folderViewers + "doc:a,parent,folder:intranet\n")
	s.loadLines(versioned(1, feedLine("a", "Own text.")))
	s.loadLines(dated(1, feedLine("b", "Other text.", "a")))
	require.False(t, s.reads("ana", "a"))
	s.loadLines(versioned(1, dated(1, feedLine("a", "Own text.", "a"))))
	require.True(t, s.reads("ana", "a"))
}

func TestAReturnThatIsLoadedBeforeItsMoveStaysServedUnlessAPlainLineHasReplacedIt(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		s, first := newSite(t), record{id: "a", text: list("claim")}
		s.importRecords("", first)
		s.importRecords("", record{id: "a", text: list("claim", "edit"), from: list("b"), day: 2})
		if isReplaced {
			s.importRecords("", first)
		}
		s.importRecords("", record{id: "b", text: list("claim"), from: list("a"), day: 1})
		require.Equal(t, !isReplaced, s.live()["a"] != nil)
	}
}

// An import ends after it has recorded its moves. The next night's lines don't name them.
func TestAMoveWithoutItsTextStillClosesTheNewID(t *testing.T) {
	for way := range 8 {
		s := newSite(t)
		s.Carry = s.WritePermissions
		s.importRecords("", record{id: "a", text: list("secret", "public")})
		if way < 4 {
			s.closeSomehow(way, "a")
		}
		s.around = func(write func() error) error {
			if len(s.live()) == 0 && (way != 0 || len(s.closings()["b"]) > 0) {
				return errInterrupted
			}
			return write()
		}
		require.ErrorContains(t, s.tryRecords(record{id: "b", text: list("secret", "public"), from: list("a"), day: 1}), "interrupted")
		if s.around = nil; way == 7 {
			require.ErrorContains(t, s.Retract("a", 0), "retract")
			continue
		} else if way >= 4 {
			s.closeSomehow(way-4, "a")
		}
		s.importRecords("", record{id: "b", text: list("secret", "public")})
		if way == 3 {
			require.Equal(t, list("b public"), s.paragraphs())
		} else {
			require.Equal(t, list(closedHow[way%4]), s.closings()["b"], way)
		}
	}
}

func TestTextFromPassesOnRetractedTextInAnyOrder(t *testing.T) {
	s := newSite(t)
	s.importRecords("", record{id: "y", text: list("secret", "public")})
	s.closeSomehow(3, "y")
	quoting := func(id, from string) string {
		return fmt.Sprintf(`{"id": %q, "text_from": [%q], "chunks": [{"text": %q}]}`+"\n", id, from, prose("secret"))
	}
	s.loadLines(quoting("p", "x"), quoting("x", "y"))
	require.Equal(t, list("y public"), s.paragraphs())
}

// A feed renames a document and takes that back. Its rows come in a sync before each night's lines, or after them.
func TestARenameBackNeedsNoOperator(t *testing.T) {
	for way := range 8 {
		s := newSite(t)
		rows := func(night int, id string) {
			extra := list("", "doc:"+id+",viewer,user:cy\n", "doc:"+id+",blocked,user:ben\n", "doc:"+id+",viewer,user:cy\ndoc:"+id+",level,0\n")[way/2]
			s.syncRows(fmt.Sprintf("doc:%s,parent,folder:intranet\nfolder:legal,viewer,user:clerk%d\n", id, night) + extra)
		}
		for night, line := range []record{{id: "a"}, {id: "b", from: list("a"), day: 1}, {id: "a", from: list("b"), day: 2}, {id: "b", from: list("a"), day: 3}} {
			if line.text = list("claim"); way%2 == 0 {
				rows(night, line.id)
			}
			s.importRecords("", line)
			rows(night, line.id)
			require.Equal(t, list(line.id), s.readBy("ana", "a", "b"), "way %d, night %d", way, night)
			require.Equal(t, way/2%2 == 1, s.reads("cy", line.id), "way %d, night %d", way, night)
			require.Empty(t, s.heldByGiver())
		}
	}
}

// Each night's rows come in a sync before its lines.
func TestAMergedDocumentIsRenamedBackWithoutAnOperator(t *testing.T) {
	s, both := newSite(t), list("claim", "note")
	for night, lines := range [][]record{
		{{id: "first", text: list("claim")}, {id: "giver", text: list("note")}},
		{{id: "a", text: list("claim"), from: list("first"), day: 1}, {id: "giver", text: list("note")}},
		{{id: "a", text: both, from: list("a", "giver"), day: 2}},
		{{id: "b", text: both, from: list("a"), day: 3}},
		{{id: "a", text: both, from: list("b"), day: 4}},
	} {
		rows := fmt.Sprintf("folder:legal,viewer,user:clerk%d\n", night)
		for _, line := range lines {
			rows += "doc:" + line.id + ",parent,folder:intranet\n"
		}
		s.syncRows(rows)
		s.importRecords("", lines...)
		require.True(t, s.reads("ana", lines[0].id), "night %d", night)
	}
}
