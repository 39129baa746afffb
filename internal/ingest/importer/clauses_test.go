package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/tree"
)

const floodClause = "Flood damage to the house and to all of its contents is covered without any limit."

// writeWith makes a file of four paragraphs of its own, and then some text.
func (s *site) writeWith(id, text string) {
	var own strings.Builder
	for _, p := range paragraphs(id, 4) {
		own.WriteString(prose(p) + "\n\n")
	}
	s.writeText(id, own.String()+text+"\n")
}

func (s *site) servesFlood(id string) bool {
	return strings.Contains(servedText(s.live()[id]), "Flooddamage")
}

// Each history mixes the ways in which a clause may go from one file to another.
func TestAClauseBringsItsRestrictionsWhateverItsNumberFolderAndNight(t *testing.T) {
	numbers := []string{
		"", "4.2 ", "7.1.3 ", "(a) ", "(iv) ", "b) ", "4. ", "12 ", "Clause 4: ", "Section 7.1 – ", "**9.9** ", "3.1(c) ",
		"Article IV: ", "§ 5 ", "- [2] ",
	}
	for seed := range uint64(60) {
		random, s := rand.New(rand.NewPCG(seed, 3)), newSite(t)
		old, now := numbers[random.IntN(len(numbers))], numbers[random.IntN(len(numbers))]
		giver := []string{"legal/home.md", "share/home.md"}[min(1, random.IntN(4)/3)]
		rest := []string{"", "This page was last reviewed on the seventh of January."}[random.IntN(2)]
		roots, way := []string{"legal", "share"}, []string{"at once", "cut first", "copied first"}[random.IntN(3)]
		if random.IntN(2) == 0 {
			slices.Reverse(roots)
		}
		story := fmt.Sprintf("seed %d: %q in %s to %q, %s, importing %v", seed, old, giver, now, way, roots)
		night := func() { s.load(roots[0]); s.load(roots[1]) }
		s.writeWith("legal/other.md", "")
		s.writeWith(giver, old+floodClause)
		s.writeWith("share/motor.md", "")
		night()
		require.NoError(t, s.Retract(giver, 4))
		s.relate("doc:"+giver, "blocked", "user:ben")
		cut, paste := func() { s.writeWith(giver, rest) }, func() { s.writeWith("share/motor.md", now+floodClause) }
		switch way {
		case "cut first":
			cut()
			night()
		case "copied first":
			paste()
			night()
		}
		cut()
		paste()
		hasSeenTheCut := way != "copied first"
		for _, root := range roots {
			s.load(root)
			if hasSeenTheCut = hasSeenTheCut || strings.HasPrefix(giver, root); hasSeenTheCut {
				require.False(t, s.servesFlood("share/motor.md"), story)
			}
			if hasSeenTheCut && root == "share" {
				require.Contains(t, s.rows(), "doc:share/motor.md,blocked,user:ben", story)
			}
		}
		require.Len(t, servedParagraphs(s)["share/motor.md"], 4, story)
		require.Empty(t, s.restrictionsOf("doc:legal/other.md"), story)
	}
}

func TestACopyFromAnotherFolderTakesNoWall(t *testing.T) {
	s := newSite(t)
	s.writeWith("legal/home.md", "4.2 "+floodClause)
	s.load("legal")
	s.relate("doc:legal/home.md", "blocked", "user:ben")
	s.writeWith("legal/home.md", "4.3 "+floodClause)
	s.writeWith("share/motor.md", "7.1 "+floodClause)
	s.load("share")
	s.load("legal")
	require.Empty(t, s.restrictionsOf("doc:share/motor.md"))
}

func TestAFooterLinksNoFilesUnaskedHoweverTheyComeAndGo(t *testing.T) {
	for seed := range uint64(30) {
		random, s := rand.New(rand.NewPCG(seed, 4)), newSite(t)
		footer := []string{floodClause, prose("notice") + " " + prose("terms")}[random.IntN(2)]
		night := func() {
			_, err := s.try(importer.Options{Tree: tree.Options{MaxRemovals: new(100)}}, "hb")
			require.NoError(t, err)
		}
		s.writeWith("hb/readme.md", "")
		old := paragraphs("hb/old", 4+random.IntN(6))
		for _, name := range old {
			if s.writeWith(name+".md", footer); random.IntN(2) == 0 {
				night()
			}
		}
		night()
		s.relate("doc:hb/old0.md", "blocked", "user:ben")
		require.NoError(t, s.SetExpiry("hb/old1.md", new(int64(7e15))))
		for i, name := range old {
			switch random.IntN(3) {
			case 0:
				s.remove(name + ".md")
			case 1:
				s.writeWith(name+".md", "")
			}
			if s.writeWith(fmt.Sprint("hb/new", i, ".md"), footer); random.IntN(4) == 0 {
				night()
			}
		}
		night()
		for id := range s.live() {
			if id != "hb/old0.md" && id != "hb/old1.md" {
				s.releaseAny(id)
			}
		}
		night()
		for id, closed := range closedAt(s) {
			if id != "hb/old0.md" && id != "hb/old1.md" {
				require.Empty(t, closed, "seed %d: %s", seed, id)
			}
		}
	}
}

