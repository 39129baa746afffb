package importer_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/admin/importer"
	"larkmoor.example/picket/internal/admin/importer/age"
)

func TestAStaleFolderBringsNoClauseThatMovedUnrecorded(t *testing.T) {
	main, rest, bad := paragraphs("m", 300), paragraphs("a", 300), []string{"bad"}
	annex := slices.Concat(bad, rest)
	gain := func(s *site, name string) { s.write(name, slices.Concat(main, bad)...) }
	for name, move := range map[string]func(*site){
		"copied one night and deleted another": func(s *site) {
			gain(s, "hb/main.md")
			s.load("hb")
			s.write("hb/annex.md", rest...)
			s.load("hb")
		},
		"into a folder that is imported apart": func(s *site) {
			gain(s, "other/main.md")
			s.load("other")
			s.write("hb/annex.md", rest...)
			s.load("hb")
		},
		"while the shard was down": func(s *site) {
			gain(s, "hb/main.md")
			s.write("hb/annex.md", rest...)
			s.IndexDown = true
			s.load("hb")
			s.IndexDown = false
		},
	} {
		for _, restriction := range []string{"wall", "retraction", "wall, and the shard is down"} {
			t.Run(name+": "+restriction, func(t *testing.T) {
				t.Parallel()
				s := newSite(t)
				yesterday := func() {
					s.write("hb/main.md", main...)
					s.write("hb/annex.md", annex...)
				}
				yesterday()
				s.load("hb")
				move(s)
				holder, position := s.holder("bad")
				if restriction == "retraction" {
					require.NoError(t, s.Retract(holder, position))
					holder = ""
				} else {
					s.relate("doc:"+holder, "blocked", "user:ben")
				}
				s.IndexDown = restriction == "wall, and the shard is down"

				yesterday()
				for range 2 {
					_, err := s.try(importer.Options{}, "hb")
					require.ErrorAs(t, err, new(*age.Error))
					require.ErrorContains(t, err, "annex.md is stale")
					now, _ := s.holder("bad")
					require.Equal(t, holder, now)
				}
				s.IndexDown = false
				_, err := s.try(importer.Options{AsOf: time.Now()}, "hb")
				require.NoError(t, err)
				s.load("hb")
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
