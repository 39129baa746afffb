package importer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/wire"
)

// The protocols of releases 0.3.0 and 0.3.1.
const protocol030, protocol031 = wire.LoadsProtocol - 1, wire.LoadsProtocol

// newEarlierSite lets ana and ben read some ids.
func newEarlierSite(t *testing.T, protocol uint32, ids ...string) *site {
	s := newSiteOver(t, loadingtest.NewAt(t, protocol))
	rows := "folder:claims,viewer,user:ana\nfolder:claims,viewer,user:ben\n"
	for _, id := range ids {
		rows += "doc:" + id + ",parent,folder:claims\n"
	}
	s.syncRows(rows)
	return s
}

// loadAsEarlier commits some lines as the gateways of releases 0.3.0 and 0.3.1 did. Only the latter sent stays_at.
func (s *site) loadAsEarlier(protocol uint32, lines ...record) {
	req, reusedAt := &picketv1.PutDocumentsRequest{Load: &picketv1.Load{}}, map[string]int64{}
	for _, line := range lines {
		req.Documents = append(req.Documents, record{id: line.id, text: line.text}.document())
		if !slices.Contains(line.from, line.id) {
			reusedAt[line.id] = feedmoves.TimeOf(line.document().GetMovedAt())
		}
	}
	s.Amend = func(cmd *wire.VersionCommand) {
		for i, put := range cmd.Puts {
			at := feedmoves.TimeOf(lines[i].document().GetMovedAt())
			put.ReusesAt = reusedAt[put.Id]
			for _, from := range lines[i].from {
				if from != put.Id {
					put.MovedFrom = append(put.MovedFrom, from)
					put.Moves = append(put.Moves, &wire.VersionCommand_Move{From: from, At: at, Until: reusedAt[from]})
				} else if protocol == protocol031 {
					put.StaysAt = at
				}
			}
		}
	}
	_, err := s.PutDocuments(s.t.Context(), req)
	require.NoError(s.t, err)
	s.Amend = nil
}

func (s *site) finalize() {
	for _, protocol := range []uint32{protocol031, wire.RulesProtocol} {
		s.Raise(protocol)
		s.Upgrade()
	}
}

func (s *site) readBy(user string, ids ...string) []string {
	return s.readable(s.mirrored(), user, ids...)
}

func TestUntilFinalizeNoMoveIsTakenAndNoOldIDServed(t *testing.T) {
	s := newEarlierSite(t, protocol031, "a", "b", "c")
	s.loadAsEarlier(protocol031, record{id: "a", text: list("claim")})
	s.loadAsEarlier(protocol031, record{id: "b", text: list("claim"), from: list("a"), day: 1})
	require.Equal(t, list("b"), s.readBy("ana", "a", "b", "c"))

	move := record{id: "c", text: list("claim"), from: list("b"), day: 2}
	_, err := s.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Load: &picketv1.Load{}, Documents: []*picketv1.Document{move.document()}})
	require.Equal(t, refusal.NotUpgraded, refusal.ReasonOf(err))
	s.writeText("acl.csv", "doc:b,blocked,user:ben\n")
	require.ErrorContains(t, s.tryRecords(move), "picket upgrade finalize")
	_, err = s.try(importer.Options{}, "feed.jsonl", "acl.csv")
	require.ErrorContains(t, err, "picket upgrade finalize")
	require.Empty(t, s.readBy("ben", "a", "b", "c"), "its other restrictions apply")
	require.ErrorContains(t, s.tryRecords(record{id: "a", text: list("newcomer")}), "ID_ENDED")

	s.Raise(wire.RulesProtocol)
	_, err = s.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{record{id: "a", text: move.text}.document()}})
	require.Equal(t, refusal.CatchingUp, refusal.ReasonOf(err), "a put waits until the old ids have ended")
	s.Upgrade()
	s.importRecords("", move)
	require.Equal(t, list("c claim"), s.paragraphs())
}

// Release 0.3.0 linked a merge to the document that an id had before it was reused.
func TestTheUpgradeEndsIDsByTheirMovesAndNotTheirLinks(t *testing.T) {
	s := newEarlierSite(t, protocol030, "a", "b", "c")
	s.loadAsEarlier(protocol030, record{id: "a", text: list("other")})
	s.loadAsEarlier(protocol030, record{id: "b", text: list("other"), from: list("a"), day: 1}, record{id: "a", text: list("secret"), day: 1})
	s.loadAsEarlier(protocol030, record{id: "c", text: list("secret", "other"), from: list("a", "b"), day: 2})
	s.finalize()
	require.Equal(t, list("c"), s.readBy("ben", "a", "b", "c"))
	s.closeSomehow(1, "a")
	require.Equal(t, list("expired"), s.closings()["c"])
}

