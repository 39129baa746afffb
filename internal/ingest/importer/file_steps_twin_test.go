package importer_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/tree"
)

// These are the histories of feed_steps_twin_test.go, for the moves that an import finds among files.

const fileStepRows = "folder:top,viewer,user:cy\nfolder:top/deal,viewer,group:temps\ngroup:temps,member,user:ben\ngroup:staff,member,user:cy\n" +
	"user:cy,level,3\nfolder:top/open,viewer,user:ben\n"

var fileSteps = map[string]func(s *site){
	"rename":  func(s *site) { s.move("top/deal/a.txt", "top/open/b.txt") },
	"replace": func(s *site) { s.move("top/deal/a.txt", "top/open/shared.txt") },
	"merge": func(s *site) {
		s.remove("top/deal/a.txt")
		s.write("top/open/shared.txt", "public", "secret", "rest")
	},
	"sentence": func(s *site) {
		s.write("top/deal/a.txt", "rest")
		s.write("top/open/shared.txt", "public", "secret")
	},
}

func TestARestrictionFromBeforeAFilesMoveTookEffectFollowsIt(t *testing.T) {
	for _, isByPath := range []bool{false, true} {
		for _, shape := range slices.Sorted(maps.Keys(fileSteps)) {
			for _, name := range list("wall", "level", "revocation", "end") {
				if isByPath && (shape == "sentence" || shape == "merge") {
					continue
				}
				t.Run(strings.Join(list(shape, name, fmt.Sprint(isByPath)), " "), func(t *testing.T) {
					t.Parallel()
					restrict := func(s *site) { stepRestrictions[name](s, "folder:top/deal", "folder:top/deal") }
					history := stepHistory{way: "files", oldID: "top/deal/a.txt", act: restrict, isOnePut: shape == "sentence"}
					eachStepHistory(t, history, func(h stepHistory) (bool, bool) {
						s := newSite(t)
						s.write("top/deal/a.txt", "secret", "rest")
						s.write("top/deal/other.txt", "other")
						s.write("top/open/shared.txt", "public")
						s.writeText("acl.csv", fileStepRows)
						_, err := s.try(importer.Options{Tree: tree.Options{ByPath: &isByPath}}, "top", "acl.csv")
						require.NoError(t, err)
						fileSteps[shape](s)
						return h.run(s, "ben")
					})
				})
			}
		}
	}
}
