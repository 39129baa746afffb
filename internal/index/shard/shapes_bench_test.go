package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func parentOp(object, folder string) *wire.Op {
	return &wire.Op{Key: keys.FactKey(object, keys.Parent, ""), Value: []byte(folder)}
}

// BenchmarkHiddenRows searches as an auditor from whom all but one document in 1,000 is hidden, in various ways.
func BenchmarkHiddenRows(b *testing.B) {
	const groups = 50
	c := newCorpus(b, *corpusRows)
	reqs := withGroups(c.requests(larkmoor.Auditor, 100, 5), groups)
	wall := func(p *parcel, doc, group int) {
		key := keys.FactKey(fmt.Sprint("doc:d", doc), keys.Blocked, fmt.Sprint("group:list", group))
		p.rules = append(p.rules, &wire.Op{Key: key})
	}
	raise := func(p *parcel, doc int) {
		key := keys.FactKey(fmt.Sprint("doc:d", doc), keys.Level, "")
		p.rules = append(p.rules, &wire.Op{Key: key, Value: []byte{9}})
	}
	expire := func(p *parcel, doc int) {
		u := c.update(doc, 0)
		u.Version.Expires = new(int64(1))
		p.updates = append(p.updates, u)
	}
	retract := func(p *parcel, doc int) {
		u := c.update(doc, 0)
		for chunk := range u.Version.Chunks {
			u.Version.RetractedChunks = append(u.Version.RetractedChunks, chunk)
		}
		p.updates = append(p.updates, u)
	}
	manyWalls := func(p *parcel, doc int) { wall(p, doc, doc%groups) }
	inTurn := []func(*parcel, int){manyWalls, raise, expire, retract}
	for _, way := range []struct {
		name string
		hide func(p *parcel, doc int)
	}{
		{"oneWall", func(p *parcel, doc int) { wall(p, doc, 0) }},
		{"manyWalls", manyWalls},
		{"levels", raise},
		{"expired", expire},
		{"retracted", retract},
		{"inTurn", func(p *parcel, doc int) { inTurn[doc%len(inTurn)](p, doc) }},
	} {
		b.Run(way.name, func(b *testing.B) {
			s := loadCorpus(b, c, b.TempDir(), usualRules)
			defer s.Close()
			var p parcel
			for doc := range c.Documents {
				if doc%1000 != 0 {
					way.hide(&p, doc)
				}
			}
			require.NoError(b, s.ApplyRules(p.rules))
			s.SetVersions(p.updates)
			time.Sleep(2 * time.Second) // for the backlog
			timeSearches(b, s, reqs)
		})
	}
}
