package importer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

// A temp has been revoked from the open claims. A claim is then moved to the closed ones, as a folder or as a file.
func TestAFileLeavesARevokedFolderUnaskedUnlessItsNewPlaceAdmitsTheRevoked(t *testing.T) {
	for _, moved := range list("claim", "claim/note.txt") {
		for _, admitsTemp := range []bool{false, true} {
			s, id := newSite(t), "share/closed/claim/note.txt"
			s.write("share/open/claim/note.txt", "note")
			s.write("share/open/other/note.txt", "other")
			s.write("share/closed/old/note.txt", "old")
			s.writeText("acl.csv", "folder:share/open,viewer,user:ana\nfolder:share/closed,viewer,user:ana\n")
			s.load("share", "acl.csv")
			s.relate("folder:share/open", "viewer", "user:temp")
			s.unrelate("folder:share/open", "viewer", "user:temp")
			if admitsTemp {
				s.relate("folder:share/closed", "viewer", "user:temp")
			}
			s.move("share/open/"+moved, "share/closed/"+moved)
			s.load("share", "acl.csv")
			story := fmt.Sprint(moved, admitsTemp)
			require.Equal(t, !admitsTemp, s.reads("ana", id), story)
			require.Equal(t, admitsTemp, len(s.heldByGiver()) > 0, story)
			s.relate("folder:share/closed", "viewer", "user:temp")
			require.False(t, s.reads("temp", id), story)
		}
	}
}

// A feed drops its restriction, which is listed. Before anybody has lifted that, the feed renumbers the claim.
func TestARestrictionThatItsFeedHasDroppedIsStillListedUnderTheNewID(t *testing.T) {
	for _, restriction := range list("blocked,user:ben", "level,2", "requires,group:staff") {
		for _, isWalledByHand := range []bool{false, true} {
			s := newSite(t)
			const common = "folder:claims,viewer,user:ben\ngroup:staff,member,user:ana\n"
			s.syncRows(common + "doc:a,parent,folder:claims\ndoc:a," + restriction + "\n")
			s.importRecords("", record{id: "a", text: list("claim")})
			s.syncRows(common + "doc:b,parent,folder:claims\n")
			if isWalledByHand {
				s.relate("doc:b", "blocked", "user:ben")
			}
			s.importRecords("", record{id: "b", text: list("claim"), from: list("a"), day: 1})
			s.syncRows(common + "doc:b,parent,folder:claims\n")
			require.False(t, s.reads("ben", "b"), restriction)

			held, err := importer.ListHeld(t.Context(), s, importer.HeldFilter{})
			require.NoError(t, err)
			_, err = importer.Lift(t.Context(), s, held)
			require.NoError(t, err)
			require.Equal(t, !isWalledByHand, s.reads("ben", "b"), restriction)
		}
	}
}
