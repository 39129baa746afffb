package loading_test

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

func wikiPage(title, value string, texts ...string) *picketv1.Document {
	doc := document("page", texts...)
	doc.Title, doc.Metadata = title, map[string]string{"value": value}
	return doc
}

func TestAWithheldTitleIsWithheldInAnAddress(t *testing.T) {
	const title = "Müller set the fire"
	for path, want := range map[string]bool{
		url.PathEscape(title) + "?zoom=100%": true, url.PathEscape(url.PathEscape(title)): true, url.PathEscape("Müller saw the fire"): false,
	} {
		f, address := newFeed(t), "https://wiki.example/"+path
		f.load(wikiPage(title, address, title, theft))
		require.NoError(t, f.Retract("page", 0))
		require.Equal(t, want, f.withheld("page").Has(address), address)
		f.load(wikiPage(title, address+"#top", theft))
		require.Equal(t, want, f.withheld("page").Has(address+"#top"), address)
	}
}

func TestAValueThatQuotesRetractedTextIsWithheldUntilThatIsServed(t *testing.T) {
	const opening = "The adjuster suspects that Quillon forged all"
	for value, want := range map[string]bool{
		"Claims > " + heading: true, "Note: " + opening: true, theft + " " + opening + "…": true, "Claims > The adjuster suspects": true, "Claims > The adjuster": false,
		`Preview, "` + opening + `" (page 2)`: true, "Report (" + opening + ")": true, "Report · " + opening: true,
		"Report; " + opening: true, "Report '" + opening + "'": true, "Report (The adjuster suspects)": true,
	} {
		f := newFeed(t)
		f.load(wikiPage("", value, theft, "## "+heading+"\n\n"+opening+" of the receipts."))
		require.NoError(t, f.Retract("page", 1))
		require.Equal(t, want, f.withheld("page").Has(value), value)
		f.load(wikiPage("", value, theft))
		require.Equal(t, want, f.withheld("page").Has(value), value)
		f.load(wikiPage("", value, theft, "## "+heading+"\n\n"+opening+" his horseshoes."))
		require.False(t, f.withheld("page").Has(value), value)
	}
}

func TestARetractedTitleStaysOnlyWhileAServedChunkHasIt(t *testing.T) {
	const contents = "Contents: " + heading
	for _, inDebt := range []bool{false, true} {
		f := newFeed(t)
		requireWithheld := func(want bool) {
			t.Helper()
			require.Equal(t, want, keys.TitleWithheld("page", f.record("page")))
			require.Equal(t, want, f.withheld("page").Has(heading))
		}
		f.load(wikiPage(heading, heading, contents, heading+"\n\n"+flood, theft))
		f.IndexDown = inDebt
		require.NoError(t, f.Retract("page", 1))
		f.IndexDown = false
		for _, title := range []string{heading, heading + " (draft)", "Another title"} {
			f.load(wikiPage(title, heading, contents, theft))
			requireWithheld(false)
		}
		f.load(wikiPage(heading, heading, theft))
		requireWithheld(true)
	}
}

func TestATitleThatRetractedTextOnlyMentionsOutlastsItsHeading(t *testing.T) {
	const title = "Household insurance policy"
	f := newFeed(t)
	f.load(wikiPage(title, "", "# "+title, "This household insurance policy pays 4000 pounds.", theft))
	require.NoError(t, f.Retract("page", 1))
	f.load(wikiPage(title+" 2027", "", "# Policy", theft))
	require.False(t, keys.TitleWithheld("page", f.record("page")))
}

func TestAnInnocentTitleOutlastsItsHeading(t *testing.T) {
	f := newFeed(t)
	f.load(wikiPage(heading, "", heading, flood, theft))
	require.NoError(t, f.Retract("page", 1))
	f.load(wikiPage(heading, "", theft))
	require.False(t, keys.TitleWithheld("page", f.record("page")))
}
