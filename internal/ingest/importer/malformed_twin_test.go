package importer_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/rules"
)

// nextNight changes a file that has many grants and moves, and few restrictions, so that there is access to lose.
func (s *story) nextNight(file table) (rows []string) {
	for _, place := range slices.Sorted(maps.Keys(file)) {
		if s.r.IntN(8) == 0 {
			delete(file, place)
		}
	}
	for range 8 {
		r := s.rule()
		switch s.r.IntN(4) {
		case 0, 1:
			r = rules.Rule{Object: s.pick(folders, docs, docs), Relation: rules.Parent, Subject: s.pick(folders)}
		case 2:
			r = rules.Rule{Object: s.pick(folders), Relation: rules.Viewer, Subject: s.pick(users, groups[:1])}
		}
		if r.Relation != rules.Parent || !slices.Contains(file.chain(r.Subject), r.Object) {
			file[placeOf(r)] = r
		}
	}
	for _, place := range slices.Sorted(maps.Keys(file)) {
		rows = append(rows, file[place].String())
	}
	return rows
}

// lastNight tells a seed's story, whose last load has some more rows. It returns what was visible before that load.
func lastNight(t *testing.T, seed uint64, more ...string) (s *story, before []string) {
	s = &story{
		world: newWorld(t), r: rand.New(rand.NewPCG(seed, 29)), files: map[string][]table{"hr": {{}}, "legal": {{}}},
		sayers: map[string]map[string]bool{}, closed: map[string]map[string]bool{},
	}
	load := func(feed string, more ...string) {
		rows, isSync := slices.Concat(more, s.nextNight(s.files[feed][0])), s.r.IntN(3) > 0
		var err error
		if isSync {
			options := importer.SyncOptions{Source: feed, AllowUnknown: true, Complete: true, MaxRemovals: new(1000), AsOf: time.Now()}
			_, err = importer.Sync(t.Context(), s, s.file(rows...), options)
		} else {
			_, err = importer.Import(t.Context(), s, s.file(rows...), importer.Options{Source: feed, AllowUnknown: true, AsOf: time.Now()})
		}
		s.look()
		s.log = append(s.log, fmt.Sprint(feed, " loads, sync ", isSync, ": ", rows, err, "\n  leaving ", s.rows()))
	}
	for range 1 + s.r.IntN(3) {
		load(s.pick(list("hr", "hr", "hr", "hr", "legal")))
		for range s.r.IntN(4) {
			s.changeByHand()
		}
	}
	before = s.now.visible()
	load("hr", more...)
	return s, before
}

func TestABadRowLeavesNoAccessThatItsTwinEnds(t *testing.T) {
	seeds := []uint64{501, 506, 1758, 3999, 8909, 14779, 19916} // each has a case that few stories reach
	for seed := range uint64(200) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			twin, _ := lastNight(t, seed)
			s, before := lastNight(t, seed, "doc:z,veiwer,user:a")
			for _, pair := range s.now.visible() {
				s.must(slices.Contains(before, pair), "%s is granted", pair)
				s.must(slices.Contains(twin.now.visible(), pair), "%s stays, though the twin has %v", pair, twin.rows())
			}
		})
	}
}

func TestABadRowLeavesNoDocumentThatItsTwinEnds(t *testing.T) {
	served := func(seed uint64, rows string) (ids []string, err error) {
		s, random := newSite(t), rand.New(rand.NewPCG(seed, 30))
		feed := func(expiries ...string) {
			var lines strings.Builder
			for _, id := range paragraphs("policy", 3) {
				fmt.Fprintf(&lines, `{"id": %q, "expires_at": %q, "chunks": [{"text": %q}]}`+"\n", id, expiries[random.IntN(len(expiries))], prose(id))
			}
			s.writeText("feed.jsonl", lines.String())
		}
		for _, name := range paragraphs("f", 5) {
			s.write("hb/"+name+".md", name)
		}
		feed("2999-01-01")
		s.load("hb", "feed.jsonl")
		before := s.live()
		for _, name := range paragraphs("f", 4) {
			switch random.IntN(3) {
			case 0:
				s.remove("hb/" + name + ".md")
			case 1:
				s.move("hb/"+name+".md", "hb/legal/"+name+".md")
			}
		}
		feed("2999-01-01", "2020-01-01")
		s.writeText("acl.csv", "object,relation,subject\n"+rows+"folder:hb,viewer,user:ana\n")
		_, err = s.try(importer.Options{}, "hb", "feed.jsonl", "acl.csv")
		for id, doc := range s.live() {
			if expiry := doc.GetContent().GetExpiresAt(); (err != nil || before[id] != nil) && (expiry == nil || expiry.AsTime().After(time.Now())) {
				ids = append(ids, id)
			}
		}
		return ids, err
	}
	for seed := range uint64(8) {
		want, err := served(seed, "")
		require.NoError(t, err)
		got, err := served(seed, list("doc:z,veiwer,user:ana\n", "folder:a,parent,folder:b\nfolder:b,parent,folder:a\n")[seed%2])
		require.ErrorContains(t, err, "acl.csv:")
		require.ElementsMatch(t, want, got, "seed %d", seed)
	}
}
