package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestADatedCopyOfAMovedFileIsAQuestionWhereItHasMoreReaders(t *testing.T) {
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
	}{
		"tidied":            {nothing, nothing},
		"walled":            {nothing, func(s *site) { s.relate("folder:intranet/forms", "blocked", "user:eve") }},
		"folder is cut off": {nothing, cut("folder:intranet/forms", "folder:intranet")},
		"file is cut off":   {nothing, cut("doc:"+tidied, "folder:intranet/forms")},
		"had a viewer":      {func(s *site) { s.relate("doc:"+editionGiver, "viewer", "user:cy") }, nothing},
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
			require.NotContains(t, s.readersOf(oldEdition), "bob", "who could read neither place of the file")
			if name == "walled" {
				require.Contains(t, s.rows(), "doc:"+oldEdition+",blocked,user:eve")
			}
			s.requireOnlyAsked(s.nightOf("intranet"), s.isReadBy("bob"), oldEdition)
		})
	}
}
