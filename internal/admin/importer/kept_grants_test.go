package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestADatedCopyKeepsItsFolderIfAMoveCostNoGrant(t *testing.T) {
	const tidied = "intranet/forms/handbook.md"
	cut := func(object, folder string) func(*site) {
		return func(s *site) {
			row := &picketv1.Relationship{Object: object, Relation: "parent", Subject: folder}
			s.change(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: row}})
		}
	}
	nothing := func(*site) {}
	for name, c := range map[string]struct {
		before, after func(*site)
		keepsFolder   bool
	}{
		"tidied":            {nothing, nothing, true},
		"walled":            {nothing, func(s *site) { s.relate("folder:intranet/forms", "blocked", "user:eve") }, true},
		"folder is cut off": {nothing, cut("folder:intranet/forms", "folder:intranet"), false},
		"file is cut off":   {nothing, cut("doc:"+tidied, "folder:intranet/forms"), false},
		"had a viewer":      {func(s *site) { s.relate("doc:"+editionGiver, "viewer", "user:cy") }, nothing, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := paragraphs("o", 6)
			s := siteWithHandbook(t, text)
			s.relate("folder:intranet/restored", "viewer", "user:bob")
			s.write("intranet/restored/other.md", "other")
			c.before(s)
			s.move(editionGiver, tidied)
			s.load("intranet")
			c.after(s)
			s.write(oldEdition, text...)
			s.backdate(oldEdition)
			s.load("intranet")
			require.Equal(t, c.keepsFolder, s.folderOf(oldEdition) == "intranet/restored")
			if name == "walled" {
				require.Contains(t, s.rows(), "doc:"+oldEdition+",blocked,user:eve")
			}
		})
	}
}
