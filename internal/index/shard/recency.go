package shard

import (
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// withRecency lowers the points that collect is given by each document's age, and keeps back the rows that then have under
// the least. It never adds points, so the postings' bounds hold.
func (w wordSearch) withRecency(least keyword.Points, collect inverted.Collect) inverted.Collect {
	p, recency := w.part, w.req.Selection.Recency
	numbers := numbersOfKey(p, recency.Key)
	var values []metadata.Value
	return func(row uint32, points keyword.Points) keyword.Points {
		slot := p.SlotOf(row)
		values = values[:0]
		for _, number := range p.TermsOf(slot) {
			if isAmong(number, numbers) && !w.isToldUntitled(row) && !isUntitled(p.Catalog, slot) {
				values = append(values, p.Dictionary.Values[number])
			}
		}
		w.effort.Spend(askingEffort)
		if points = keyword.Points(metadata.Age(int64(points), values, recency)); points >= least {
			least = collect(row, points)
		}
		return least
	}
}
