package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The twin knows that the only parent that grants is the one that the feed last gave.
func TestAFileThatIsNotServedNeitherGivesNorEndsAGrant(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newSite(t), rand.New(rand.NewPCG(seed, 0))
			id, folders, given := []string{"hb/pay.xlsx", "hb/pay.tif", "hb/pay.html"}[seed%3], []string{"hb", "other"}, ""
			s.write("hb/index.md", "index")
			s.scan(id, "picture")
			for _, step := range random.Perm(6) {
				switch step {
				case 0:
					s.importRecords("", record{id: id, text: []string{"pay"}})
				case 1, 2:
					given = folders[random.IntN(2)]
					s.importRecords(fmt.Sprintf("object,relation,subject\ndoc:%s,parent,folder:%s\ndoc:d,viewer,user:%d\n", id, given, step))
				default:
					s.loadBesideScans("hb")
				}
				for _, folder := range folders {
					require.Equal(t, folder == given, slices.Contains(s.rows(), "doc:"+id+",parent,folder:"+folder), s.rows())
				}
			}
		})
	}
}

// The twin knows that no parent grants once a person or a feed has made it walls-only.
func TestFoldersNeverEndAnothersWallsOnlyParent(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, isClosed, isServed := newSite(t), false, false
			s.write("hb/index.md", "index")
			s.relate("doc:hb/pay.md", "viewer", "user:ben")
			s.load("hb")
			for _, step := range rand.New(rand.NewPCG(seed, 0)).Perm(5) {
				switch isClosed = isClosed || step == 0; {
				case step == 0 && seed%2 == 0:
					s.relate("doc:hb/pay.md", "parent_walls", "folder:hb")
				case step == 0:
					s.importRecords("object,relation,subject\ndoc:hb/pay.md,parent_walls,folder:hb\n")
				case step < 4 && !isServed:
					s.writeText("hb/pay.md", "")
					s.loadBesideScans("hb")
				default:
					isServed = true
					s.write("hb/pay.md", "pay")
					s.loadBesideScans("hb")
				}
				require.Equal(t, isServed && !isClosed, slices.Contains(s.rows(), "doc:hb/pay.md,parent,folder:hb"), s.rows())
			}
		})
	}
}

// The twin is the history in which no export is loaded.
func TestAnExportThatIsLoadedAgainClosesNoFile(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, isClosed := newSite(t), false
			s.write("hb/index.md", "index")
			s.writeText("hb/pay.md", "")
			s.loadBesideScans("hb")
			for _, step := range rand.New(rand.NewPCG(seed, 0)).Perm(3 + int(seed%2)) {
				switch step {
				case 0:
					s.write("hb/pay.md", "pay")
					s.loadBesideScans("hb")
				case 3:
					isClosed = true
					s.relate("doc:hb/pay.md", "parent_walls", "folder:hb")
				default:
					s.importRecords(strings.Join(s.rows(), "\n") + "\n")
				}
				require.Equal(t, isClosed, slices.Contains(s.rows(), "doc:hb/pay.md,parent_walls,folder:hb"), s.rows())
			}
			require.Equal(t, !isClosed, slices.Contains(s.rows(), "doc:hb/pay.md,parent,folder:hb"), s.rows())
		})
	}
}

// A catch-up gives --folders such a parent for a file that is served.
func TestAnExportKeepsTheWallsOfAFileThatMayBeRead(t *testing.T) {
	for way := range 4 {
		s, isServed, hasViewer := newSite(t), way%2 == 1, way/2 == 1
		s.write("hb/index.md", "index")
		s.writeText("hb/pay.md", "")
		s.loadBesideScans("hb")
		if isServed {
			require.NoError(t, s.putByHand("hb/pay.md", false, "pay"))
		}
		if hasViewer {
			s.relate("doc:hb/pay.md", "viewer", "user:ben")
		}
		require.Equal(t, isServed, slices.Contains(s.rows(), "doc:hb/pay.md,parent_walls,folder:hb"), way)
		require.Equal(t, !isServed && hasViewer, slices.Contains(s.rows(), "doc:hb/pay.md,parent_unserved,folder:hb"), way)
	}
}

func TestAnExportOfAScanWithAViewerKeepsItsWallsAndClosesNothing(t *testing.T) {
	s := newSite(t)
	s.write("hb/index.md", "index")
	s.scan("hb/report.html", "page")
	s.loadBesideScans("hb")
	s.relate("folder:hb", "viewer", "user:ana")
	s.relate("folder:hb", "blocked", "user:ben")
	s.relate("doc:hb/report.html", "viewer", "user:ben")
	export := strings.Join(s.rows(), "\n") + "\n"

	other := newSite(t)
	other.importRecords(export)
	require.Contains(t, other.rows(), "doc:hb/report.html,parent_unserved,folder:hb")
	s.importRecords(export)
	require.NotContains(t, s.readersOf("hb/report.html"), "ana")
	s.ocr("hb/report.html", "report")
	s.load("hb")
	require.Contains(t, s.readersOf("hb/report.html"), "ana")
}
