package importer_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
)

// says writes a row as a source, or as a person.
func (w *world) says(source, row string) {
	_, err := w.try(&picketv1.WritePermissionsRequest{Source: source, AllowUnknown: true}, row)
	require.NoError(w.t, err)
}

// agrees ends a pin for a source at once, by a row in files that are declared complete.
func (w *world) agrees(source, row string) {
	_, err := w.try(&picketv1.WritePermissionsRequest{Source: source, AllowUnknown: true, Complete: true}, row)
	require.NoError(w.t, err)
}

func TestAFeedThatHasAgreedMovesADocumentInTheClusterOfAnExport(t *testing.T) {
	const open = "doc:d0,parent,folder:open"
	old, w := newWorld(t), newWorld(t)
	old.byHand("folder:open,viewer,user:u0", open)
	old.byHand("-" + open)
	old.agrees("hr", "-"+open)
	w.syncExport("moved", old.export())
	for _, cluster := range []*world{old, w} {
		cluster.says("hr", open)
		cluster.byHand(open)
		require.NotEmpty(t, cluster.readings())
		cluster.says("hr", "doc:d0,parent,folder:closed")
		assert.Empty(t, cluster.readings())
	}
}

// hr agrees to a revocation, and a person then repeats it. A cluster has both words, from exports or from a person, in either order.
func TestAnExportsAgreementEndsNoOtherRevocation(t *testing.T) {
	for _, row := range list("doc:d0,viewer,user:u0", "group:g,member,user:u0", "doc:d0,parent,folder:open") {
		old := newWorld(t)
		old.byHand("doc:d0,viewer,group:g", "folder:open,viewer,user:u0", row)
		old.byHand("-" + row)
		old.agrees("hr", "-"+row)
		agreed := old.export()
		old.byHand("-" + row)
		for i, words := range [][]string{{agreed}, {agreed, old.export()}, {old.export(), agreed}, {"", agreed}, {agreed, "", agreed}} {
			w := newWorld(t)
			for _, export := range words {
				if export == "" {
					w.says("", "-"+row)
				} else {
					w.syncExport("moved", export)
				}
			}
			w.says("hr", row)
			assert.Equal(t, i == 0, len(w.readings()) > 0, "%s, case %d", row, i)
		}
	}
}

func TestAnExportWithADamagedPinGrantsNothing(t *testing.T) {
	old := withClaimsTeam(t)
	old.byHand("-group:g,member,user:u1")
	export := old.export()
	pin := regexp.MustCompile(`~[\w-]+`).FindString(export)
	for size := range len(pin) {
		w := newWorld(t)
		_, err := importer.Import(t.Context(), w, w.rawFile(strings.Replace(export, pin, pin[:size], 1)), importer.Options{})
		require.ErrorContains(t, err, "export it again")
		require.Empty(t, w.readings())
	}
}
