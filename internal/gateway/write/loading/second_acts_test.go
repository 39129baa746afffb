package loading_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestAReinstateForADoubtLiftsNoTitle(t *testing.T) {
	const later, row = "The roof has been mended since the great storm.", "Hail | The shed has no damage."
	titled := func(texts ...string) *picketv1.Document {
		doc := document("claim", texts...)
		doc.Title = remark
		return doc
	}
	f := newFeed(t)
	retractAsEarlier(f, titled(intro, remark), prose)
	f.put(titled(intro))
	for _, text := range []string{later, row} {
		_, err := f.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{titled(intro, text)}})
		require.ErrorContains(t, err, "needs reinstate")
		f.put(titled(intro, text))
		require.True(t, f.record("claim").TitleCheck.GetRetracted())
	}
}

func TestAnExcerptStaysWithheldAcrossAnyVersions(t *testing.T) {
	const summary = "The adjuster suspects that Quillon"
	edition := func(texts ...string) *picketv1.Document {
		doc := document("claim", texts...)
		doc.Metadata = map[string]string{"summary": summary}
		return doc
	}
	steps := []func(feed){
		func(f feed) { f.load(edition(theft)) },
		func(f feed) { f.load(document("claim", theft)) },
		func(f feed) { f.put(document("claim", fire)) },
		func(f feed) { require.NoError(t, f.Retract("claim", 0)) },
	}
	for i, first := range steps {
		for j, second := range steps {
			f := newFeed(t)
			f.load(edition(theft, remark))
			require.NoError(t, f.Retract("claim", 1))
			first(f)
			second(f)
			f.load(edition(flood))
			require.True(t, f.withheld("claim").Has(summary), "steps %d and %d", i, j)
			require.Equal(t, picketv1.LoadOutcome_KIND_UNCHANGED, f.load(edition(flood)).Kind)

			f.put(edition(flood, remark))
			f.load(edition(flood))
			require.False(t, f.withheld("claim").Has(summary), "steps %d and %d", i, j)
		}
	}
}
