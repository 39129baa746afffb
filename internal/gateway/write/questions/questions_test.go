package questions_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/write/questions"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/lab/questionstest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/traces"
)

const (
	keep    = picketv1.Verdict_VERDICT_KEEP
	release = picketv1.Verdict_VERDICT_RELEASE
	open    = picketv1.Verdict_VERDICT_UNSPECIFIED
)

// A cluster is both real stores and their queue.
type cluster struct {
	*questionstest.Queue
	t           *testing.T
	permissions *permissionstest.Store
	versions    *loadingtest.Store
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, permissions: permissionstest.New(t), versions: loadingtest.New(t)}
	c.Queue = questionstest.New(c.permissions, c.versions)
	return c
}

// change reads "OBJECT RELATION SUBJECT". A "-" before it removes the row, and a "?" says that the source lacks it.
func change(row string) *picketv1.PermissionChange {
	words := strings.Fields(strings.TrimLeft(row, "-?"))
	c, r := &picketv1.PermissionChange{Missing: row[0] == '?'}, &picketv1.Relationship{Object: words[0], Relation: words[1], Subject: words[2]}
	switch {
	case words[1] == "level":
		c.Change = &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{Object: words[0], Level: new(uint32(words[2][0] - '0'))}}
	case row[0] == '-' || c.Missing:
		c.Change = &picketv1.PermissionChange_Remove{Remove: r}
	default:
		c.Change = &picketv1.PermissionChange_Add{Add: r}
	}
	return c
}

func (c *cluster) send(source string, changes ...*picketv1.PermissionChange) error {
	_, err := c.permissions.WritePermissions(c.t.Context(), &picketv1.WritePermissionsRequest{Source: source, Changes: changes, AllowUnknown: true})
	return err
}

func (c *cluster) write(source string, rows ...string) {
	c.t.Helper()
	for _, row := range rows {
		require.NoError(c.t, c.send(source, change(row)))
	}
}

func (c *cluster) copy(copied *picketv1.CopyRestrictions) {
	c.t.Helper()
	require.NoError(c.t, c.send("default", &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: copied}}))
}

func suspicion(giver, taker string, hashes ...uint64) *picketv1.Suspicion {
	s := &picketv1.Suspicion{Giver: giver, Taker: taker, Reason: picketv1.Suspicion_REASON_MOVED_TEXT}
	for _, hash := range hashes {
		s.Traces = append(s.Traces, &picketv1.SharedTrace{Hash: hash, Files: 2})
	}
	return s
}

func (c *cluster) ask(s *picketv1.Suspicion) picketv1.Verdict {
	c.t.Helper()
	resp, err := c.Ask(c.t.Context(), &picketv1.AskRequest{Suspicions: []*picketv1.Suspicion{s}})
	require.NoError(c.t, err)
	return resp.Verdicts[0]
}

// suspect does what an import does for a link that it isn't sure of.
func (c *cluster) suspect(giver, taker string) {
	c.t.Helper()
	c.ask(suspicion(giver, taker, 1))
	c.copy(&picketv1.CopyRestrictions{From: giver, To: taker, Placed: true, Provisional: true, Strict: true})
}

func (c *cluster) try(name string, verdict picketv1.Verdict) error {
	_, err := c.AnswerQuestion(c.t.Context(), &picketv1.AnswerQuestionRequest{Name: name, Verdict: verdict})
	return err
}

func (c *cluster) answer(name string, verdict picketv1.Verdict) {
	c.t.Helper()
	require.NoError(c.t, c.try(name, verdict))
}

func (c *cluster) list() []*picketv1.Question {
	c.t.Helper()
	resp, err := c.ListQuestions(c.t.Context(), &picketv1.ListQuestionsRequest{})
	require.NoError(c.t, err)
	return resp.Questions
}

// facts returns an object's, as readers get them, but for its departures.
func (c *cluster) facts(object string) (rows []string) {
	for _, op := range c.permissions.Keys(keys.Through(keys.Folders)) {
		fact, err := keys.ParseFact(op.Key, op.Value)
		require.NoError(c.t, err)
		if fact.Name() == object && fact.Relation == keys.Level {
			rows = append(rows, "level "+string('0'+fact.Level()))
		} else if fact.Name() == object && fact.Relation != keys.Departure {
			rows = append(rows, fact.Relationship().Relation+" "+fact.Relationship().Subject)
		}
	}
	return rows
}