func TestAClauseIsNoBoilerplateForHavingBeenMovedOften(t *testing.T) {
	s, files := newSite(t), paragraphs("hb/f", 8)
	for i, name := range files {
		if s.writeWith(name+".md", floodClause); i > 0 {
			s.writeWith(files[i-1]+".md", "")
		}
		if s.load("hb"); i == 0 {
			s.relate("doc:"+name+".md", "blocked", "user:ben")
		}
		s.requireWalled(name + ".md")
	}
}

func TestAClauseIsNoBoilerplateForHavingBeenRetractedFromManyFiles(t *testing.T) {
	s, files := newSite(t), paragraphs("hb/f", 6)
	for _, name := range files {
		s.writeWith(name+".md", floodClause)
	}
	s.load("hb")
	for _, name := range files {
		require.NoError(t, s.Retract(name+".md", 4))
		s.writeWith(name+".md", "")
	}
	s.writeWith("hb/terms.md", floodClause)
	s.load("hb")
	require.Len(t, servedParagraphs(s)["hb/terms.md"], 4)
}

// The wall and level are the renamed folder's own, so there is nothing to lift.
func TestAFolderThatIsRolledOverKeepsItsWallAndLevelUnderBothNames(t *testing.T) {
	s := newSite(t)
	s.write("hb/board/m/x.md", "x")
	s.write("hb/board/y.md", "y")
	s.write("hb/open/z.md", "z")
	s.load("hb")
	s.relate("folder:hb", "blocked", "user:eve")
	s.relate("folder:hb/board", "blocked", "user:ben")
	s.setLevel("folder:hb/board", 3)
	s.move("hb/board", "hb/board-2026")
	s.write("hb/board/new.md", "new")
	requireClosed := func(folder string) {
		require.ElementsMatch(t, []string{folder + ",blocked,user:ben", folder + ",level,3"}, s.restrictionsOf(folder))
	}
	s.around = func(write func() error) error {
		err := write()
		if s.live()["hb/board-2026/m/x.md"] != nil {
			requireClosed("folder:hb/board-2026")
		}
		return err
	}
	require.Empty(t, s.load("hb").Held)
	s.serves("hb/board-2026/m/x.md x", "hb/board-2026/y.md y", "hb/board/new.md new", "hb/open/z.md z")
	requireClosed("folder:hb/board-2026")
	requireClosed("folder:hb/board")
	require.Subset(t, s.rows(), []string{
		"doc:hb/board-2026/m/x.md,parent,folder:hb/board-2026/m", "folder:hb/board-2026/m,parent,folder:hb/board-2026",
	})
}

func TestACopyOfARetractedParagraphUnderItsOldLabelIsAQuestion(t *testing.T) {
	s := newSite(t)
	s.writeWith("hb/home.md", "Open claim\n"+floodClause)
	s.load("hb")
	require.NoError(t, s.Retract("hb/home.md", 4))
	s.writeWith("hb/home.md", "Closed claim\n"+floodClause)
	s.load("hb")
	s.writeWith("hb/motor.md", "Open claim\n"+floodClause)
	s.load("hb")
	require.False(t, s.servesFlood("hb/home.md"))
	require.False(t, s.servesFlood("hb/motor.md"))
	s.requireOnlyAsked(s.nightOf("hb"), s.servesFlood, "hb/motor.md")
	require.False(t, s.servesFlood("hb/home.md"))
}

func TestASentenceThatIsAddedToARetractedParagraphIsNoRewordingOfAnother(t *testing.T) {
	s := newSite(t)
	s.writeWith("hb/home.md", prose("second")+"\n\n"+floodClause)
	s.load("hb")
	require.NoError(t, s.Retract("hb/home.md", 4, 5))
	s.writeWith("hb/home.md", prose("second")+" This page was last reviewed on the seventh of January.")
	s.load("hb")
	s.writeWith("hb/motor.md", floodClause)
	s.load("hb")
	require.False(t, s.servesFlood("hb/motor.md"))
}

func TestAClauseThatIsPastedIntoSeveralFilesAndThenCutBringsItsWall(t *testing.T) {
	for _, files := range []int{1, 3, 6} {
		s, takers := newSite(t), paragraphs("hb/open", files)
		for _, text := range []string{"", floodClause} {
			s.writeWith("hb/walled.md", floodClause)
			for _, name := range takers {
				s.writeWith(name+".md", text)
			}
			s.load("hb")
		}
		s.relate("doc:hb/walled.md", "blocked", "user:ben")
		s.writeWith("hb/walled.md", "")
		s.load("hb")
		for _, name := range takers {
			s.requireWalled(name + ".md")
		}
	}
}
