package shard

import (
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// withRecency lowers the points that collect is given by each document's age, and keeps back the rows that then have under
// the least. It never adds points, so the postings' bounds hold.
func (w wordSearch) withRecency(least keyword.Points, collect inverted.Collect) inverted.Collect {
	p, recency := w.part, w.req.Selection.Recency
	numbers := numbersOfKey(p, recency.Key)
	return func(row uint32, points keyword.Points) keyword.Points {
		slot := p.SlotOf(row)
		day, isTold := w.req.Days[p.ID(slot)]
		if !isTold {
			day = latestDay(p, slot, numbers)
		}
		w.effort.Spend(askingEffort)
		if points = keyword.Points(metadata.Age(int64(points), day, recency)); points >= least {
			least = collect(row, points)
		}
		return least
	}
}

// latestDay returns the latest day among a document's values that have some numbers.
func latestDay(p *part, slot uint32, numbers sets.Span) int64 {
	day := metadata.NoDay
	for _, number := range p.TermsOf(slot) {
		if isAmong(number, numbers) {
			day = max(day, p.Dictionary.Values[number].Day())
		}
	}
	return day
}
