package loading_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/lab/questionstest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func (f feed) putPlain(doc *picketv1.Document, reinstate bool) {
	f.t.Helper()
	doc.Reinstate = reinstate
	f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}})
}

func withTitle(title string, texts ...string) *picketv1.Document {
	doc := document("page", texts...)
	doc.Title = title
	return doc
}

// release answers the one open question, which must be about some chunks of a document.
func (f feed) release(id string, chunks ...uint32) {
	f.t.Helper()
	queue := questionstest.New(permissionstest.New(f.t), f.Store)
	listed, err := queue.ListQuestions(f.t.Context(), &picketv1.ListQuestionsRequest{})
	require.NoError(f.t, err)
	require.Len(f.t, listed.Questions, 1)
	suspicion := listed.Questions[0].Held[0].Suspicion
	require.Equal(f.t, picketv1.Suspicion_REASON_DOUBTED_TEXT, suspicion.Reason)
	require.Equal(f.t, chunks, suspicion.Chunks)
	_, err = queue.AnswerQuestion(f.t.Context(), &picketv1.AnswerQuestionRequest{Name: "doc:" + id, Verdict: picketv1.Verdict_VERDICT_RELEASE})
	require.NoError(f.t, err)
}

func TestTextThatMayBeRetractedIsListedAndServedForGoodAfterOneRelease(t *testing.T) {
	for _, form := range []string{
		"Hollis, %d, suspected of staging the fire, 2500", "Note: suspected of staging the fire, status: %d", "Claim 17 | %d | 250,000",
		"The insurer has agreed to pay Acme Ltd. the sum of %d pounds.", "The excess for all homes in zones A,B,C is %d pounds.",
		"The insurer has agreed to pay Mr. Hollis the sum of %d pounds.", "The wording covers fire, flood … Acme pays %d pounds.",
		"The excess under sections 4(a),4(b),4(c) is %d pounds.", "The trial found a clear effect (n=120, p=0.03, mean=%d).",
		"The limit in the file Policy.PDF is %d pounds.", "Die Selbstbeteiligung beträgt max.\u00a0EUR %d.",
		"The insurer pays for glass, tiles, equip., up to %d pounds.",
	} {
		f, before, after := newFeed(t), fmt.Sprintf(form, 4000), fmt.Sprintf(form, 7500)
		f.load(document("page", theft, before))
		require.NoError(t, f.Retract("page", 1))
		outcome := f.load(document("page", theft, after, before, fire))
		require.Equal(t, []uint32{1, 2}, outcome.HeldChunks, form)
		require.Equal(t, []uint32{1}, outcome.DoubtedChunks, form)

		f.release("page", 1)
		require.Equal(t, []uint32{2}, f.load(document("page", theft, after, before, fire)).HeldChunks, "%s: what is retracted stays so", form)
		require.Empty(t, f.load(document("page", after, flood)).HeldChunks, form)
		require.Equal(t, []uint32{1}, f.load(document("page", after, fmt.Sprintf(form, 9000))).DoubtedChunks, "%s: other text is asked about", form)
	}
}

func TestNewTextBesideAnEarlierReleasesMarkIsServedAfterOneRelease(t *testing.T) {
	const row = "Claim 17 | Open | " + remark
	f := newFeed(t)
	retractAsEarlier(f, document("claim", intro, row), remark)
	require.Equal(t, []uint32{1}, f.load(document("claim", intro, prose)).HeldChunks)
	f.release("claim", 1)
	require.Empty(t, f.load(document("claim", intro, prose)).HeldChunks)
	f.putPlain(document("claim", prose, intro), false)
	require.Equal(t, []uint32{2}, f.load(document("claim", intro, prose, remark)).HeldChunks)
}

