package importer_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/importer"
)

// A folder has the named paragraphs of each of its files.
type folder map[string][]string

func (s *site) loadFolder(f folder) {
	s.t.Helper()
	s.remove("hb")
	for name, paragraphs := range f {
		s.write("hb/"+name+".md", paragraphs...)
	}
	s.load("hb")
}

func paragraphs(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

// holder returns the document that serves a paragraph, and the chunk's position.
func (s *site) holder(paragraph string) (id string, position uint32) {
	live := s.live()
	for _, id := range slices.Sorted(maps.Keys(live)) {
		for i, chunk := range live[id].GetContent().GetChunks() {
			if chunk.GetText() == prose(paragraph) {
				return id, uint32(i)
			}
		}
	}
	return "", 0
}

func TestAStaleFolderLiftsNothingFromTextThatHasMoved(t *testing.T) {
	join := slices.Concat[[]string]
	main, long, rest, bad := paragraphs("m", 5), paragraphs("m", 300), paragraphs("a", 5), []string{"bad"}
	annex := join(bad, rest)
	// The first of the nights is the stale one.
	for name, nights := range map[string][]folder{
		"merged":              {{"main": main, "annex": annex}, {"main": join(main, annex)}},
		"merged into a third": {{"main": main, "annex": annex}, {"both": join(main, annex)}},
		"a long merge":        {{"main": long, "annex": bad}, {"main": join(long, bad)}},
		"split":               {{"main": join(main, annex)}, {"main": main, "annex": annex}},
		"split in two":        {{"both": join(main, annex)}, {"main": main, "annex": annex}},
		"one clause of a long file": {
			{"main": long, "annex": join(bad, paragraphs("a", 300))}, {"main": join(long, bad), "annex": paragraphs("a", 300)},
		},
		"one clause of a deleted file": {{"main": long, "annex": annex}, {"main": join(long, bad)}},
		"merged and renamed": {
			{"main": long, "annex": annex}, {"main": join(long, annex)}, {"policy": join(long, annex)},
		},
		"renamed and merged": {
			{"main": long, "annex": annex}, {"main": long, "schedule": annex}, {"main": join(long, annex)},
		},
		"moved twice": {
			{"main": long, "annex": annex, "other": paragraphs("o", 99)},
			{"main": join(long, bad), "annex": rest, "other": paragraphs("o", 99)},
			{"main": long, "annex": rest, "other": join(paragraphs("o", 99), bad)},
		},
		"merged over two nights": {
			{"main": long, "annex": annex}, {"main": join(long, annex), "annex": annex}, {"main": join(long, annex)},
		},
	} {
		for _, restriction := range []string{"rules", "chunk", "document"} {
			t.Run(name+" "+restriction, func(t *testing.T) {
				t.Parallel()
				s := newSite(t)
				for _, night := range nights {
					s.loadFolder(night)
				}
				switch id, position := s.holder("bad"); restriction {
				case "chunk":
					require.NoError(t, s.Retract(id, position))
				case "document":
					require.NoError(t, s.Retract(id))
				default:
					s.relate("doc:"+id, "blocked", "user:ben")
					s.setLevel("doc:"+id, 3)
					require.NoError(t, s.SetExpiry(id, new(int64(7e15))))
				}
				for range 2 {
					s.loadFolder(nights[0])
					id, _ := s.holder("bad")
					if restriction != "rules" {
						require.Empty(t, id)
						continue
					}
					require.Subset(t, s.restrictionsOf("doc:"+id), []string{"doc:" + id + ",blocked,user:ben", "doc:" + id + ",level,3"})
					require.NotNil(t, s.live()[id].GetExpiresAt())
				}
			})
		}
	}
}

func TestAStaleFeedPostponesNoExpiry(t *testing.T) {
	s := newSite(t)
	write := func(name, id string, year, hoursAgo int) {
		s.writeText(name, fmt.Sprintf(`{"id": %q, "expires_at": "%d-06-01", "chunks": [{"text": "t"}]}`+"\n", id, year))
		require.NoError(t, os.Chtimes(s.path(name), time.Time{}, time.Now().Add(-time.Duration(hoursAgo)*time.Hour)))
	}
	year := func() int { return s.live()["a"].GetExpiresAt().AsTime().Year() }
	write("fixed.jsonl", "b", 2035, 1000)
	write("today.jsonl", "a", 2030, 2)
	s.load("today.jsonl", "fixed.jsonl")

	write("yesterday.jsonl", "a", 2040, 26)
	for range 2 {
		_, err := s.try(importer.Options{}, "yesterday.jsonl")
		require.ErrorAs(t, err, new(*age.Error))
		require.ErrorContains(t, err, "--as-of")
		require.Equal(t, 2030, year())
	}

	write("today.jsonl", "a", 2031, 1)
	s.load("fixed.jsonl", "today.jsonl") // an old file that asks for nothing is no error
	require.Equal(t, 2031, year())
	_, err := s.try(importer.Options{AsOf: time.Now()}, "yesterday.jsonl")
	require.NoError(t, err)
	require.Equal(t, 2040, year())
}