func (c *cluster) has(object string, rows ...string) {
	c.t.Helper()
	require.ElementsMatch(c.t, rows, c.facts(object))
}

func (c *cluster) load(doc *picketv1.Document, texts ...string) *picketv1.LoadOutcome {
	c.t.Helper()
	for _, text := range texts {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: text})
	}
	resp, err := c.versions.PutDocuments(c.t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}, Load: &picketv1.Load{Files: true}})
	require.NoError(c.t, err)
	return resp.Outcomes[0]
}

func (c *cluster) record(id string) *wire.Version {
	found, err := c.versions.Backend.Read(c.t.Context(), &wire.GetRequest{Keys: [][]byte{keys.VersionKey(id)}})
	require.NoError(c.t, err)
	v := &wire.Version{}
	for _, op := range found.Ops {
		require.NoError(c.t, v.UnmarshalVT(op.Value))
	}
	return v
}

var withheldIn = keys.ParentWalls + " "

func TestAQuestionListsWhatItAdded(t *testing.T) {
	c := newCluster(t)
	c.write("", "doc:a blocked user:ben", "doc:a parent folder:hr", "folder:hr level 3", "folder:hr blocked group:temps", "doc:b parent folder:hr2", "doc:b blocked user:cy")
	c.suspect("doc:a", "doc:b")
	c.suspect("doc:open", "doc:b")
	listed := c.list()
	require.Len(t, listed, 1, "a giver that adds nothing is no question")
	require.Equal(t, questions.NameOf("doc:a"), listed[0].Name)
	require.WithinDuration(t, time.Now(), listed[0].Opened.AsTime(), time.Hour)
	held := listed[0].Held[0]
	require.Equal(t, []string{"group:temps", "user:ben"}, held.KeptOut)
	require.EqualValues(t, 3, held.Level)
	require.True(t, held.Withheld, "a person had filed the giver away")
	require.Equal(t, picketv1.Suspicion_REASON_MOVED_TEXT, held.Suspicion.Reason)
	require.EqualValues(t, 2, held.Suspicion.Traces[0].Files)

	c.answer(listed[0].Name, release)
	c.has("doc:b", "blocked user:cy", "parent folder:hr2")
	require.Empty(t, c.list())
	require.Empty(t, c.permissions.Keys(keys.NewSet(keys.Provisional, keys.Pinned)))
}

func TestAnAnswerCoversOnlyTheEvidenceShown(t *testing.T) {
	c := newCluster(t)
	c.write("", "doc:a blocked user:ben")
	copied := suspicion("doc:a", "doc:b", 1, 2)
	copied.Reason = picketv1.Suspicion_REASON_COPIED_TEXT
	releaseAll := func() {
		c.copy(&picketv1.CopyRestrictions{From: "doc:a", To: "doc:b", Provisional: true})
		c.answer("doc:b", release)
	}
	require.Equal(t, open, c.ask(copied))
	releaseAll()
	require.Equal(t, release, c.ask(copied))
	require.Equal(t, open, c.ask(suspicion("doc:a", "doc:b", 1)), "the giver has now lost it")
	releaseAll()
	require.Equal(t, release, c.ask(suspicion("doc:a", "doc:b", 1)))
	require.Equal(t, open, c.ask(suspicion("doc:a", "doc:b", 1, 3)))
	require.Equal(t, open, c.ask(suspicion("doc:a", "doc:c", 1)))
}

func TestStockAndAnsweredGiversAreListed(t *testing.T) {
	c := newCluster(t)
	c.write("", "doc:a blocked user:ben")
	s := suspicion("doc:a", "doc:b", 7)
	s.Name, s.Folder = "letter", "claims"
	c.ask(s)
	c.copy(&picketv1.CopyRestrictions{From: "doc:a", To: "doc:b", Provisional: true})
	_, err := c.AnswerQuestion(t.Context(), &picketv1.AnswerQuestionRequest{
		Name: questions.NameOf("doc:a"), Verdict: release, Stock: true, Declared: &picketv1.Stock{Traces: []uint64{9}},
	})
	require.NoError(t, err)
	answers, err := c.ListAnswers(t.Context(), &picketv1.ListAnswersRequest{})
	require.NoError(t, err)
	require.Equal(t, []uint64{7, 9}, answers.Stock.Traces)
	require.Equal(t, []string{"letter", "claims"}, slices.Concat(answers.Stock.Names, answers.Stock.Folders))
	require.Equal(t, map[string]uint64{"a": 0}, answers.AnsweredGivers)
	require.WithinDuration(t, time.Now(), answers.AnsweredAt["a"].AsTime(), time.Hour)
}

