package inverted

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/text/keyword"
)

// A chunk without text stands for a row that has been left out.
type chunk struct {
	title, text string
	doc         string
	position    uint32
}

func prose(random *rand.Rand, words int) string {
	list := make([]string, words)
	for i := range list {
		switch rank := int(math.Exp(7 * random.Float64())); rank {
		case 1:
			list[i] = "the"
		case 9:
			list[i] = fmt.Sprint("C-", random.IntN(300))
		default:
			list[i] = fmt.Sprint("w", rank)
		}
	}
	return strings.Join(list, " ")
}

func randomChunks(random *rand.Rand, n int) (chunks []chunk) {
	for len(chunks) < n {
		title := prose(random, random.IntN(3))
		for range 1 + random.IntN(20) {
			chunks = append(chunks, chunk{title, prose(random, 1+random.IntN(40)), fmt.Sprint(random.Uint64()), random.Uint32()})
		}
	}
	return chunks[:n]
}

func build(chunks []chunk, pieceRecords int) *Index {
	b, r := NewBuilder(), keyword.NewReader()
	defer r.Close()
	b.most = pieceRecords
	for _, c := range chunks {
		r.Read(c.title, c.text)
		b.Add(r, c.doc, c.position, []byte("frame"))
	}
	return b.Finish()
}

// shuffled merges indexes of the given sizes in a random order, and leaves some rows out.
func shuffled(t *testing.T, random *rand.Rand, path string, sizes ...int) (*Index, []chunk) {
	var inputs []*Index
	var all [][]chunk
	var origins [][2]int
	for i, size := range sizes {
		all = append(all, randomChunks(random, size))
		inputs = append(inputs, build(all[i], 20_000))
		for row := range size {
			origins = append(origins, [2]int{i, row})
		}
	}
	random.Shuffle(len(origins), func(i, j int) { origins[i], origins[j] = origins[j], origins[i] })
	chunks, m := make([]chunk, len(origins)), NewMerge(inputs, len(origins))
	for to, o := range origins {
		var unwanted Unwanted
		row := Run{Start: uint32(o[1]), End: uint32(o[1] + 1)}
		if random.IntN(10) == 0 {
			unwanted = unwanted.With(inputs[o[0]], []Run{row})
		} else {
			chunks[to] = all[o[0]][o[1]]
		}
		m.Append(o[0], row, unwanted.Rows)
	}
	x, err := m.Run(t.Context(), path)
	require.NoError(t, err)
	t.Cleanup(x.Release)
	return x, chunks
}

func randomRuns(random *rand.Rand, rows int) (runs []Run) {
	length, gap := 1<<random.IntN(14), 1<<random.IntN(10)
	for start := random.IntN(gap); start < rows; {
		end := min(rows, start+1+random.IntN(length))
		runs = append(runs, Run{Start: uint32(start), End: uint32(end)})
		start = end + random.IntN(gap)
	}
	return runs
}

type hit struct {
	row    uint32
	points keyword.Points
}

func best(hits []hit, k int) []hit {
	slices.SortFunc(hits, func(a, b hit) int { return cmp.Or(int(b.points-a.points), int(b.row)-int(a.row)) })
	return hits[:min(k, len(hits))]
}

func randomScorer(random *rand.Rand) (text string, scorer *keyword.Scorer) {
	text = prose(random, 1+random.IntN(1<<random.IntN(7)))
	if random.IntN(4) == 0 {
		text = `"` + prose(random, 1+random.IntN(3)) + `" ` + prose(random, random.IntN(3))
	}
	return text, weighAtRandom(random, text)
}

func weighAtRandom(random *rand.Rand, text string) *keyword.Scorer {
	query := keyword.Parse(text)
	weights := query.Weigh(nil)
	for i := range weights {
		weights[i] = byte(1 + random.IntN(60))
	}
	return query.Scorer(weights)
}

// checkSearches compares random searches of an index, without bounds and with them, with reading each of its chunks.
func checkSearches(t *testing.T, random *rand.Rand, x *Index, chunks []chunk, searches int) {
	r := keyword.NewReader()
	defer r.Close()
	var s Searcher
	makeBounds(t, x)
	made := x.bounds
	for range searches {
		text, scorer := randomScorer(random)
		runs, k := randomRuns(random, len(chunks)), 1<<random.IntN(8)

		var want []hit
		for _, run := range runs {
			for row := run.Start; row < run.End; row++ {
				r.Read(chunks[row].title, chunks[row].text)
				if points, ok := scorer.Score(r); ok {
					want = append(want, hit{row, points})
				}
			}
		}
		for _, name := range kernel.Available() { // the fastest is last, and stays in use
			require.NoError(t, kernel.Use(name))
			for _, x.bounds = range []*bounds{nil, made} {
				var got []hit
				effort := &Effort{Yield: func() bool { return true }}
				s.Search(x, scorer, runs, 0, effort, func(row uint32, points keyword.Points) keyword.Points {
					if r.Read(chunks[row].title, chunks[row].text); scorer.PhrasesIn(r) {
						got = best(append(got, hit{row, points}), k)
					}
					if len(got) < k {
						return 0
					}
					return got[k-1].points
				})
				require.Equal(t, best(want, k), got, "%s: %s", name, text)
			}
		}
	}
}

func TestSearchesAgreeWithReadingEveryChunk(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	x, chunks := shuffled(t, random, "", 4000, 900, 1, 0, 100)
	checkSearches(t, random, x, chunks, 200)
	x, chunks = shuffled(t, random, filepath.Join(t.TempDir(), "postings"), 20_000, 9000)
	checkSearches(t, random, x, chunks, 100)
}