func TestAReusedIDKeepsItsDocumentAcrossTheUpgrade(t *testing.T) {
	s := newEarlierSite(t, protocol031, "first", "a", "b")
	moved, newcomer := record{id: "b", text: list("claim"), from: list("a"), day: 2}, record{id: "a", text: list("newcomer"), day: 2}
	s.loadAsEarlier(protocol031, record{id: "first", text: moved.text})
	s.loadAsEarlier(protocol031, record{id: "a", text: moved.text, from: list("first"), day: 1})
	s.loadAsEarlier(protocol031, moved, newcomer)
	s.finalize()
	newcomer.text = append(newcomer.text, "edit")
	s.importRecords("", moved, newcomer)
	s.refuses(list("a"), record{id: "a", text: moved.text})
	require.Equal(t, list("a edit", "a newcomer", "b claim"), s.paragraphs())

	t.Log("a repeat of the move that gains the newcomer's text is a question")
	s.Carry = s.WritePermissions
	s.closeSomehow(2, "a")
	require.Equal(t, list("b"), s.readBy("ben", "a", "b"))
	moved.text = append(moved.text, "edit")
	s.importRecords("", moved)
	require.Empty(t, s.readBy("ben", "a", "b"))
	require.Contains(t, s.heldByGiver()["doc:a"], "doc:b")

	s.closeSomehow(0, "first")
	require.Equal(t, list("a edit", "a newcomer"), s.paragraphs(), "its first id passes the newcomer by")
}

// Release 0.3.0 didn't record that the rest of a split had named its own id.
func TestARestThatMayBeAnOldIDIsListedUntilItsLineOrAnAnswer(t *testing.T) {
	rest := record{id: "claim", text: list("rest"), from: list("claim"), day: 2}
	for how, readers := range map[string][]string{
		"its line": list("ana", "ben"), "a release": list("ana"), "a keep": nil, "the part's retraction": nil, "the part's expiry, and a release": nil,
	} {
		s := newEarlierSite(t, protocol030, "claim", "annex")
		s.loadAsEarlier(protocol030, record{id: "claim", text: list("rest", "part")})
		s.loadAsEarlier(protocol030, rest, record{id: "annex", text: list("part"), from: list("claim"), day: 2})
		s.closeSomehow(2, "annex")
		s.finalize()
		require.Equal(t, list("annex"), s.readBy("ana", "claim", "annex"))
		require.Contains(t, s.live(), "claim", "its text is kept")
		require.Equal(t, map[string][]string{"doc:annex": list("doc:claim")}, s.heldByGiver())

		switch how {
		case "its line":
			s.importRecords("", rest)
		case "a keep":
			_, err := s.AnswerQuestion(t.Context(), &picketv1.AnswerQuestionRequest{Name: "doc:claim", Verdict: picketv1.Verdict_VERDICT_KEEP})
			require.NoError(t, err)
			require.NotContains(t, s.live(), "claim")
		case "the part's retraction":
			s.closeSomehow(0, "annex")
			require.Empty(t, s.live())
			s.releaseDocument("claim")
		case "the part's expiry, and a release":
			s.closeSomehow(1, "annex")
			s.releaseDocument("claim")
			require.Contains(t, s.closings()["claim"], "expired")
			continue
		default:
			s.releaseDocument("claim")
		}
		for _, user := range list("ana", "ben") {
			require.Equal(t, slices.Contains(readers, user), s.reads(user, "claim"), "%s: %s", how, user)
		}
		require.Empty(t, s.heldByGiver(), how)
	}
}

// The rest of a split came on a plain line, and its part in the next import. An id that was never edited is no rest.
func TestTheUpgradeListsAnIDThatWasEditedBeforeItsMove(t *testing.T) {
	for _, isEdited := range []bool{false, true} {
		s := newEarlierSite(t, protocol031, "claim", "annex")
		s.loadAsEarlier(protocol031, record{id: "claim", text: list("rest", "part")})
		if isEdited {
			s.loadAsEarlier(protocol031, record{id: "claim", text: list("rest")})
		}
		s.loadAsEarlier(protocol031, record{id: "annex", text: list("part"), from: list("claim"), day: 2})
		s.finalize()
		require.Equal(t, list("annex"), s.readBy("ana", "claim", "annex"))
		require.Equal(t, isEdited, s.live()["claim"] != nil)
		require.Equal(t, isEdited, len(s.heldByGiver()) > 0)
	}
}

// A stale feed has edited an old id, and a chunk that it has was retracted at the new id before the upgrade.
func TestTheReleaseOfAListedIDServesNoTextThatWasRetractedWhereItWent(t *testing.T) {
	s, text := newEarlierSite(t, protocol030, "a", "b"), list("secret", "public")
	s.loadAsEarlier(protocol030, record{id: "a", text: text})
	s.loadAsEarlier(protocol030, record{id: "b", text: text, from: list("a"), day: 1})
	s.closeSomehow(3, "b")
	s.loadAsEarlier(protocol030, record{id: "a", text: list("secret", "public", "edit")})
	s.finalize()
	require.Equal(t, map[string][]string{"doc:b": list("doc:a")}, s.heldByGiver())
	s.releaseDocument("a")
	require.NotContains(t, s.paragraphs(), "a secret")
}

// A feed has deleted the rest of a split before the upgrade, and repeats the night of the split after it.
func TestARestThatWasDeletedBeforeTheUpgradeStaysOut(t *testing.T) {
	s := newEarlierSite(t, protocol031, "a", "b")
	night := []record{{id: "a", text: list("rest"), from: list("a"), day: 2}, {id: "b", text: list("part"), from: list("a"), day: 2}}
	s.loadAsEarlier(protocol031, record{id: "a", text: list("rest", "part")})
	s.loadAsEarlier(protocol031, night...)
	s.loadLines(`{"id": "a", "deleted": true}` + "\n")
	s.finalize()
	s.sendsEndedIDs = true
	s.importRecords("", night...)
	require.Equal(t, list("b part"), s.paragraphs())
}
