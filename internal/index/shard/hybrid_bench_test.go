package shard

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// BenchmarkHybrid times each search of BenchmarkTyped by its words, by its vector and by both, and measures the recall of
// the last against exact fusion. It takes the same flags. Give it -benchtime 1x and -v.
func BenchmarkHybrid(b *testing.B) {
	c, s := openTyped(b)
	defer s.Close()
	var asked [5][]*wire.ShardSearchRequest
	groups := map[string][]int{}
	for i := range *typedQueries {
		t := c.typedSearch(s, c.TypedQuery(*typedRun, uint64(i)), uint64(i))
		words, vector := proto.CloneOf(t.req), proto.CloneOf(t.req)
		words.Vector, vector.Keywords = nil, nil
		t.useBoth()
		for way, req := range []*wire.ShardSearchRequest{words, vector, t.req, s.withFloor(words), s.withFloor(t.req)} {
			asked[way] = append(asked[way], req)
		}
		user, kind := c.Users[t.User].Kind.String(), t.Kind.String()
		if t.Kind == larkmoor.FewWords && !strings.Contains(t.Text, " ") {
			kind = "one word"
		}
		for _, name := range []string{"all", "user: " + user, "query: " + kind, user + ": " + kind} {
			groups[name] = append(groups[name], i)
		}
	}
	for _, req := range asked[1] { // which has the shard want further tables of cells
		s.Search(req)
	}
	s.tendCellTables(b.Context(), pages.Spare)
	b.Run("time", func(b *testing.B) {
		var times [len(asked)][]time.Duration
		for b.Loop() {
			for way, requests := range asked {
				for _, req := range requests {
					began := time.Now()
					s.Search(req)
					times[way] = append(times[way], time.Since(began))
				}
			}
		}
		for _, name := range slices.Sorted(maps.Keys(groups)) {
			line := fmt.Sprintf("%-32s", name)
			for way, label := range []string{"words", "vector", "both", "with a floor: words", "both"} {
				line += fmt.Sprintf(" %s %s,", label, meanAndTail(times[way], groups[name]))
			}
			fmt.Fprintln(b.Output(), line, "as mean and p99 in µs")
		}
	})
	b.Run("recall", func(b *testing.B) {
		const eachGroup = 150
		for b.Loop() {
			counted := map[*wire.ShardSearchRequest][]int{}
			for _, name := range slices.Sorted(maps.Keys(groups)) {
				var found, wanted [2]int
				for _, i := range groups[name][:min(len(groups[name]), eachGroup)] {
					for floored, req := range []*wire.ShardSearchRequest{asked[2][i], asked[4][i]} {
						if counted[req] == nil {
							some, of := s.countExactlyFused(req)
							counted[req] = []int{some, of}
						}
						found[floored], wanted[floored] = found[floored]+counted[req][0], wanted[floored]+counted[req][1]
					}
				}
				fmt.Fprintf(b.Output(), "%-32s recall %.4f of %d, and with a floor %.4f of %d\n", name,
					float64(found[0])/float64(wanted[0]), wanted[0], float64(found[1])/float64(wanted[1]), wanted[1])
			}
		}
	})
}

// withFloor gives a search about the floors that a pilot would: the score of the third best document in one shard, and the
// similarity of its nearest chunk with a word.
func (s *Shard) withFloor(req *wire.ShardSearchRequest) *wire.ShardSearchRequest {
	pilot, floored := proto.CloneOf(req), proto.CloneOf(req)
	pilot.Limit, pilot.Selection.MaxPerDocument = req.Limit/2, 1
	found := s.Find(pilot, onlyTurn{})
	if hits := found.Hits; len(hits) == int(pilot.Limit) {
		floored.Floor = hits[len(hits)-1].Score
	}
	if found.Nearest != nil {
		floored.NearestFloor = found.Nearest.Similarity
	}
	return floored
}

func meanAndTail(times []time.Duration, which []int) string {
	var chosen []int64
	var sum int64
	for _, i := range which {
		chosen, sum = append(chosen, times[i].Microseconds()), sum+times[i].Microseconds()
	}
	slices.Sort(chosen)
	return fmt.Sprintf("%5d %6d", sum/int64(len(chosen)), chosen[len(chosen)*99/100])
}

// countExactlyFused returns how many hits of a hybrid search belong to the exact answer, and the size of that. It looks
// at every row that the user may see, and goes by the original vectors. Ties count.
func (s *Shard) countExactlyFused(req *wire.ShardSearchRequest) (found, wanted int) {
	const slack = 0.03 // far more than any error of the engine
	got, bar := s.Search(req), float32(0)
	if len(got) == int(req.Limit) {
		bar = got[len(got)-1].Score - slack
	}
	// A floor is a chunk's rounded score, so one that only just reaches it may not by the original vectors.
	floor := req.Floor + 0.001
	bar = max(bar, req.Floor-slack)
	q, v := newSearcher(s), s.acquire()
	defer v.release()
	q.start(v, req)
	q.engine.Start(req.Vector, 1, noSimilarity)
	w := wordSearch{searcher: q, scorer: keyword.DecodeScorer(req.Keywords.Query), postings: q.wordSearcher()}
	w.effort = &inverted.Effort{Yield: q.goOn}
	isHit := func(points keyword.Points, similarity float32) bool {
		near := !w.scorer.HasPhrases() && similarity >= req.Keywords.MinSimilarity
		return (points > 0 || near) && w.scorer.Fuse(points, similarity) >= bar
	}
	var exact []Hit
	original := make([]float32, len(req.Vector))
	for i := range v.parts {
		q.part = &v.parts[i]
		runs, points := q.plan(), map[uint32]keyword.Points{}
		var rows []uint32
		for _, run := range runs {
			for row := run.Start; row < run.End; row++ {
				rows = append(rows, row)
			}
		}
		estimates := q.engine.AppendEstimates([]float32{}, q.part.segment.vectors, rows)
		least := w.scorer.PointsToReach(bar, slices.Max(append(estimates, 0))+slack)
		w.searchRuns(runs, least, func(row uint32, earned keyword.Points) keyword.Points {
			points[row] = earned
			return least
		})
		for j, row := range rows {
			if !isHit(points[row], estimates[j]+slack) || !q.allows(row) {
				continue
			}
			h := w.matchAt(uint32(i), row, 0).Hit
			s.source.Vector(h.Key, h.Chunk, original)
			if similarity := dot(original, req.Vector); isHit(points[row], similarity) {
				h.Score = w.scorer.Fuse(points[row], similarity)
				exact = append(exact, h)
			}
		}
	}
	answer := bestOf(slices.Clone(exact), len(exact))
	if most := req.Selection.GetMaxPerDocument(); most > 0 {
		answer = withinCap(answer, map[uint64]uint32{}, most)
	}
	answer = slices.DeleteFunc(answer, func(h Hit) bool { return h.Score < floor })
	if wanted = min(len(answer), int(req.Limit)); wanted == 0 {
		return 0, 0
	}
	for _, h := range got {
		if slices.ContainsFunc(exact, func(e Hit) bool { return e.Key == h.Key && e.Chunk == h.Chunk && e.Score >= answer[wanted-1].Score }) {
			found++
		}
	}
	return found, wanted
}
