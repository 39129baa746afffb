package shard

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/index/sets"
)

// leastProgress is the share of the missing hits that a pass of the largest size must find, for another to be worth trying.
const leastProgress = 4

// A window is the rows of some documents that lie side by side in a part.
type window struct {
	part *part
	rows sets.Run
}

// skipShown sets q.shown, and appends the keys of what earlier pages have used up to a skip list.
func (q *searcher) skipShown(skips []uint64) []uint64 {
	selection := q.req.Selection
	q.shown = nil
	if selection.GetMaxPerDocument() > 0 {
		q.shown = map[uint64]uint32{}
	}
	chunks := selection.GetShownChunks()
	for i, id := range selection.GetShownContents()[:min(len(chunks), len(selection.GetShownContents()))] {
		skips = append(skips, chunkKey(id, chunks[i]))
		if q.shown != nil {
			if q.shown[id]++; q.shown[id] == selection.MaxPerDocument {
				skips = append(skips, id)
			}
		}
	}
	return skips
}

// capPerDocument returns the request's best hits, with no more of a document than it allows. best returns so many of
// the best hits that q.plan and q.allows let through, in order, or all if there are fewer.
//
// One document may hold any number of the best chunks, so no single pass is sure to be long enough. Each pass settles
// the documents that it fills, and the next leaves their rows out. If that would take many passes, as it does where long
// documents tie, it sweeps the rest instead.
func (q *searcher) capPerDocument(best func(limit int) []Hit) []Hit {
	limit, most := int(q.req.Limit), q.req.Selection.GetMaxPerDocument()
	if most == 0 {
		return best(limit)
	}
	var settled []Hit
	mostAsked := max(limit, q.shard.tuning.mostAsked)
	for asked := 2 * limit; ; asked = min(4*asked, mostAsked) {
		hits, counts := best(asked), maps.Clone(q.shown)
		exhausted := len(hits) < asked
		hits = withinCap(hits, counts, most)
		switch {
		case exhausted || len(settled)+len(hits) >= limit:
			return bestOf(append(settled, hits...), limit)
		case asked >= mostAsked && leastProgress*len(hits) < limit-len(settled):
			return q.sweep(best, settled, mostAsked)
		}
		full := map[uint64]bool{}
		for _, h := range hits {
			if counts[h.Key.ID] < most {
				continue
			}
			if settled = append(settled, h); !full[h.Key.ID] {
				full[h.Key.ID], q.full = true, append(q.full, h.Key)
			}
		}
		q.skipped.Reset(slices.AppendSeq(q.skipped.Members, maps.Keys(full)))
	}
}

// withinCap drops the hits past their documents' cap, and adds all to the counts.
func withinCap(hits []Hit, counts map[uint64]uint32, most uint32) []Hit {
	return slices.DeleteFunc(hits, func(h Hit) bool {
		counts[h.Key.ID]++
		return counts[h.Key.ID] > most
	})
}

func bestOf(hits []Hit, limit int) []Hit {
	slices.SortFunc(hits, func(a, b Hit) int { return compareHits(&a, &b) })
	return hits[:min(limit, len(hits))]
}

// sweep is capPerDocument in a time that grows only with the rows. It searches a window at a time. A window has no more
// rows than one pass returns, or else one document, so one pass settles it. The hits so far set a floor for the rest.
func (q *searcher) sweep(best func(limit int) []Hit, settled []Hit, mostAsked int) []Hit {
	limit, counts := int(q.req.Limit), maps.Clone(q.shown)
	for i := range q.view.parts {
		p := &q.view.parts[i]
		for slot := uint32(0); slot < p.Size() && q.goOn(); {
			q.window = window{p, p.RowsOf(slot)}
			for slot++; slot < p.Size() && int(p.RowsOf(slot).End-q.window.rows.Start) <= mostAsked; slot++ {
				q.window.rows.End = p.RowsOf(slot).End
			}
			hits := withinCap(best(mostAsked), counts, q.req.Selection.MaxPerDocument)
			if settled = bestOf(append(settled, hits...), limit); len(settled) == limit {
				q.floor = max(q.floor, settled[limit-1].Score)
			}
		}
	}
	return settled
}

// dropFull takes the documents that capPerDocument has settled out of some runs, to spare the engine refusing each row.
func (q *searcher) dropFull(runs []sets.Run) []sets.Run {
	q.other.Runs = q.other.Runs[:0]
	for _, key := range q.full {
		for slot := range q.part.SlotsNamed(key.Doc) {
			if q.part.ID(slot) == key.ID {
				q.other.Runs = append(q.other.Runs, q.part.RowsOf(slot))
			}
		}
	}
	q.other.Normalize(q.part.Rows())
	q.other.Invert(q.part.Rows())
	return q.keep(runs, q.other.Runs)
}