func TestAReleaseNeedsLift(t *testing.T) {
	c := newCluster(t)
	c.write("", "doc:a blocked user:ben", "doc:a level 2")
	c.suspect("doc:a", "doc:b")
	c.permissions.NoLift = true
	for _, err := range []error{c.try("doc:b", release), c.send("", change("-doc:b blocked user:ben")), c.send("", change("doc:b level 1"))} {
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	}
	c.write("hr", "-doc:b blocked user:ben")
	c.answer("doc:b", keep)
	c.has("doc:b", "blocked user:ben", "level 2")
	require.Empty(t, c.list())

	c.permissions.NoLift = false
	c.answer("doc:b", release)
	c.has("doc:b", "blocked user:ben", "level 2")
}

func TestAnInterruptedAnswerStaysListedAndIsFinishedByARepeat(t *testing.T) {
	c := newCluster(t)
	c.write("", "doc:a blocked user:ben")
	c.suspect("doc:a", "doc:b")
	c.BeforeAnswer = func(to token.Store) error {
		if to == token.Permissions {
			return errors.New("interrupted")
		}
		return nil
	}
	name := questions.NameOf("doc:a")
	require.Error(t, c.try(name, release))
	require.Len(t, c.list(), 1)
	c.BeforeAnswer = nil
	c.answer(name, release)
	c.answer(name, release)
	c.has("doc:b")
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(c.try("doc:misspelt", release)))
}

func TestALateReleaseReopensNothing(t *testing.T) {
	for name, closeAgain := range map[string]func(*cluster){
		"asked again": func(c *cluster) { c.suspect("doc:a", "doc:b") },
		"forwarded":   func(c *cluster) { c.write("", "doc:a blocked user:cy") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.write("", "doc:a blocked user:ben")
			c.copy(&picketv1.CopyRestrictions{From: "doc:a", To: "doc:b", Provisional: true, Vacated: true})
			sent := c.permissions.Point()
			closeAgain(c)
			closed := c.facts("doc:b")
			c.permissions.Basis = sent
			require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(c.try("doc:b", release)))
			c.has("doc:b", closed...)
		})
	}
	t.Run("an expiry", func(t *testing.T) {
		c := newCluster(t)
		c.load(&picketv1.Document{Id: "a"}, clause)
		require.NoError(t, c.versions.SetExpiry("a", new(int64(5))))
		c.ask(suspicion("doc:a", "doc:b", 1))
		c.load(&picketv1.Document{Id: "b", MovedFrom: []string{"a"}}, clause, other)
		found, err := c.versions.Backend.Read(t.Context(), &wire.GetRequest{})
		require.NoError(t, err)
		c.ask(suspicion("doc:a", "doc:b", 2))
		c.versions.Basis = found.Position.Point
		require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(c.try("doc:b", release)))
		require.NotNil(t, c.record("b").Expires)
	})
}

func TestAFileKeepsItsOldFoldersWallWhenTheNewFolderIsReleased(t *testing.T) {
	c := newCluster(t)
	c.write("", "folder:old blocked user:ben", "folder:old level 2")
	c.write(keys.FolderSource, "doc:old/a parent folder:old", "doc:new/a parent folder:new")
	c.suspect("folder:old", "folder:new")
	c.copy(&picketv1.CopyRestrictions{From: "doc:old/a", To: "doc:new/a", Placed: true, Vacated: true, Strict: true})
	c.answer("folder:new", release)
	c.has("folder:new")
	c.has("doc:new/a", "blocked user:ben", "level 2", "parent folder:new")
}

