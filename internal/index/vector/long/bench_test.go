package long

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/content"
)

var (
	benchSet = flag.String("set", "", "DIR/SET, with the files of peers/faiss/long")
	tuning   = flag.Bool("tuning", false, "time the first half of the queries, on which settings may be chosen")
	reuse    = flag.Bool("reuse", false, "keep the segment beside the set, and load it if it is there")
)

const benchDimensions, benchHits, benchRun = 768, 10, 256

// readHalves calls each with the unit vectors in a file of float16s.
func readHalves(b *testing.B, path string, each func(v []float32)) {
	f, err := os.Open(path)
	require.NoError(b, err)
	defer f.Close()
	v, raw := make([]float32, benchDimensions), make([]byte, 2*benchDimensions)
	for n, _ := f.Read(raw); n == len(raw); n, _ = f.Read(raw) {
		for d := range v {
			half := uint32(binary.LittleEndian.Uint16(raw[2*d:]))
			v[d] = math.Float32frombits(half>>15<<31|half&0x7fff<<13) * 0x1p112
		}
		require.NoError(b, content.Normalize(v, v))
		each(v)
	}
}

func benchSegment(b *testing.B, e *Engine) *Segment {
	path := filepath.Join(b.TempDir(), "segment")
	if *reuse {
		path = *benchSet + ".segment"
		if seg, err := e.Load(path); err == nil {
			return seg
		}
	}
	builder := e.NewBuilder()
	readHalves(b, *benchSet+".base.f16", builder.Add)
	start := time.Now()
	seg, err := builder.Finish(b.Context(), path)
	require.NoError(b, err)
	b.Logf("built in %v", time.Since(start))
	return seg
}

// A benchQuery is one line of SET.truth, which the FAISS harness writes: a query's runs, and its exact answer.
type benchQuery struct {
	runs []nearest.Run
	best []uint32
}

func readTruth(b *testing.B, rows int) map[string][]benchQuery {
	text, err := os.ReadFile(*benchSet + ".truth")
	require.NoError(b, err)
	byShare := map[string][]benchQuery{}
	for line := range strings.Lines(string(text)) {
		var q benchQuery
		fields := strings.Fields(line)
		for i, field := range fields[1:] {
			var n uint32
			_, err := fmt.Sscan(field, &n)
			require.NoError(b, err)
			if i < benchHits {
				q.best = append(q.best, n)
			} else {
				q.runs = append(q.runs, nearest.Run{Start: n * benchRun, End: min((n+1)*benchRun, uint32(rows))})
			}
		}
		if q.runs == nil {
			q.runs = []nearest.Run{{End: uint32(rows)}}
		}
		byShare[fields[0]] = append(byShare[fields[0]], q)
	}
	return byShare
}

// BenchmarkSearch reports recall apart for the even queries, which are like rows, and the odd ones.
func BenchmarkSearch(b *testing.B) {
	if *benchSet == "" {
		b.Skip("it needs -set: see peers/faiss/long/compare.sh")
	}
	e := New(benchDimensions)
	seg := benchSegment(b, e)
	defer seg.Close()
	resident := 0
	for _, array := range seg.arrays() {
		resident += len(array)
	}
	for page := range slices.Chunk(segfile.Bytes(seg.codes), 4096) { // as after many searches
		resident += int(page[0]) >> 8
	}
	b.Logf("%d resident bytes a row", resident/seg.Rows())
	var vectors [][]float32
	readHalves(b, *benchSet+".query.f16", func(v []float32) { vectors = append(vectors, slices.Clone(v)) })
	truth, count, first := readTruth(b, seg.Rows()), len(vectors)/2, len(vectors)/2
	if *tuning {
		first = 0
	}

	defer kernel.Use(kernel.Name()) //nolint:errcheck // it is in use
	for _, share := range []string{"0.05%", "0.5%", "3%", "20%", "100%"} {
		for _, name := range kernel.Available() {
			b.Run(share+"/"+name, func(b *testing.B) {
				require.NoError(b, kernel.Use(name))
				s := e.NewSearcher()
				var found [2]float64
				var blocks, records, codes, i int
				for ; b.Loop(); i++ {
					at := first + i%count
					s.Start(vectors[at], benchHits, noMinimum)
					s.Search(seg, nearest.Filter{Runs: truth[share][at].runs}, 0)
					for _, h := range s.Hits() {
						if slices.Contains(truth[share][at].best, h.Row) {
							found[i%2]++
						}
					}
					blocks, records, codes = blocks+s.Work().Blocks, records+s.Work().Records, codes+s.Work().Codes
				}
				n := float64(i)
				b.ReportMetric((found[0]+found[1])/benchHits/n, "recall")
				b.ReportMetric(2*found[1]/benchHits/n, "odd-recall")
				b.ReportMetric(float64(blocks)/2/n, "sketch-KiB")
				b.ReportMetric(float64(records)/n, "records")
				b.ReportMetric(float64(codes)/n, "codes")
			})
		}
	}
}
