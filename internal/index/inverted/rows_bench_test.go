package inverted

import (
	"encoding/json"
	"flag"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/spelling"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/keyword"
)

var (
	textRows      = flag.Int("rows", 100_000, "rows of the made workloads for BenchmarkText")
	textDocuments = flag.String("documents", "", "a file for BenchmarkText, with a Document in JSON on each line")
)

// BenchmarkText reports what keeping the text adds to a row, and times reading one.
func BenchmarkText(b *testing.B) {
	for name, config := range map[string]larkmoor.Config{
		"typed": {Seed: 1, Chunks: *textRows, Claims: larkmoor.DefaultClaims(20 * *textRows), Typed: true},
		"short": {Seed: 1, Chunks: *textRows},
	} {
		b.Run(name, func(b *testing.B) {
			w, err := larkmoor.New(config)
			require.NoError(b, err)
			benchmarkText(b, w.Documents, func(i int) *picketv1.Document {
				d := w.Doc(uint32(i))
				return w.Document(&d, 0, d.Expires)
			})
		})
	}
	for name, leastSize := range map[string]int{"given": 0, "joinedToAKilobyte": 850} {
		b.Run(name, func(b *testing.B) {
			file, err := os.ReadFile(*textDocuments)
			if err != nil {
				b.Skip("it needs -documents")
			}
			lines := strings.Split(strings.TrimSpace(string(file)), "\n")
			benchmarkText(b, len(lines), func(i int) *picketv1.Document {
				var doc picketv1.Document
				require.NoError(b, json.Unmarshal([]byte(lines[i]), &doc))
				joined := doc.Chunks[:1]
				for _, c := range doc.Chunks[1:] {
					if last := joined[len(joined)-1]; len(last.Text) < leastSize {
						last.Text += " " + c.Text
					} else {
						joined = append(joined, c)
					}
				}
				doc.Chunks = joined
				return &doc
			})
		})
	}
}

func benchmarkText(b *testing.B, documents int, document func(int) *picketv1.Document) {
	with, without, r, sealer, plain := NewBuilder(), NewBuilder(), keyword.NewReader(), content.NewSealer([]byte("secret")), 0
	without.Format = Textless
	for i := range documents {
		doc := document(i)
		blob := sealer.Encode(1, doc)
		for position, c := range doc.Chunks {
			r.Read(doc.Title, c.Text)
			with.Add(r, doc.Id, uint32(position), blob.AppendFrame(nil, position, position == 0))
			without.Add(r, doc.Id, uint32(position), nil)
			plain += len(c.Text)
		}
	}
	x, before := with.Finish(), without.Finish()
	var texts spelling.Reader
	var text []byte
	for row := 0; b.Loop(); row = (row + 7919) % x.Rows() {
		text, _ = x.AppendText(text[:0], uint32(row), &texts)
	}
	frames := 0
	for row := range uint32(x.Rows()) {
		frames += len(x.AppendFrame(nil, row))
	}
	for unit, bytes := range map[string]int{
		"text": plain, "wording": before.TextSize(), "stored": x.TextSize(), "frame": frames, "added": x.Size() - before.Size(),
	} {
		b.ReportMetric(float64(bytes)/float64(x.Rows()), unit+"/row")
	}
}