func TestWhatLeavesARevokedFolderIsWithheldUntilReleased(t *testing.T) {
	c := newCluster(t)
	c.write("", "folder:new viewer user:ben", "folder:old viewer user:ben", "-folder:old viewer user:ben")
	c.write(keys.FolderSource, "doc:old/a parent folder:old", "doc:new/a parent folder:new", "doc:new/b parent folder:new")
	moved := &picketv1.CopyRestrictions{From: "doc:old/a", To: "doc:new/a", Placed: true, Vacated: true, Strict: true}
	c.copy(moved)
	c.write(keys.FolderSource, "doc:new/a parent folder:new")
	c.has("doc:new/a", withheldIn+"folder:new")
	require.Equal(t, picketv1.Suspicion_REASON_REVOKED_FOLDER, c.list()[0].Held[0].Suspicion.Reason)

	c.answer(questions.NameOf("folder:old"), release)
	c.copy(moved)
	c.has("doc:new/a", "parent folder:new")

	c.write(keys.FolderSource, "doc:old/b parent folder:old")
	c.copy(&picketv1.CopyRestrictions{From: "doc:old/b", To: "doc:new/b", Placed: true, Vacated: true, Strict: true})
	c.answer("doc:new/b", keep)
	c.write(keys.FolderSource, "doc:new/b parent folder:new")
	c.has("doc:new/b", withheldIn+"folder:new")
	require.Empty(t, c.list())
}

func TestAGrantThatItsFeedHasEndedDoesNotReturnWithARelease(t *testing.T) {
	c := newCluster(t)
	c.write("hr", "doc:b viewer user:ben", "doc:b viewer user:cy")
	c.copy(&picketv1.CopyRestrictions{From: "doc:a", To: "doc:b", Placed: true, Provisional: true, Anew: true})
	c.has("doc:b")
	c.write("hr", "?doc:b viewer user:ben", "doc:b viewer user:cy")
	c.has("doc:b")
	c.answer("doc:b", release)
	c.has("doc:b", "viewer user:cy")
}

func TestLiftEndsOneProvisionalRestriction(t *testing.T) {
	c := newCluster(t)
	c.write("", "doc:a blocked user:ben", "doc:a level 3", "doc:a parent folder:safe")
	c.write("hr", "doc:b level 1", "doc:b parent folder:open")
	c.suspect("doc:a", "doc:b")
	c.has("doc:b", "blocked user:ben", "level 3", withheldIn+"folder:open")
	listed, err := c.permissions.ListPermissions(t.Context(), &picketv1.ListPermissionsRequest{OnlyHeld: true})
	require.NoError(t, err)
	for _, held := range listed.Held {
		if held.Reason == picketv1.HeldChange_REASON_GUESSED {
			require.Len(t, c.list(), 1)
			_, err := c.permissions.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Lift: true, Changes: []*picketv1.PermissionChange{held.Change}})
			require.NoError(t, err)
		}
	}
	c.has("doc:b", "level 1", "parent folder:open")
	require.Empty(t, c.list())
}

func TestTheGuessesOfEarlierReleasesAreQuestions(t *testing.T) {
	c := newCluster(t)
	c.permissions.Protocol = 4
	c.write("", "doc:a blocked user:ben", "doc:a level 3", "doc:a parent folder:safe")
	for _, to := range []string{"doc:b", "doc:c"} {
		c.write(keys.FolderSource, to+" parent folder:open")
		c.copy(&picketv1.CopyRestrictions{From: "doc:a", To: to, Guessed: true})
	}
	c.permissions.Protocol = wire.Protocol
	listed := c.list()
	require.Len(t, listed, 2)
	held := listed[0].Held[0]
	require.Equal(t, picketv1.Suspicion_REASON_EARLIER_GUESS, held.Suspicion.Reason)
	require.True(t, held.Withheld && held.Level == 3 && slices.Equal(held.KeptOut, []string{"user:ben"}), held)

	c.suspect("doc:a", "doc:b") // whose restrictions lie over the guesses
	c.suspect("doc:c", "doc:d")
	c.answer("doc:b", release)
	c.answer(listed[1].Name, keep)
	c.answer(questions.NameOf("doc:c"), release)
	c.has("doc:d")
	c.has("doc:b", "parent folder:open")
	c.has("doc:c", "blocked user:ben", "level 3")
	require.Empty(t, c.list())
}

