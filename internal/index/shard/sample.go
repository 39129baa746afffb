package shard

import (
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// A drawn chunk is one of a sample.
type drawn struct {
	lot    keyword.Lot
	key    content.Key
	chunk  uint32
	length keyword.Length
}

func (d drawn) compare(lot keyword.Lot) int { return cmp.Compare(d.lot, lot) }

// Sample returns, for each of the request's terms, the chunks with the lowest lots among those of its slice
// that have the term and that the hints let the user see. Package keyword says what they are for.
func (s *Shard) Sample(req *wire.ShardSearchRequest, turn Turn) *wire.Samples {
	lowest := make([][]drawn, len(req.SampleTerms))
	s.searchSteadily(req, turn, func(q *searcher) {
		clear(lowest)
		for i := 0; i < len(q.view.parts) && !q.abandoned; i++ {
			q.part = &q.view.parts[i]
			q.drawFromPart(lowest)
		}
	})
	room := 0
	for _, list := range lowest {
		room += len(list)
	}
	b := wire.NewSamplesBuilder(room)
	for _, list := range lowest {
		for _, d := range list {
			b.Add(d.key.Doc, d.key.ID, d.chunk, byte(d.length))
		}
		b.EndList()
	}
	return b.Samples()
}

// drawFromPart brings each term's list up to date with the current part.
func (q *searcher) drawFromPart(lowest [][]drawn) {
	x := q.part.segment.words().acquire()
	defer x.Release()
	counts, postings := x.Counts(q.req.SampleTerms), 0
	for _, count := range counts {
		postings += count
	}
	q.expectPostings(postings)
	runs := q.plan()
	if len(runs) == 0 || q.req.Limit == 0 {
		return
	}
	limit, slice := int(q.req.Limit), keyword.Slice(q.req.SampleSlice)
	runs, planned := x.AppendSlice(q.ofSlice[:0], slice, runs)
	if q.ofSlice = runs; len(runs) == 0 {
		return
	}
	for i, count := range counts {
		term, among := q.req.SampleTerms[i], runs
		if count == 0 { // as with nearly all of a typo's neighbours
			continue
		}
		if count <= fewPostings {
			among = []sets.Run{{End: uint32(x.Rows())}}
		}
		list := slices.Grow(lowest[i], limit+1-len(lowest[i]))
		// A tier has all the lots up to some number. It is enough if the list is then full of such lots.
		tier := inverted.TierFor(limit, count*planned/x.Rows())
		if len(list) == limit {
			tier = max(tier, inverted.TierOf(list[limit-1].lot))
		}
		for ; tier >= 0; tier-- {
			q.drawn = q.wordSearcher().AppendTier(q.drawn[:0], x, keyword.Term(term), tier, slice, among)
			q.dropDrawnByWithheld(x, keyword.Term(term))
			list = q.addDrawn(list, x)
			if q.abandoned {
				return
			}
			if len(list) == limit && inverted.TierOf(list[limit-1].lot) >= tier {
				break
			}
		}
		lowest[i] = list
	}
	if q.withheld != nil {
		q.drawByNames(lowest, x, runs)
	}
}

// addDrawn puts those of q.drawn in a term's list that belong there. A tier may have sixteen times the rows that are
// wanted, so it first sorts only the lowest, which nearly always suffice.
func (q *searcher) addDrawn(list []drawn, x *inverted.Index) []drawn {
	lowest := inverted.LowestFirst(q.drawn, 2*int(q.req.Limit))
	list, settled := q.addInOrder(list, x, q.drawn[:lowest])
	if !settled {
		list, _ = q.addInOrder(list, x, q.drawn[lowest:])
	}
	return list
}

// addInOrder is addDrawn for some rows, and also reports whether no higher lot belongs in the list.
func (q *searcher) addInOrder(list []drawn, x *inverted.Index, rows []inverted.Drawn) (_ []drawn, settled bool) {
	const atOnce = 16
	limit := int(q.req.Limit)
	tooHigh := func(d inverted.Drawn) bool { return len(list) == limit && d.LeastLot() >= list[limit-1].lot }
	slices.Sort(rows)
	for some := range slices.Chunk(rows, atOnce) {
		if tooHigh(some[0]) || q.watched.refusalsLeft < 0 && !q.goOn() {
			return list, true
		}
		// Each step is taken for all of these rows, so that their cache misses overlap.
		numbers, chunks := make([]uint32, 0, atOnce), make([]drawn, 0, atOnce)
		for _, d := range some {
			numbers = append(numbers, d.Row())
		}
		q.prepare(numbers)
		for _, row := range numbers {
			key, chunk := q.part.ChunkAt(row)
			chunks = append(chunks, drawn{key: key, chunk: chunk, length: x.Length(row)})
		}
		for i, d := range chunks {
			if tooHigh(some[i]) {
				return list, true
			}
			d.lot = keyword.LotOf(d.key.Doc, d.chunk)
			if at, known := slices.BinarySearchFunc(list, d.lot, drawn.compare); !known && q.allows(numbers[i]) {
				list = slices.Insert(list, at, d)
				list = list[:min(len(list), limit)]
			}
		}
	}
	return list, false
}
