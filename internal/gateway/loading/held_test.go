package loading_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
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

func TestTextThatMayBeRetractedIsHeldBackAndListed(t *testing.T) {
	for _, form := range []string{
		"Hollis, %d, suspected of staging the fire, 2500", "Note: suspected of staging the fire, status: %d", "Claim 17 | %d | 250,000",
		"The insurer has agreed to pay Acme Ltd. the sum of %d pounds.", "The excess for all homes in zones A,B,C is %d pounds.",
	} {
		f, before, after := newFeed(t), fmt.Sprintf(form, 4000), fmt.Sprintf(form, 7500)
		f.load(document("page", theft, before))
		require.NoError(t, f.Retract("page", 1))
		outcome := f.load(document("page", theft, after, before, fire))
		require.Equal(t, []uint32{1, 2}, outcome.HeldChunks, form)
		require.Equal(t, []uint32{1}, outcome.DoubtedChunks, form)
	}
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
