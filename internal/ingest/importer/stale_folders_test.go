package importer_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/importer"
)

// Both files had the clause when they were first imported, so nothing says that it went from one to the other.
func TestAStaleFolderBringsNoClauseThatMovedUnrecorded(t *testing.T) {
	main, rest, bad := paragraphs("m", 300), paragraphs("a", 300), []string{"bad"}
	for _, holder := range []string{"hb/main.md", "other/main.md"} {
		for _, restriction := range []string{"wall", "retraction", "wall, and the shard is down"} {
			t.Run(holder+": "+restriction, func(t *testing.T) {
				t.Parallel()
				s := newSite(t)
				s.write("other/rest.md", "rest")
				s.write(holder, slices.Concat(bad, main)...)
				s.write("hb/annex.md", slices.Concat(bad, rest)...)
				s.load("hb", "other")
				s.write("hb/annex.md", rest...)
				s.load("hb")
				want := holder
				if restriction == "retraction" {
					require.NoError(t, s.Retract(holder, 0))
					want = ""
				} else {
					s.relate("doc:"+holder, "blocked", "user:ben")
				}
				s.IndexDown = restriction == "wall, and the shard is down"

				s.write("hb/annex.md", slices.Concat(bad, rest)...)
				for range 2 {
					_, err := s.try(importer.Options{}, "hb")
					require.ErrorAs(t, err, new(*age.Error))
					require.ErrorContains(t, err, "annex.md is stale")
					now, _ := s.holder("bad")
					require.Equal(t, want, now)
				}
				s.IndexDown = false
				_, err := s.try(importer.Options{AsOf: time.Now()}, "hb")
				require.NoError(t, err)
				s.load("hb")
			})
		}
	}
}

func TestAStaleFolderBringsTheRestrictionsOfAClauseThatMovedInTwoSteps(t *testing.T) {
	main, rest, bad := paragraphs("m", 300), paragraphs("a", 300), []string{"bad"}
	for _, root := range []string{"hb", "other"} {
		for _, restriction := range []string{"wall", "wall, and it is edited out", "retraction"} {
			t.Run(root+": "+restriction, func(t *testing.T) {
				t.Parallel()
				s, holder := newSite(t), root+"/main.md"
				s.write(holder, main...)
				s.write("hb/annex.md", slices.Concat(bad, rest)...)
				s.load("hb", root)
				s.write(holder, slices.Concat(bad, main)...)
				s.load(root)
				s.write("hb/annex.md", rest...)
				s.load("hb")
				if restriction == "retraction" {
					require.NoError(t, s.Retract(holder, 0))
				} else {
					s.relate("doc:"+holder, "blocked", "user:ben")
				}
				if restriction == "wall, and it is edited out" {
					s.write(holder, main...)
					s.load(root)
				}

				s.write("hb/annex.md", slices.Concat(bad, rest)...)
				s.load("hb")
				if restriction == "retraction" {
					now, _ := s.holder("bad")
					require.Empty(t, now)
				} else {
					require.Contains(t, s.rows(), "doc:hb/annex.md,blocked,user:ben")
				}
			})
		}
	}
}

func (s *site) backdate(name string) {
	require.NoError(s.t, os.Chtimes(s.path(name), time.Time{}, time.Now().Add(-24*time.Hour)))
}

func TestAnOldFileThatWasNeverLoadedIsStaleToo(t *testing.T) {
	s := newSite(t)
	s.write("hb/main.md", append(paragraphs("m", 30), "bad")...)
	s.write("hb/annex.md", paragraphs("a", 30)...)
	s.load("hb")
	s.load("hb")
	s.write("hb/annex.md", append(paragraphs("a", 30), "old")...)
	s.backdate("hb/annex.md")
	s.load("hb") // nothing else has its text

	s.write("hb/annex.md", append(paragraphs("a", 30), "bad")...)
	s.backdate("hb/annex.md")
	_, err := s.try(importer.Options{}, "hb")
	require.ErrorContains(t, err, `text that is in "hb/main.md"`)
}

func TestReinstateLiftsOnlyTheTextThatItBringsToAForgottenDocument(t *testing.T) {
	const id = "hb/a.md"
	s := newSite(t)
	s.asRelease(id, id, "fine", "bad")
	s.Replaying = true
	require.NoError(t, s.Retract(id, 1))
	s.Replaying = false
	s.write(id, "fine", "good")
	s.load("hb")
	s.serves(id + " fine")
	_, err := s.try(importer.Options{Reinstate: true}, "hb")
	require.NoError(t, err)
	reinstated := s.live()[id].GetVersion()
	s.load("hb")
	s.serves(id + " fine good")
	require.Equal(t, reinstated, s.live()[id].GetVersion(), "an unchanged file needs no operator")

	require.ErrorContains(t, s.putByHand(id, false, "fine", "bad"), "needs reinstate")
	s.write(id, "fine", "good", "bad")
	for range 2 {
		s.load("hb")
		s.serves(id + " fine good")
	}

	s.write(id, "fine", "good", "second")
	_, err = s.try(importer.Options{ReinstateUnknown: true}, "hb")
	require.NoError(t, err)
	s.write(id, "fine", "good", "third", "bad")
	s.load("hb")
	s.serves(id + " fine good third")
	require.ErrorContains(t, s.putByHand(id, false, "fine", "bad"), "needs reinstate")
	s.write(id, "fine", "bad")
	s.backdate(id)
	for range 2 {
		s.load("hb")
		s.serves(id + " fine")
	}
}

func TestAFileThatComesBackHasTakenNoTextThatWasRetractedFromIt(t *testing.T) {
	s := newSite(t)
	one, other := append(paragraphs("a", 7), "shared"), append(paragraphs("b", 7), "shared")
	s.write("hb/keep.md", "k")
	s.write("hb/a.md", one...)
	s.write("hb/b.md", other...)
	s.load("hb")
	require.NoError(t, s.Retract("hb/a.md", 7))
	s.remove("hb/a.md")
	s.load("hb")
	s.write("hb/a.md", append(one, "more")...)
	s.remove("hb/b.md")
	s.load("hb")
	s.write("hb/b.md", other...)
	_, err := s.try(importer.Options{AsOf: time.Now()}, "hb")
	require.NoError(t, err)
	holder, _ := s.holder("shared")
	require.Equal(t, "hb/b.md", holder)
}

// A closing paragraph is deleted from a letter, and put back. Other letters serve it to the same readers, so there is nothing to lift.
func TestAnUndoneEditStopsNoImportUnlessItsTextIsRestrictedElsewhere(t *testing.T) {
	for _, isWalled := range []bool{false, true} {
		s := openSite(t)
		for _, name := range []string{"smith", "jones", "wu"} {
			s.write("share/"+name+".md", name, "closing")
		}
		s.load("share")
		s.write("share/smith.md", "smith")
		s.load("share")
		if isWalled {
			s.wall("doc:share/wu.md")
		}
		s.write("share/smith.md", "smith", "closing")
		s.write("share/canoe.md", "canoe")
		_, err := s.try(importer.Options{}, "share")
		require.Equal(t, isWalled, err != nil, err)
		require.Equal(t, !isWalled, s.isServedToAna("share/canoe.md"))

		s.write("share/jones.md", "jones", "closing", "news") // and one that is saved with an earlier date
		s.backdate("share/jones.md")
		_, err = s.try(importer.Options{}, "share")
		require.Equal(t, isWalled, err != nil, err)
	}
}
