package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

func TestThePreviewOfASyncWithAMisspeltWallOnlyRestricts(t *testing.T) {
	w := newWorld(t)
	w.sync("hr", "doc:memo,viewer,user:ana")
	file := w.file("doc:memo,viewer,user:ana", "doc:memo,viewer,user:ben", "doc:memo,blocked,user:Ana", "doc:memo,level,2")
	report, err := importer.Sync(t.Context(), w, file, importer.SyncOptions{Source: "hr", DryRun: true})
	require.NoError(t, err)
	require.ErrorContains(t, report.Refusal, "Nothing would be granted")
	require.Len(t, report.Write.GetChanges(), 1)
	require.Equal(t, 1, report.Changed)

	w.syncBad("Nothing was granted", file)
	require.ElementsMatch(t, list("doc:memo,viewer,user:ana", "doc:memo,level,2"), w.rows())
}