func TestAReinstatedTitleStaysSo(t *testing.T) {
	const title, signed = "Letter on subsidence from Marta Kowalski", "The roof was seen on Monday. Marta Kowalski."
	for name, reinstate := range map[string]func(feed){
		"by a put": func(f feed) { f.putPlain(withTitle(title, theft, fire), true) },
		"by a load": func(f feed) {
			req := loadOf("feed", withTitle(title, theft, fire))
			_, req.Load.ReinstateThrough = f.now()
			f.send(req)
		},
	} {
		f := newFeed(t)
		f.putPlain(withTitle(title, theft, signed), false)
		require.NoError(t, f.Retract("page", 1))
		f.putPlain(withTitle(title, theft, fire), true)
		require.True(t, keys.TitleWithheld("page", f.record("page")), "every correction says reinstate")
		reinstate(f)
		require.False(t, keys.TitleWithheld("page", f.record("page")), name)
		f.putPlain(withTitle(title, theft), false)
		require.False(t, keys.TitleWithheld("page", f.record("page")), name)
		require.Equal(t, []uint32{1}, f.load(withTitle(title, theft, "The roof was seen on Monday.")).HeldChunks, name)
	}
}

func TestACorrectionThatKeepsAClauseLiftsNoTitle(t *testing.T) {
	const title, form = "Quillon staged the fire", "## Quillon staged the fire\n\nIf the police agree with us, we pay %d pounds."
	f := newFeed(t)
	f.putPlain(withTitle(title, theft, fmt.Sprintf(form, 4000)), false)
	require.NoError(t, f.Retract("page", 1))
	f.putPlain(withTitle(title, theft, "If the police agree with us, we pay nothing."), true)
	require.True(t, keys.TitleWithheld("page", f.record("page")))
}

// Release 0.1.2 cleared a title that a served chunk had, and didn't remember that a retracted heading had it too.
func TestATitleThatAnEarlierReleaseClearedIsDoubtedOnceNoChunkHasIt(t *testing.T) {
	const title = "Quillon staged the fire"
	for contents, want := range map[string]bool{"Contents: " + title: true, fire: false} {
		f := newFeed(t)
		page := withTitle(title, theft, remark)
		retractAsEarlier(f, page, fire)
		f.load(withTitle(title, theft, contents))
		f.Rewrite("page", func(v *wire.Version) {
			v.RetractedChunks, v.Marked, v.TitleCheck, v.RetractedTitles, v.DoubtedTitles = nil, 0, &wire.TitleCheck{}, nil, nil
		})
		f.load(withTitle(title, theft))
		require.Equal(t, want, keys.TitleWithheld("page", f.record("page")))
		require.False(t, f.record("page").TitleCheck.GetRetracted(), "a title in doubt isn't erased")
	}
}

// With the old sketch, every import would find that the file has just lost its text, and pass the retraction on again.
func TestMarksThatComeLateLeaveTheSketchOfTheFileAsItIsNow(t *testing.T) {
	f := newFeed(t)
	loadFile := func(texts ...string) {
		req := loadOf("", document("a.md", texts...))
		req.Load.Files = true
		f.send(req)
	}
	loadFile(flood, fire, theft)
	f.IndexDown = true
	require.NoError(t, f.Retract("a.md"))
	f.IndexDown = false
	late := f.MarkRetracted(t.Context(), []string{"a.md"}, nil)
	loadFile(flood)
	present := f.record("a.md").Sketch
	require.NotEqual(t, present, late[0].Learned.Sketch)
	_, _, err := f.Commit(&wire.VersionCommand{Notes: late})
	require.NoError(t, err)
	require.Equal(t, present, f.record("a.md").Sketch)
}

// The first retraction has the sentence only as a part, and the second has all of it.
func TestAReleaseDoesNotOutliveARetractionOfTheSameText(t *testing.T) {
	const later = "the insurer admits the claim."
	f := newFeed(t)
	f.load(document("page", theft, "If the roof has leaked, "+later))
	require.NoError(t, f.Retract("page", 1))
	require.Equal(t, []uint32{1}, f.load(document("page", theft, later)).DoubtedChunks)
	f.release("page", 1)
	require.Empty(t, f.load(document("page", theft, later)).HeldChunks)

	require.NoError(t, f.Retract("page", 1))
	outcome := f.load(document("page", theft, later, fire))
	require.Equal(t, []uint32{1}, outcome.HeldChunks)
	require.Empty(t, outcome.DoubtedChunks)
}

