package importer_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

// Each case copies text out of hb/x.md, which has a, bad, b, c and d, and then takes it from there.
var twoSteps = map[string]struct {
	copies map[string][]string
	// left is what stays in hb/x.md. Without any, the file is deleted.
	left []string
}{
	"split":     {copies: map[string][]string{"hb/1.md": {"a", "bad", "b"}, "hb/2.md": {"c", "d"}}},
	"split off": {copies: map[string][]string{"hb/1.md": {"a", "bad", "b"}}, left: []string{"c", "d"}},
	"merged":    {copies: map[string][]string{"hb/y.md": {"y1", "y2", "y3", "a", "bad", "b", "c", "d"}}},
	"archived":  {copies: map[string][]string{"hb/1.md": {"a", "bad", "b", "c", "d"}}, left: []string{"fresh"}},
	"halves merged": {copies: map[string][]string{
		"hb/y.md": {"y1", "y2", "y3", "a", "bad", "b"}, "hb/2.md": {"z1", "z2", "z3", "b", "c", "d"},
	}},
	"another root": {copies: map[string][]string{"other/1.md": {"a", "bad", "b", "c", "d"}}},
	"split across roots": {
		copies: map[string][]string{"other/1.md": {"a", "bad", "b"}, "hb/2.md": {"c", "d"}},
	},
}

func TestRestrictionsFollowTextHoweverTheStepsFallAcrossImports(t *testing.T) {
	for name, c := range twoSteps {
		for _, order := range [][]string{
			{"restrict", "copy", "remove"},
			{"restrict", "copy", "import", "remove"},
			{"copy", "import", "restrict", "remove"},
		} {
			for _, wholly := range []bool{false, true} {
				t.Run(fmt.Sprint(name, order, wholly), func(t *testing.T) {
					t.Parallel()
					s := newSite(t)
					s.write("hb/x.md", "a", "bad", "b", "c", "d")
					s.write("hb/y.md", "y1", "y2", "y3")
					s.write("other/unrelated.md", "u1", "bad", "c", "u2", "u3")
					s.load("hb", "other")
					restricted := false
					load := func() {
						s.load("hb")
						s.load("other")
						for id := range c.copies {
							if restricted {
								require.NotContains(t, servedText(s.live()[id]), squeeze(prose("bad")), id)
							}
						}
					}
					steps := map[string]func(){
						"import": load,
						"restrict": func() {
							restricted = true
							s.restrictEveryWay("hb/x.md", wholly)
						},
						"copy": func() {
							for id, paragraphs := range c.copies {
								s.write(id, paragraphs...)
							}
						},
						"remove": func() {
							if s.remove("hb/x.md"); c.left != nil {
								s.write("hb/x.md", c.left...)
							}
						},
					}
					for _, step := range slices.Concat(order, []string{"import", "import"}) {
						steps[step]()
					}
					live := s.live()
					for id := range c.copies {
						if wholly {
							require.NotContains(t, servedText(live[id]), squeeze(prose("d")), id)
							continue
						}
						require.Subset(t, s.restrictionsOf("doc:"+id),
							[]string{"doc:" + id + ",blocked,user:ben", "doc:" + id + ",level,3"})
						require.NotNil(t, live[id].GetExpiresAt(), id)
					}
					require.Len(t, live["other/unrelated.md"].GetContent().GetChunks(), 5)
					require.Contains(t, servedText(live["other/unrelated.md"]), squeeze(prose("bad")))
					require.Nil(t, live["other/unrelated.md"].GetExpiresAt())
					require.Empty(t, s.restrictionsOf("doc:other/unrelated.md"))
				})
			}
		}
	}
}

func TestTheLastClauseOfAMostlyRetractedFileBringsItsWall(t *testing.T) {
	for _, stranger := range [][]string{{"y"}, {"y", "y2", "y3", "usual"}} {
		s := newSite(t)
		s.write("hb/x.md", "bad", "worse", "worst", "usual")
		s.write("hb/y.md", stranger...)
		s.load("hb")
		require.NoError(t, s.Retract("hb/x.md", 0, 1, 2))
		s.relate("doc:hb/x.md", "blocked", "user:ben")
		s.remove("hb/x.md")
		s.write("hb/new.md", "a", "b", "usual", "c", "d")
		s.load("hb")
		s.requireWalled("hb/new.md")
		s.requireOnlyAsked(s.nightOf("hb"), s.hasNoRule, "hb/new.md")
	}
}

func TestACopyThatInheritsAnExpiryIsNamed(t *testing.T) {
	s := newSite(t)
	s.write("hb/2026.md", "a", "b", "c")
	s.load("hb")
	require.NoError(t, s.SetExpiry("hb/2026.md", new(int64(7e15))))
	s.write("hb/2027.md", "a", "b", "c", "d")
	require.Contains(t, fmt.Sprint(s.load("hb").Warnings), "hb/2027.md")
	require.Empty(t, s.load("hb").Warnings)
}

// restrictEveryWay retracts a document, or else its second chunk, and gives it a wall, a level and an expiry.
func (s *site) restrictEveryWay(id string, wholly bool) {
	s.relate("doc:"+id, "blocked", "user:ben")
	s.setLevel("doc:"+id, 3)
	require.NoError(s.t, s.SetExpiry(id, new(int64(7e15))))
	if wholly {
		require.NoError(s.t, s.Retract(id))
	} else {
		require.NoError(s.t, s.Retract(id, 1))
	}
}

func TestEndlessRetractionsKeepARecordSmallAndOldTextOut(t *testing.T) {
	const id = "hb/busy.md"
	s := newSite(t)
	s.write(id, "old")
	s.load("hb")
	for i := range 400 {
		require.NoError(t, s.Retract(id))
		require.NoError(t, s.putByHand(id, true, "steady", fmt.Sprint("v", i)))
	}
	require.Less(t, s.RecordSize(id), 4<<10)

	for range 2 {
		s.write(id, "steady", "old")
		require.Len(t, s.load("hb").HeldDocuments, 1)
		s.serves(id + " steady")
		s.write(id, "steady", "new")
		_, err := s.try(importer.Options{Reinstate: true}, "hb")
		require.NoError(t, err)
		s.serves(id + " steady new")
		require.Equal(t, 1, s.load("hb").Unchanged)
	}
	s.move(id, "hb/moved.md")
	s.load("hb")
	s.write("hb/moved.md", "steady", "new", "v3")
	s.load("hb")
	s.serves("hb/moved.md steady new")
}
