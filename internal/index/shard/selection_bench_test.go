package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/wire"
)

// BenchmarkSelections times filters on the claims workload, whose documents have 12 fields of which one is unique.
func BenchmarkSelections(b *testing.B) {
	claims := larkmoor.DefaultClaims(*corpusRows)
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: *corpusRows, Uniform: *uniform, Claims: claims})
	require.NoError(b, err)
	c := corpusOf(b, world)
	s := loadCorpus(b, c, b.TempDir(), func(d *larkmoor.Doc) larkmoor.Changes {
		return d.AppendRules(world.ClaimRules([]uint32{d.Claim}))
	})
	defer s.Close()
	received := func(first, last string) *wire.Selection {
		return selecting(nil, client.Where{"received": client.Between(first, last)})
	}
	var references []string
	var documents [][]byte
	for i := range uint32(1000) {
		d := world.Doc(i * uint32(world.Documents/1000))
		references, documents = append(
			references,
			d.Metadata()["reference"],
		), append(
			documents,
			[]byte(larkmoor.DocumentID(d.ID)),
		)
	}
	for _, each := range []struct {
		name      string
		selection *wire.Selection
	}{
		{"none", nil},
		{"range0.1%", received("2020-03-10", "2020-03-12")},
		{"range1%", received("2020-03-01", "2020-04-30")},
		{"range20%", received("2020-01-01", "2023-12-31")},
		{"range50%", received("2017-01-01", "2026-12-31")},
		{"range80%", received("2011-01-01", "2026-12-31")},
		{"equal20%", selecting(map[string]string{"line": "motor"}, nil)},
		{"three4%", selecting(nil, client.Where{
			"year": client.AtLeast(2022), "status": client.Not(client.OneOf("closed", "settled")), "kind": client.OneOf("report", "letter"),
		})},
		{"unique", selecting(map[string]string{"reference": references[1]}, nil)},
		{"unique1000", selecting(nil, client.Where{"reference": client.OneOf(references...)})},
		{"documents1000", &wire.Selection{Documents: documents}},
		{"folder", &wire.Selection{Folders: [][]byte{fmt.Append(nil, "f", 20)}}},
		{"onePerDocument", &wire.Selection{MaxPerDocument: 1}},
	} {
		eachKind(b, c, s, each.name, 7, each.selection)
	}
}
