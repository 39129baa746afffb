package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// A catch-up repeats the copy from one giver, and the next import sends that from another, before and after its rows.
func TestAFileWithTextFromTwoFoldersStaysWithheldInEitherOrder(t *testing.T) {
	for _, givers := range [][]string{{"doc:x/away", "doc:x/home"}, {"doc:x/home", "doc:x/away"}} {
		f := newFirm(t)
		place := func(doc, folder, source string) {
			row := &picketv1.Relationship{Object: doc, Relation: "parent", Subject: folder}
			require.NoError(t, f.write(&picketv1.PermissionChange{Source: source, Change: &picketv1.PermissionChange_Add{Add: row}}, true))
		}
		copyAll := func(placed bool) {
			for _, from := range givers {
				change := copyOf(from, "doc:x/new", false)
				change.GetCopyRestrictions().Placed = placed
				require.NoError(t, f.write(change, true))
			}
		}
		place("doc:x/away", "folder:legal", keys.ByHand)
		place("doc:x/home", "folder:x", keys.ByHand)
		copyAll(false)
		place("doc:x/new", "folder:x", keys.FolderSource)
		copyAll(true)
		require.NotContains(t, f.recordsIn(nil), string(keys.FactKey("doc:x/new", keys.Parent, "")), givers)
	}
}