func TestALongSearchYieldsAndCanBeStopped(t *testing.T) {
	x, query := build(slices.Repeat([]chunk{{text: "flood"}}, 10_000), pieceRecords), keyword.Parse("flood")
	var yields, collected int
	effort := &Effort{Yield: func() bool {
		yields++
		return yields < 3
	}}
	collect := func(uint32, keyword.Points) keyword.Points {
		collected++
		effort.Spend(effortPerYield)
		return 0
	}
	new(Searcher).Search(x, query.Scorer(query.Weigh(nil)), []Run{{End: 10_000}}, 0, effort, collect)
	require.Equal(t, 3, yields)
	require.Equal(t, 3, collected)
}

func TestEffortAddsUpBetweenYields(t *testing.T) {
	var spent int
	var yieldedAt []int
	effort := &Effort{Yield: func() bool {
		yieldedAt = append(yieldedAt, spent)
		return len(yieldedAt) < 3
	}}
	for spent = 1; spent <= 1000; spent++ {
		effort.Spend(effortPerYield / 100)
	}
	require.Equal(t, []int{100, 200, 300}, yieldedAt)
}

func TestTiersHoldTheLowestLots(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	x, chunks := shuffled(t, random, "", 3000, 3000)
	var s Searcher
	for tier := range topTier + 1 {
		for _, slice := range []keyword.Slice{keyword.Everything, 7} {
			var want, got []uint32
			runs := randomRuns(random, len(chunks))
			for _, run := range runs {
				for row := run.Start; row < run.End; row++ {
					c := chunks[row]
					if TierOf(keyword.LotOf(c.doc, c.position)) >= tier && slice.Has(keyword.SliceOf(keys.Partition(c.doc))) &&
						slices.Contains(strings.Fields(c.title+" "+c.text), "w2") {
						want = append(want, row)
					}
				}
			}
			term := keyword.Parse("w2").Terms[0].Term
			ofSlice, _ := x.AppendSlice(nil, slice, runs)
			drawn := s.AppendTier(nil, x, term, tier, slice, runs)
			require.True(t, slices.Equal(drawn, s.AppendTier(nil, x, term, tier, slice, ofSlice)))
			for _, d := range drawn {
				got = append(got, d.Row())
				require.Less(t, keyword.LotOf(chunks[d.Row()].doc, chunks[d.Row()].position)-d.LeastLot(), keyword.Lot(1<<38))
			}
			require.Equal(t, want, got)
		}
	}
}

// saved returns an index of some chunks that is mapped from a file.
func saved(t *testing.T, chunks []chunk) (x *Index, path string) {
	path = filepath.Join(t.TempDir(), "postings")
	require.NoError(t, build(chunks, pieceRecords).Save(path))
	x, err := Open(t.Context(), path)
	require.NoError(t, err)
	t.Cleanup(x.Release)
	return x, path
}

func TestAFileRemembersItsUnwantedRows(t *testing.T) {
	x, path := saved(t, randomChunks(rand.New(rand.NewPCG(3, 3)), 50))
	runs := []Run{{Start: 7, End: 9}, {Start: 49, End: 50}}
	unwanted := Unwanted{}.With(x, runs)
	require.NoError(t, x.EraseWordings(path, runs, unwanted))
	opened, err := Open(t.Context(), path)
	require.NoError(t, err)
	require.Equal(t, runs, opened.Unwanted().Rows.Runs())
	require.Equal(t, unwanted.Since.UnixMicro(), opened.Unwanted().Since.UnixMicro())
	require.Equal(t, 50, opened.Count(keyword.AnyChunk))
	opened.Release()
	require.False(t, opened.Acquire())
}

func TestErasingLeavesNothingOfARowAndAllOfTheOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	chunks := randomChunks(random, 10_000)
	for row := 5000; row < 6000; row++ { // terms that go with these rows, in lists of each form
		chunks[row].text += fmt.Sprint(" gone all gone", row%50, " gone", row)
	}
	x, path := saved(t, chunks)
	for _, runs := range [][]Run{randomRuns(random, 4000), {{Start: 4090, End: 5500}}, {{Start: 5500, End: 6000}, {Start: 9999, End: 10_000}}} {
		unwanted := Unwanted{}.With(x, runs)
		require.NoError(t, x.EraseWordings(path, runs, unwanted))
		require.NoError(t, x.ErasePostings(t.Context(), path, unwanted.Rows, func() {}))
		require.Zero(t, x.Unwanted())
		for _, r := range runs {
			clear(chunks[r.Start:r.End])
		}
		checkSearches(t, random, x, chunks, 40)
	}

	for entries := x.entries(); len(entries) > 0; {
		var encoded []byte
		_, encoded, entries = cutEntry(entries)
		l := openList(encoded, x.Rows())
		for _, p := range l.appendRun(nil, Run{End: uint32(x.Rows())}) {
			require.NotEmpty(t, chunks[p.row()].text)
		}
		for _, p := range l.plain {
			require.True(t, p == 0 || chunks[p.row()].text != "", "a blank names an erased row")
		}
	}
	require.Equal(t, make([]byte, len(x.stored(5000))), x.stored(5000))
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, word := range []string{"gone", "gone7", "gone5999", "w2"} {
		hash := segfile.Bytes([]keyword.Term{keyword.Parse(word).Terms[0].Term})
		require.Equal(t, word == "w2", strings.Contains(string(file), string(hash)), word)
	}
	sound, err := Open(t.Context(), path)
	require.NoError(t, err)
	sound.Release()
}
