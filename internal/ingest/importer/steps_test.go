package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The twin is the history in which no file is renamed: there every taker gets the wall.
func TestAPastedClauseBringsItsWallHoweverItsFilesAreRenamedAtTheCut(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newSite(t), rand.New(rand.NewPCG(seed, 7))
			body, takers := paragraphs("body", 8), paragraphs("hb/open", 1+random.IntN(5))
			s.write("hb/draft.md", append(body, "clause")...)
			s.write("other/index.md", "index")
			for _, pasted := range [][]string{nil, {"clause"}} {
				for _, name := range takers {
					s.write(name+".md", append(paragraphs(name, 6), pasted...)...)
				}
				s.load("hb", "other")
			}
			s.relate("doc:hb/draft.md", "blocked", "user:ben")
			final, roots := []string{"hb/final.md", "other/final.md"}[random.IntN(2)], []string{"hb", "other"}
			way := []string{"edited", "rewritten", "split", "saved first"}[random.IntN(4)]
			switch way {
			case "rewritten":
				s.write(final, slices.Concat(body[:3], paragraphs("new", 8))...)
			case "split":
				s.write(final, body[:3]...)
				s.write("hb/annex.md", body[4:]...)
			default:
				s.write(final, slices.Concat(body[:7], []string{"reworded"})...)
			}
			if way == "saved first" {
				s.load(roots...)
			}
			s.remove("hb/draft.md")
			if random.IntN(2) == 0 {
				s.remove(takers[0] + ".md")
				s.write("hb/renamed.md", append(paragraphs(takers[0], 6), "clause", "more")...)
				takers[0] = "hb/renamed"
			}
			if random.IntN(2) == 0 {
				slices.Reverse(roots)
			}
			t.Log(way, final, takers, roots)
			s.load(roots[0])
			s.load(roots[1])
			for _, name := range takers {
				s.requireWalled(name + ".md")
			}
			require.Empty(t, s.restrictionsOf("doc:other/index.md"))
			rows := s.rows()
			s.load(roots...)
			require.Equal(t, rows, s.rows())
		})
	}
}

// The twin is the history in which the two parts are joined in another order, and so make no earlier file's text.
func TestAPartThatIsPastedBackBringsItsWall(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newSite(t), rand.New(rand.NewPCG(seed, 8))
			body := paragraphs("body", 2+random.IntN(6))
			cut, part := 1+random.IntN(len(body)-1), []string{"hb/part.md", "hb/legal/part.md"}[random.IntN(2)]
			s.write("hb/claims/whole.md", body...)
			s.load("hb")
			s.remove("hb/claims/whole.md")
			s.write(part, body[:cut]...)
			s.write("hb/claims/rest.md", body[cut:]...)
			s.load("hb")
			s.relate("doc:"+part, "blocked", "user:ben")
			if s.remove(part); seed%4 == 0 {
				body = slices.Concat(body[cut:], body[:cut])
			}
			s.write("hb/claims/rest.md", body...)
			s.load("hb")
			s.requireWalled("hb/claims/rest.md")
		})
	}
}

func TestAShortSentenceBringsItsWallAcrossImports(t *testing.T) {
	const common = "Thank you for all of your help."
	for _, line := range []string{
		"Mr Quill has terminal liver cancer.", "Mr Quill has terminal liver cancer", "Quill has cancer.", "- Dismiss Mr Quill",
		"Diagnosis: liver cancer", "Quill owes 40,000", "## What we will do about it", "4.2 Governing law", "Yours sincerely,", common,
	} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			for way := range 8 {
				s, isDeleted, isPastedFirst, taker := newSite(t), way&1 > 0, way&2 > 0, []string{"hb/notes.md", "hb/new.md"}[way/4]
				s.writeWith("hb/walled.md", line)
				s.writeWith("hb/notes.md", "")
				s.writeWith("hb/stranger.md", common)
				s.load("hb")
				s.relate("doc:hb/walled.md", "blocked", "user:ben")
				for _, isPaste := range []bool{isPastedFirst, !isPastedFirst} {
					switch {
					case isPaste:
						s.writeWith(taker, line)
					case isDeleted:
						s.remove("hb/walled.md")
					default:
						s.writeWith("hb/walled.md", "")
					}
					s.load("hb")
				}
				if line != common {
					require.False(t, s.hasNoRule(taker), "deleted %v, pasted first %v, into %s", isDeleted, isPastedFirst, taker)
				}
				s.requireOnlyAsked(s.nightOf("hb"), s.hasNoRule, taker)
			}
		})
	}
}
