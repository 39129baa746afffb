package inverted

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

// A question is one of the ways in which a search reads an index.
type question func(x *Index) []hit

func (q question) ask(x *Index) (hits []hit, err error) {
	err = segfile.Guard(func() error {
		hits = q(x)
		return nil
	})
	return hits, err
}

func searchFor(text string, runs []Run) question {
	query, s := keyword.Parse(text), new(Searcher)
	return func(x *Index) (hits []hit) {
		effort := &Effort{Yield: func() bool { return true }}
		s.Search(x, query.Scorer(query.Weigh(nil)), runs, 0, effort, func(row uint32, points keyword.Points) keyword.Points {
			hits = append(hits, hit{row, points})
			return 0
		})
		return hits
	}
}

func sampleOf(word string, runs []Run) question {
	term, s := keyword.Parse(word).Terms[0].Term, new(Searcher)
	return func(x *Index) []hit {
		hits := []hit{{row: uint32(x.Count(term))}}
		ofSlice, _ := x.AppendSlice(nil, 7, runs)
		for _, r := range ofSlice {
			hits = append(hits, hit{r.Start, keyword.Points(r.End)})
		}
		for _, d := range s.AppendTier(nil, x, term, 0, keyword.Everything, runs) {
			hits = append(hits, hit{d.Row(), keyword.Points(x.Length(d.Row()))}, hit{row: uint32(d.LeastLot() >> 32)})
		}
		return hits
	}
}

func offsetInFile(x *Index, ofBody []byte) int64 {
	return 4096 + int64(uintptr(unsafe.Pointer(&ofBody[0]))-uintptr(unsafe.Pointer(&x.body[0])))
}

func TestAnAnswerFromADamagedFileIsTheTwinsOrRefused(t *testing.T) {
	const rows = 9000
	random := rand.New(rand.NewPCG(5, 5))
	chunks := randomChunks(random, rows)
	twin, runs := build(chunks, pieceRecords), []Run{{Start: 1100, End: 1300}, {Start: 6000, End: 6200}, {Start: 8900, End: rows}}
	x, path := saved(t, chunks)
	questions := []question{searchFor(`"w2 w3"`, runs), searchFor(`"w40 w2"`, runs), searchFor(prose(random, 5), runs)}
	for _, word := range []string{"w5", "w40"} { // a dense list and a windowed one
		questions = append(questions, searchFor(word, runs), sampleOf(word, runs))
	}
	questions = append(questions, searchFor("w1090 C-7", []Run{{End: rows}}))
	checkUnderDamage(t, random, twin, x, path, questions)
}

func TestABoundedAnswerFromADamagedFileIsTheTwinsOrRefused(t *testing.T) {
	const rows = 5000
	random := rand.New(rand.NewPCG(5, 6))
	chunks := randomChunks(random, rows)
	x, path := saved(t, chunks)
	makeBounds(t, x)
	var questions []question
	for _, text := range []string{"w5 w7 w20 w25 w30 w40 w200", "w10 w11 w12 w50 w300", `"w2 w3"`} {
		query, s := keyword.Parse(text), new(Searcher)
		scorer, runs := query.Scorer(query.Weigh(nil)), []Run{{End: rows}}
		floor := bestOf(s, x, scorer, runs, 0, 5)[4].points
		questions = append(questions, func(x *Index) []hit { return bestOf(s, x, scorer, runs, floor, 5) })
	}
	checkUnderDamage(t, random, build(chunks, pieceRecords), x, path, questions)
}

// checkUnderDamage damages each stretch of an index's file in turn.
func checkUnderDamage(t *testing.T, random *rand.Rand, twin, x *Index, path string, questions []question) {
	const stretch = 512
	var want [][]hit
	for _, q := range questions {
		want = append(want, q(twin))
		require.NotEmpty(t, q(twin))
	}

	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer f.Close()
	var answered, refused int
	for at := 0; at+stretch <= len(sound); at += stretch {
		flipped := slices.Clone(sound[at : at+stretch])
		for range 1 + random.IntN(64) {
			flipped[random.IntN(stretch)] ^= 1 << random.IntN(8)
		}
		for _, damage := range [][]byte{make([]byte, stretch), flipped} {
			_, err = f.WriteAt(damage, int64(at))
			require.NoError(t, err)
			for i, q := range questions {
				if got, err := q.ask(x); err != nil {
					refused++
				} else if answered++; !slices.Equal(want[i], got) {
					t.Fatalf("question %d has a wrong answer after damage at byte %d", i, at)
				}
			}
		}
		_, err = f.WriteAt(sound[at:at+stretch], int64(at))
		require.NoError(t, err)
	}
	require.Greater(t, answered, 5*refused, "damage that a search doesn't read needn't stop it")
	require.ErrorIs(t, x.Check(t.Context().Err), segfile.ErrDamaged, "damage that has come and gone still counts")
}

// The lists of rare terms are so short that most lie in one block with their entries' heads.
func TestDamageAtTheEndOfAShortListIsNoticed(t *testing.T) {
	const words, each = 300, 4
	var chunks []chunk
	for row := range words * each {
		chunks = append(chunks, chunk{text: fmt.Sprint("w", row%words)})
	}
	x, path := saved(t, chunks)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer f.Close()
	for _, c := range chunks[:words] {
		last := segfile.Bytes(x.list(keyword.Parse(c.text).Terms[0].Term).plain[each-1:])
		at := offsetInFile(x, last)
		sound, all := slices.Clone(last), []Run{{End: words * each}}
		_, err = f.WriteAt(make([]byte, len(last)), at)
		require.NoError(t, err)
		for _, q := range []question{searchFor(c.text, all), sampleOf(c.text, all)} {
			_, err = q.ask(x)
			require.ErrorIs(t, err, segfile.ErrDamaged)
		}
		_, err = f.WriteAt(sound, at)
		require.NoError(t, err)
	}
}

func TestASearchDoesNotTakeAnErasureForDamage(t *testing.T) {
	x, path := saved(t, randomChunks(rand.New(rand.NewPCG(6, 6)), 200))
	var kept []Run
	for row := uint32(0); row < 200; row += 2 {
		kept = append(kept, Run{Start: row, End: row + 1})
	}
	eraser, erasing := errgroup.WithContext(t.Context())
	eraser.Go(func() error {
		for _, r := range kept[:40] {
			runs := []Run{{Start: r.End, End: r.End + 1}}
			unwanted := Unwanted{}.With(x, runs)
			if err := x.EraseWordings(path, runs, unwanted); err != nil {
				return err
			}
			if err := x.ErasePostings(erasing, path, unwanted.Rows, func() {}); err != nil {
				return err
			}
		}
		return nil
	})
	go func() { _ = eraser.Wait() }() // that ends the context
	for q := searchFor(`"w2 w3" w4`, kept); erasing.Err() == nil; {
		_, err := q.ask(x)
		require.NoError(t, err)
	}
	require.NoError(t, eraser.Wait())
}
