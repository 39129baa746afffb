package loading_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAVersionWithNoChunkLeftLosesItsTitleAndMetadata(t *testing.T) {
	f := newFeed(t)
	report := func(texts ...string) *picketv1.Document {
		doc := document("report", texts...)
		doc.Title, doc.Metadata = "Findings for Ada Quill", map[string]string{"patient": "Ada"}
		return doc
	}
	erased := func() (both [2]bool) {
		f.Rewrite("report", func(v *wire.Version) {
			both = [2]bool{loading.Erasable(v).Title, loading.Erasable(v).Values.Has("Ada")}
		})
		return both
	}
	f.load(report(flood, fire))
	require.NoError(t, f.Retract("report", 0))
	require.Equal(t, [2]bool{}, erased())
	require.NoError(t, f.Retract("report", 1))
	require.Equal(t, [2]bool{true, true}, erased())

	require.Equal(t, picketv1.LoadOutcome_KIND_UNCHANGED, f.load(report(flood, fire)).Kind)
	f.load(report(fire, flood))
	require.Equal(t, [2]bool{true, true}, erased())
	f.load(report(theft))
	require.Equal(t, [2]bool{}, erased(), "a corrected version has them again")
}
