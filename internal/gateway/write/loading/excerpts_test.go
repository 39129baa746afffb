package loading_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestAnExcerptStaysWithheldAfterItsChunkHasGone(t *testing.T) {
	const summary, office = "The adjuster suspects that Quillon", "Leeds Commercial Claims"
	edition := func(texts ...string) *picketv1.Document {
		doc := document("claim", texts...)
		doc.Metadata = map[string]string{"summary": summary, "office": office}
		return doc
	}
	for _, inDebt := range []bool{false, true} {
		f := newFeed(t)
		requireWithheld := func(want bool) {
			t.Helper()
			require.Equal(t, want, f.withheld("claim").Has(summary))
			require.False(t, f.withheld("claim").Has(office))
		}
		f.load(edition(theft, remark))
		f.IndexDown = inDebt
		require.NoError(t, f.Retract("claim", 1))
		f.IndexDown = false
		f.put(edition(theft))
		requireWithheld(true)
		f.load(edition(theft, fire))
		requireWithheld(true)
		require.Equal(t, picketv1.LoadOutcome_KIND_UNCHANGED, f.load(edition(theft, fire)).Kind)
		f.put(edition(theft, remark))
		requireWithheld(false)
	}
}
