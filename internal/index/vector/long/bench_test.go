package long

import (
	"bytes"
	"encoding/binary"
	"flag"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/content"
)

var (
	benchSet        = flag.String("set", "", "DIR/SET, with the files of peers/faiss/long/data.py")
	benchDimensions = flag.Int("dimensions", 768, "of the set")
	benchKernel     = flag.String("kernel", kernel.Name(), "to search with")
	reuse           = flag.Bool("reuse", false, "keep the segment beside the set, and load it if it is there")
)

const benchHits = 10

// halves is a file of vectors, in float16s.
type halves struct{ *os.File }

// read reports whether the file has the row.
func (h halves) read(row uint32, into []float32) bool {
	raw := make([]byte, 2*len(into))
	_, err := h.ReadAt(raw, int64(row)*int64(len(raw)))
	for d := range into {
		half := uint32(binary.LittleEndian.Uint16(raw[2*d:]))
		into[d] = math.Float32frombits(half>>15<<31|half&0x7fff<<13) * 0x1p112
	}
	return err == nil && content.Normalize(into, into) == nil
}

func benchSegment(b *testing.B, e *Engine, base halves) *Segment {
	path := filepath.Join(b.TempDir(), "segment")
	if *reuse {
		path = *benchSet + ".segment"
		if seg, err := e.Load(path); err == nil {
			return seg
		}
	}
	builder, v := e.NewBuilder(), make([]float32, e.dimensions)
	for row := uint32(0); base.read(row, v); row++ {
		builder.Add(v)
	}
	start := time.Now()
	seg, err := builder.Finish(b.Context(), path)
	require.NoError(b, err)
	b.Logf("built in %v", time.Since(start))
	return seg
}

// A question is one of those that peers/faiss/long/questions.py writes.
type question struct {
	vector []float32
	tenth  float32
	runs   []nearest.Run
}

// readQuestions returns the questions by USER/KIND, and those names in order.
func readQuestions(b *testing.B) (names []string, byName map[string][]question) {
	data, err := os.ReadFile(*benchSet + ".questions")
	require.NoError(b, err)
	byName = map[string][]question{}
	for r := bytes.NewReader(data); r.Len() > 0; {
		var label [32]byte
		var count uint32
		q := question{vector: make([]float32, *benchDimensions)}
		for _, field := range []any{&label, q.vector, &q.tenth, &count} {
			require.NoError(b, binary.Read(r, binary.LittleEndian, field))
		}
		ends := make([]uint32, 2*count)
		require.NoError(b, binary.Read(r, binary.LittleEndian, ends))
		for pair := range slices.Chunk(ends, 2) {
			if n := len(q.runs); n > 0 && q.runs[n-1].End == pair[0] {
				q.runs[n-1].End = pair[1]
			} else {
				q.runs = append(q.runs, nearest.Run{Start: pair[0], End: pair[1]})
			}
		}
		name := strings.ReplaceAll(strings.TrimRight(string(label[:]), "\x00"), " ", "/")
		names, byName[name] = append(names, name), append(byName[name], q)
	}
	return slices.Compact(names), byName
}

// BenchmarkSearch times each kind of question for each kind of user, as WAY/USER/KIND. The ways are with the codes in the
// page cache, with a private copy of them, and with that and idle cores. Give it -benchtime 100x.
func BenchmarkSearch(b *testing.B) {
	if *benchSet == "" {
		b.Skip("it needs -set: see peers/faiss/long/compare.sh")
	}
	require.NoError(b, kernel.Use(*benchKernel))
	file, err := os.Open(*benchSet + ".base.f16")
	require.NoError(b, err)
	defer file.Close()
	e, base := New(*benchDimensions), halves{file}
	seg := benchSegment(b, e, base)
	defer seg.Close()
	names, questions := readQuestions(b)
	yes := func() bool { return true }
	seg.file.Touch(yes)
	for _, way := range []struct {
		name string
		idle int
	}{{"cached", 0}, {"copied", 0}, {"2cores", 1}, {"4cores", 3}} {
		for _, name := range names {
			b.Run(way.name+"/"+name, func(b *testing.B) {
				s := e.NewSearcher()
				s.Exact = func(_, row uint32, into []float32) bool { return base.read(row, into) }
				s.Borrow = idleCores(way.idle, math.MaxInt)
				timeQuestions(b, s, seg, questions[name])
			})
		}
		require.NoError(b, seg.file.Keep(yes, yes))
	}
}

func timeQuestions(b *testing.B, s *Searcher, seg *Segment, questions []question) {
	var answers [][]nearest.Hit
	var work Work
	for b.Loop() {
		q := questions[len(answers)%len(questions)]
		s.Start(q.vector, benchHits, noMinimum)
		s.Search(seg, nearest.Filter{Runs: q.runs}, 0)
		answers = append(answers, slices.Clone(s.Hits()))
		work.add(s.Work())
	}
	found, n := 0, float64(len(answers))
	row, query := seg.engine.newVector(), seg.engine.newVector()
	for i, hits := range answers {
		q := questions[i%len(questions)]
		for _, h := range hits {
			if s.Exact(0, h.Row, row[:copy(query, q.vector)]) && kernel.FloatDot(query, row) >= q.tenth-2e-6 {
				found++
			}
		}
	}
	b.ReportMetric(float64(found)/benchHits/n, "recall")
	b.ReportMetric(float64(work.Blocks)/2/n, "sketch-KiB")
	b.ReportMetric(float64(work.Records)/n, "records")
	b.ReportMetric(float64(work.Codes)/n, "codes")
}