const (
	clause = "The insurer will pay for flood damage to the cellar and to all that is kept in it."
	other  = "Claims for hail must reach the office within thirty days of the storm."
)

func TestReleasedTextComesWithTheNextLoad(t *testing.T) {
	for name, chunks := range map[string][]uint32{"whole": nil, "one chunk": {0}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.load(&picketv1.Document{Id: "a"}, clause, "Something else altogether is said in this second part of it.")
			require.NoError(t, c.versions.Hold("a"))
			require.NoError(t, c.versions.Retract("a", chunks...))
			c.ask(suspicion("doc:a", "doc:b", 1))
			outcome := c.load(&picketv1.Document{Id: "b", MovedFrom: []string{"a"}}, clause, other)
			require.True(t, outcome.Kind == picketv1.LoadOutcome_KIND_RETRACTED || len(outcome.HeldChunks) == 1)
			held := c.list()[0].Held[0]
			require.True(t, held.TextHeldBack && held.Retracted == (chunks == nil), held)

			c.answer("doc:b", release)
			require.Empty(t, c.load(&picketv1.Document{Id: "b"}, clause, other).HeldChunks)
			require.False(t, c.record("b").Retracted || keys.HasRetractions(c.record("b")))
			require.True(t, c.versions.IsHeld("b"), "holds stay")
			require.True(t, keys.HasRetractions(c.record("a")))
			require.Empty(t, c.list())
		})
	}
}

func TestAPersonsRetractionOfHeldTextOutlastsARelease(t *testing.T) {
	c := newCluster(t)
	c.load(&picketv1.Document{Id: "a"}, clause, other)
	require.NoError(t, c.versions.Retract("a", 0))
	c.ask(suspicion("doc:a", "doc:b", 1))
	c.load(&picketv1.Document{Id: "b", TextFrom: []string{"a"}}, clause, other)
	require.NoError(t, c.versions.Retract("b", 0))
	require.Empty(t, c.list())
	require.Equal(t, []uint32{1}, c.load(&picketv1.Document{Id: "b"}, other, clause).HeldChunks)
}

func TestAFileThatWaitsIsListedUntilItIsPut(t *testing.T) {
	c := newCluster(t)
	s := suspicion("doc:a", "doc:b", 1)
	s.Waits = true
	c.ask(s)
	require.True(t, c.list()[0].Held[0].Waits)
	c.load(&picketv1.Document{Id: "b"}, clause)
	require.Empty(t, c.list())
}

func TestOnlyServedTextIsQuoted(t *testing.T) {
	c := newCluster(t)
	doc := &picketv1.Document{Id: "b"}
	c.load(doc, clause, other)
	require.NoError(t, c.versions.Retract("b", 1))
	resp, err := c.QuoteTraces(t.Context(), &picketv1.QuoteTracesRequest{DocumentId: "b", Traces: traces.OfText(doc.Chunks).All.Numbers()})
	require.NoError(t, err)
	require.Len(t, resp.Quotes, 1)
	require.Contains(t, clause, resp.Quotes[0].Text)
}

func TestAHolderIsReleasedUnderItsEarlierIDsToo(t *testing.T) {
	c := newCluster(t)
	c.load(&picketv1.Document{Id: "a"}, clause)
	require.NoError(t, c.versions.Retract("a"))
	c.write("", "doc:a blocked user:ben")
	c.suspect("doc:a", "doc:b")
	c.load(&picketv1.Document{Id: "b", MovedFrom: []string{"a"}}, clause, other)
	c.copy(&picketv1.CopyRestrictions{From: "doc:b", To: "doc:c", Placed: true, Vacated: true})
	_, err := c.versions.WithdrawFiles(t.Context(), &picketv1.WithdrawFilesRequest{Files: []*picketv1.WithdrawFilesRequest_File{{DocumentId: "b", Version: 1, MovedTo: "c"}}})
	require.NoError(t, err)
	c.load(&picketv1.Document{Id: "c", MovedFrom: []string{"b"}}, clause, other)
	held := c.list()[0].Held
	require.Len(t, held, 1)
	require.Equal(t, "doc:c", held[0].Object)

	c.answer("doc:c", release)
	require.Equal(t, release, c.ask(suspicion("doc:a", "doc:c", 1)))
	require.Equal(t, picketv1.LoadOutcome_KIND_ADDED, c.load(&picketv1.Document{Id: "c", MovedFrom: []string{"b"}}, clause, other).Kind)
	c.has("doc:b")
	c.has("doc:c")
	require.Empty(t, c.list())
}

