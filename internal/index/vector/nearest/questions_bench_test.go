package nearest

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/segment/segfile"
)

var (
	examSeed   = flag.Uint64("seed", 2, "of BenchmarkQuestions' planted rows, filters and cells")
	examTables = flag.Int("tables", wholeTables, "of cells, in each copy of an exam's segment")
	examExport = flag.String("export", "", "a directory in which BenchmarkQuestions leaves its rows and questions for peers/faiss")
)

// BenchmarkQuestions is TestRecallOfEveryKindOfQuestion at any size, as corpus/user/kind/copies at hand. The planner
// makes its own choices. Run it with -benchtime 1x: each operation asks all of a kind's questions.
func BenchmarkQuestions(b *testing.B) {
	kinds := corpora[:3]
	if *benchFiles != "" {
		kinds = fileCorpora(b, *benchFiles)
	}
	for _, kind := range kinds {
		b.Run(kind.name, func(b *testing.B) {
			e := newExam(b, kind.make(b, *benchRows, *benchQueries), *examSeed)
			if *examExport != "" {
				e.export(b, filepath.Join(*examExport, kind.name))
			}
			for group := range slices.Chunk(e.questions, len(e.queries)) {
				for _, most := range []int{1, 3, MostCopies} {
					b.Run(fmt.Sprint(group[0].user, "/", group[0].kind, "/", most), func(b *testing.B) { e.time(b, group, most) })
				}
			}
		})
	}
}

func (e *exam) time(b *testing.B, questions []*question, mostCopies int) {
	var sum outcome
	var waits []time.Duration
	s := e.searcher()
	for b.Loop() {
		for _, q := range questions {
			o := e.ask(s, q, Copies{Most: mostCopies})
			sum, waits = outcome{sum.recall + o.recall, sum.copies + o.copies, sum.wait + o.wait, sum.cpu + o.cpu}, append(waits, o.wait)
		}
	}
	slices.Sort(waits)
	n := float64(len(waits))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(sum.recall/n, "recall")
	b.ReportMetric(float64(sum.copies)/n, "copies")
	b.ReportMetric(float64(sum.cpu.Microseconds())/n, "cpu-µs")
	b.ReportMetric(float64(sum.wait.Microseconds())/n, "wait-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
}

// export writes STEM.rows, of raw float32, and STEM.questions, in the form that peers/faiss/worst.cpp reads.
func (e *exam) export(b *testing.B, stem string) {
	var out bytes.Buffer
	for _, q := range e.questions {
		var name [32]byte
		copy(name[:], q.user+" "+q.kind)
		for _, field := range []any{name, q.vector, q.scores[examK-1], int32(len(q.runs)), q.runs} {
			require.NoError(b, binary.Write(&out, binary.NativeEndian, field))
		}
	}
	require.NoError(b, os.WriteFile(stem+".questions", out.Bytes(), 0o600))
	require.NoError(b, os.WriteFile(stem+".rows", segfile.Bytes(e.rows), 0o600))
}

// BenchmarkMakeCells times what every copy of a shard does with each large segment that it gets.
func BenchmarkMakeCells(b *testing.B) {
	seg := build(b, clusteredCorpus(b, *benchRows, 0).rows)
	for b.Loop() {
		require.NoError(b, seg.addTable(job{ctx: b.Context()}, nil, 1))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*seg.rows), "ns/row")
}
