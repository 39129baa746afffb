package loading_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/loadingtest"
)

// editions returns, by name, makers of a document's editions: 40 numbered clauses, and those of two workloads.
func editions(b *testing.B) map[string]func(doc uint32, edition uint64) *picketv1.Document {
	words := strings.Fields("claim policy flood excess insured premium broker cover loss damage survey roof cellar pipe vehicle theft notice")
	makers := map[string]func(uint32, uint64) *picketv1.Document{"clauses": func(n uint32, edition uint64) *picketv1.Document {
		r, id := rand.New(rand.NewPCG(uint64(n), edition)), fmt.Sprint("d", n)
		doc := &picketv1.Document{Id: id, Title: "Policy " + id, Metadata: map[string]string{"ref": id}}
		for i := range 40 {
			text := fmt.Sprintf("Clause %d.%d of %s:", i, r.IntN(40), id)
			for range 12 {
				text += " " + words[r.IntN(len(words))]
			}
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: fmt.Sprintf("%s, up to %d.", text, 100+r.IntN(8900))})
		}
		return doc
	}}
	for name, config := range map[string]larkmoor.Config{"default": {}, "typed": {Claims: 1000, Typed: true}} {
		config.Seed, config.Chunks = 1, 150_000
		world, err := larkmoor.New(config)
		require.NoError(b, err)
		makers[name] = func(n uint32, edition uint64) *picketv1.Document {
			d := world.Doc(n)
			return world.Document(&d, edition, larkmoor.Never)
		}
	}
	return makers
}

// BenchmarkReissue times a gateway's share of each step, for 50 documents. The store's reads are in memory.
func BenchmarkReissue(b *testing.B) {
	const documents = 50
	for name, edition := range editions(b) {
		all := func(n uint64, reinstate bool) *picketv1.PutDocumentsRequest {
			req := &picketv1.PutDocumentsRequest{}
			for i := range uint32(documents) {
				req.Documents = append(req.Documents, edition(i, n))
				req.Documents[i].Reinstate = reinstate
			}
			return req
		}
		store, first := loadingtest.New(b), all(0, false)
		plan := func(req *picketv1.PutDocumentsRequest) func(*testing.B) {
			return func(b *testing.B) {
				for b.Loop() {
					_, err := store.Plan(b.Context(), req, false)
					require.NoError(b, err)
				}
			}
		}
		b.Run(name+"/put", plan(first))
		_, err := store.PutDocuments(b.Context(), first)
		require.NoError(b, err)
		var ids []string
		var retractions []*picketv1.Retraction
		for _, doc := range first.Documents {
			ids, retractions = append(ids, doc.Id), append(retractions, &picketv1.Retraction{DocumentId: doc.Id})
		}
		b.Run(name+"/retract", func(b *testing.B) {
			for b.Loop() {
				require.Len(b, store.MarkRetracted(b.Context(), ids, retractions), documents)
			}
		})
		for _, id := range ids {
			require.NoError(b, store.Retract(id))
		}
		b.Run(name+"/reissue", plan(all(1, true)))
		b.Run(name+"/reissueAfter30", func(b *testing.B) {
			for n := range uint64(29) {
				_, err := store.PutDocuments(b.Context(), all(1+n, true))
				require.NoError(b, err)
				for _, id := range ids {
					require.NoError(b, store.Retract(id))
				}
			}
			plan(all(30, true))(b)
		})
	}
}