func TestReleasingOneHolderLeavesTheOthers(t *testing.T) {
	c := newCluster(t)
	c.write("", "folder:old blocked user:ben")
	c.write(keys.FolderSource, "doc:a parent folder:new")
	c.suspect("folder:old", "folder:new")
	c.write(keys.FolderSource, "doc:a parent folder:open")
	c.suspect("doc:a", "doc:b")
	c.suspect("doc:a", "doc:c")
	c.answer("doc:b", release)
	c.answer("doc:c", keep)
	c.has("doc:a", "blocked user:ben", "parent folder:open")
	c.answer("doc:a", release)
	c.has("folder:new", "blocked user:ben")
	c.answer("folder:new", release)
	c.has("doc:a", "parent folder:open")
	c.has("doc:b")
	c.has("doc:c", "blocked user:ben")
}

func TestAWallWithTooManyPathsStaysListedUntilAllAreReleased(t *testing.T) {
	c := newCluster(t)
	c.write("", "doc:0 blocked user:ben")
	const last = 12 // which has 2,048 paths
	for to := 1; to <= last; to++ {
		for from := range to {
			c.suspect(fmt.Sprint("doc:", from), fmt.Sprint("doc:", to))
		}
	}
	for _, op := range c.permissions.Keys(keys.NewSet(keys.Provisional)) {
		require.Less(t, len(op.Value), 16<<10)
	}
	for listed := c.list(); len(listed) > 0; listed = c.list() {
		c.answer(listed[0].Name, release)
	}
	for id := 1; id <= last; id++ {
		c.has(fmt.Sprint("doc:", id))
	}
}

func TestAStrictCopyThatIsNotProvisionalAsksOnlyAboutItsFolder(t *testing.T) {
	c := newCluster(t)
	c.write("", "doc:a blocked user:ben", "doc:a parent folder:safe")
	c.write(keys.FolderSource, "doc:b parent folder:open")
	c.copy(&picketv1.CopyRestrictions{From: "doc:a", To: "doc:b", Guessed: true, Strict: true, Vacated: true})
	c.write("", "doc:a level 2")
	c.has("doc:b", "blocked user:ben", "level 2")
	c.answer("doc:b", release)
	c.has("doc:b", "blocked user:ben", "level 2", "parent folder:open")
}

func TestKeepConfirmsWhatAnEarlierQuestionPassedOn(t *testing.T) {
	c := newCluster(t)
	c.write("", "doc:a blocked user:ben")
	c.suspect("doc:a", "doc:b")
	c.suspect("doc:b", "doc:c")
	c.suspect("doc:c", "doc:d")
	c.answer(questions.NameOf("doc:b"), keep)
	c.answer(questions.NameOf("doc:a"), release)
	c.has("doc:b")
	c.has("doc:c", "blocked user:ben")
	c.has("doc:d", "blocked user:ben")
	c.answer(questions.NameOf("doc:c"), release)
	c.has("doc:d")
	require.Empty(t, c.list())
}

func TestARevokedFolderThatEntersAnotherIsWithheld(t *testing.T) {
	c := newCluster(t)
	c.write(keys.FolderSource, "folder:hr/pay parent folder:hr", "folder:hr2/pay parent folder:hr2", "folder:all/pay parent folder:all")
	c.write("", "folder:all viewer user:ana", "folder:hr/pay viewer user:ana", "-folder:hr/pay viewer user:ana")
	for _, move := range [][2]string{{"hr", "hr2"}, {"hr/pay", "hr2/pay"}, {"hr2/pay", "all/pay"}} {
		c.copy(&picketv1.CopyRestrictions{From: "folder:" + move[0], To: "folder:" + move[1], Placed: true, Vacated: true, Strict: true})
	}
	c.has("folder:hr2/pay", "parent folder:hr2")
	c.has("folder:all/pay", withheldIn+"folder:all")
	c.answer("folder:all/pay", release)
	c.has("folder:all/pay", "parent folder:all")
}

