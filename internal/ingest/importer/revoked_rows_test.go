package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

func TestARowThatRevokesAMisspeltNameIsRefused(t *testing.T) {
	for _, row := range list("doc:claim,viewer_revoked,user:Ana", "doc:Claim,viewer_revoked,user:ana",
		"group:claims,member_revoked,user:Ana", "user:Ana,higher_level_revoked,0") {
		s := newSite(t)
		s.importRecords("doc:claim,viewer,user:ana\ngroup:claims,member,user:ana\ndoc:claim,viewer,user:ben\n")
		s.writeText("legal.csv", row+"\ndoc:claim,viewer_revoked,user:ben\n")
		for range 2 {
			_, err := s.try(importer.Options{}, "legal.csv")
			require.ErrorContains(t, err, "would protect nothing", row)
		}
		require.Equal(t, list("ana"), s.readersOf("claim"), "the other row applies")
	}
}

func TestAnEmptyClusterTakesTheSyncOfAnExportWithManyRevocations(t *testing.T) {
	old, empty := newSite(t), newSite(t)
	old.relate("doc:claim", "viewer", "user:ana")
	for i := range 11 {
		old.unrelate("doc:claim", "viewer", fmt.Sprint("user:leaver", i))
	}
	empty.writeText("export.csv", strings.Join(old.rows(), "\n")+"\n")
	_, err := importer.Sync(t.Context(), empty, []string{empty.path("export.csv")}, importer.SyncOptions{})
	require.NoError(t, err)
	require.Equal(t, old.rows(), empty.rows())
}

func TestAClearanceThatALaterExportRaisesIsListed(t *testing.T) {
	old, w := newWorld(t), newWorld(t)
	old.accepts("sync", old.file("doc:d,viewer,user:cy", "user:cy,level,4")...)
	for _, row := range list("user:cy,level,1", "user:cy,level,3") {
		old.byHand(row)
		w.accepts("sync", w.rawFile(old.export())...)
	}
	require.True(t, w.has("user:cy,level,1"))
	require.NotEmpty(t, w.held())
	w.lift(w.held())
	require.True(t, w.has("user:cy,level,3"))
}