func TestAWholeRetractedSentenceOrRowIsNoQuestion(t *testing.T) {
	const secret, row = "Quillon started the warehouse fire himself.", "Claim 17 | Hollis | arson"
	for before, after := range map[string]string{
		"Open claim\n" + secret:                 "Closed claim\n" + secret,
		"Note: " + secret:                       "Remark: " + secret,
		"Hollis lied to us. " + secret:          "We came on Monday. " + secret,
		"Hollis has lied to us. " + secret:      "Hollis has lied to us. The rest is unknown.",
		"Claim 16 | Jones | hail\n" + row:       row + "\nClaim 19 | Smith | flood",
		"Claim 17\tHollis\tarson\n18\tLi\thail": "19\tSmith\tflood\nClaim 17\tHollis\tarson",
	} {
		f := newFeed(t)
		f.load(document("page", theft, before))
		require.NoError(t, f.Retract("page", 1))
		outcome := f.load(document("page", theft, after))
		assert.Equal(t, []uint32{1}, outcome.HeldChunks, after)
		assert.Empty(t, outcome.DoubtedChunks, after)
	}
}

func TestAReleaseSaysNothingOfALaterRetraction(t *testing.T) {
	const released = "If the roof has leaked, Hollis is suspected of arson."
	for name, retract := range map[string]func(feed){
		"of the chunk, before it is served": func(f feed) { require.NoError(t, f.Retract("page", 1)) },
		"of another of its clauses, while it is away": func(f feed) {
			f.load(document("page", theft, "In short, Hollis is suspected of arson."))
			require.NoError(t, f.Retract("page", 1))
		},
	} {
		f := newFeed(t)
		f.load(document("page", theft, "If the roof has leaked, we pay."))
		require.NoError(t, f.Retract("page", 1))
		f.load(document("page", theft, released))
		f.release("page", 1)
		retract(f)
		assert.Equal(t, []uint32{1}, f.load(document("page", theft, released, fire)).DoubtedChunks, name)

		f.release("page", 1)
		require.Empty(t, f.load(document("page", theft, released, fire)).HeldChunks, name)
		require.NoError(t, f.Retract("page", 2))
		require.Empty(t, f.load(document("page", theft, released, flood)).HeldChunks, "what is served isn't asked about again")
		require.Empty(t, f.load(document("page", released, flood)).HeldChunks, name)
	}
}

func TestASentenceBetweenStopsAfterShortWordsIsNoDoubt(t *testing.T) {
	const secret = " Hollis started the warehouse fire and lied to us. "
	f := newFeed(t)
	f.load(document("page", theft, "The police wrote to us."+secret+"The case is open."))
	require.NoError(t, f.Retract("page", 1))
	outcome := f.load(document("page", theft, "The broker has come back to us."+secret+"Nothing more is known."))
	require.Equal(t, []uint32{1}, outcome.HeldChunks)
	require.Empty(t, outcome.DoubtedChunks)
}

// A gateway paces the verdicts that give a shard work, and no others.
func TestAVerdictSaysWhetherItsDocumentIsIndexedAgain(t *testing.T) {
	f := newFeed(t)
	ids := []string{"innocent", "titled", "headless", "whole"}
	for _, id := range ids {
		d := document(id, flood, fire, theft)
		if d.Title = "Motor wording"; id == "titled" {
			d.Title = fire
		}
		f.send(loadOf("", d))
	}
	f.IndexDown = true
	require.NoError(t, errors.Join(f.Retract("innocent", 1), f.Retract("titled", 1), f.Retract("headless", 0), f.Retract("whole")))
	f.IndexDown = false
	_, reindexed := f.Judge(t.Context(), ids, nil)
	require.ElementsMatch(t, []string{"titled", "headless"}, reindexed)
}