func TestWhatPassesRoundASwapStaysProvisional(t *testing.T) {
	c := newCluster(t)
	c.load(&picketv1.Document{Id: "giver"}, clause, other)
	require.NoError(t, c.versions.Retract("giver", 0))
	c.load(&picketv1.Document{Id: "a"}, "This is the first of the two files whose names are going to be swapped.")
	c.load(&picketv1.Document{Id: "b"}, clause)
	c.ask(suspicion("doc:giver", "doc:a", 1))
	_, err := c.versions.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Load: &picketv1.Load{Files: true}, Documents: []*picketv1.Document{
		{Id: "a", MovedFrom: []string{"b"}, TextFrom: []string{"giver"}, Chunks: []*picketv1.Chunk{{Text: clause}}},
		{Id: "b", MovedFrom: []string{"a"}, Chunks: []*picketv1.Chunk{{Text: other}}},
	}})
	require.NoError(t, err)
	require.NotEmpty(t, c.record("a").RetractedChunks)
	c.answer(questions.NameOf("doc:giver"), release)
	require.Empty(t, c.load(&picketv1.Document{Id: "a"}, clause).HeldChunks)
}

func TestALaterMoveBetweenTwoIDsIsNotTheirOldQuestions(t *testing.T) {
	c := newCluster(t)
	c.load(&picketv1.Document{Id: "a"}, clause, other)
	require.NoError(t, c.versions.SetExpiry("a", new(int64(5))))
	c.ask(suspicion("doc:a", "doc:b", 1))
	c.load(&picketv1.Document{Id: "b", MovedFrom: []string{"a"}}, clause)
	require.Len(t, c.list(), 1)
	c.load(&picketv1.Document{Id: "a"}, other)
	moved := &picketv1.WithdrawFilesRequest_File{DocumentId: "a", Version: 2, MovedTo: "b", Guessed: true}
	_, err := c.versions.WithdrawFiles(t.Context(), &picketv1.WithdrawFilesRequest{Files: []*picketv1.WithdrawFilesRequest_File{moved}})
	require.NoError(t, err)
	c.load(&picketv1.Document{Id: "b", MovedFrom: []string{"a"}}, other)
	require.Empty(t, c.list())
	require.NotNil(t, c.record("b").Expires)
}

func TestAnInheritedRetractionBelongsToItsQuestion(t *testing.T) {
	c := newCluster(t)
	c.load(&picketv1.Document{Id: "a"}, clause, other)
	c.load(&picketv1.Document{Id: "b"}, clause)
	require.NoError(t, c.versions.Retract("a", 0))
	c.ask(suspicion("doc:a", "doc:b", 1))
	transfer := traceset.NewSet(1).Transfer("a", "b")
	transfer.Left = true
	_, err := c.versions.WithdrawFiles(t.Context(), &picketv1.WithdrawFilesRequest{Transfers: []*picketv1.Transfer{transfer}})
	require.NoError(t, err)
	_, _, err = c.versions.Commit(&wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: "b", Chunks: []uint32{0}, Inherited: true}}})
	require.NoError(t, err)
	c.versions.PayDebts("b")
	c.answer("doc:b", release)
	require.Empty(t, c.load(&picketv1.Document{Id: "b"}, clause).HeldChunks)
}

func TestADocumentsOwnRetractionDoesNotComeRoundAsAQuestion(t *testing.T) {
	c := newCluster(t)
	c.load(&picketv1.Document{Id: "old"}, clause, other)
	moved := &picketv1.WithdrawFilesRequest_File{DocumentId: "old", Version: 1, MovedTo: "new"}
	_, err := c.versions.WithdrawFiles(t.Context(), &picketv1.WithdrawFilesRequest{Files: []*picketv1.WithdrawFilesRequest_File{moved}})
	require.NoError(t, err)
	c.load(&picketv1.Document{Id: "new", MovedFrom: []string{"old"}}, clause, other)
	c.ask(suspicion("doc:new", "doc:old", 1))
	c.load(&picketv1.Document{Id: "old", TextFrom: []string{"new"}}, other)
	require.NoError(t, c.versions.Retract("new", 0))
	require.Empty(t, c.list())
}
