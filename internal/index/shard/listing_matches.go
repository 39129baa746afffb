package shard

import (
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/text/keyword"
)

// A matcher finds any of the matching documents, up to a limit.
//
// Some rows must be read to tell whether they match, and the disk has their text. A list that is filled without them needs
// none, so they are put off while they are fewer than the sure documents, and are then read together.
type matcher struct {
	*lister
	limit     int
	documents []listed
	// taken has their slots.
	taken map[*part]sets.Bitmap
	// doubts has the rows that are yet to be read, and hasRead says that some have been.
	doubts  []listed
	hasRead bool
}

// some returns so many of the matching documents, or all.
func (l *lister) some(limit int) []listed {
	m := &matcher{lister: l, limit: limit, taken: map[*part]sets.Bitmap{}}
	for i := 0; i < len(l.view.parts) && !l.done; i++ {
		l.part = &l.view.parts[i]
		if runs := l.planRows(); len(runs) > 0 {
			m.searchPart(runs)
		}
	}
	m.readDoubts()
	return m.documents
}

func (m *matcher) searchPart(runs []sets.Run) {
	taken := sets.NewBitmap(int(m.part.Size()))
	m.taken[m.part] = taken
	at := func(slot, row uint32) listed {
		return listed{Key: m.part.Key(slot), part: m.part, slot: slot, row: row}
	}
	m.isWanted = func(row uint32, _ keyword.Points) bool { return !m.done && !taken.Has(m.part.SlotOf(row)) }
	m.putOff = func(row uint32) {
		if m.allows(row) {
			m.doubt(at(m.part.SlotOf(row), row))
		}
	}
	offer := func(slot, row uint32, _ keyword.Points) {
		if taken.Has(slot) {
			return
		}
		switch d := at(slot, row); {
		case !m.isVisible(&d):
		case m.needsReading(row):
			m.doubt(d)
		default:
			taken.Set(slot)
			m.add(d)
		}
	}
	m.visit(runs, func(slot, row uint32) uint32 {
		next := row
		if m.scorer.Condition == nil && !m.scorer.HasPhrases() && m.toldWithheld(row) == nil { // any term makes it a match
			offer(slot, row, 0)
			next++
		}
		if taken.Has(slot) {
			return m.part.RowsOf(slot).End
		}
		return next
	}, offer)
}

func (m *matcher) add(d listed) {
	m.documents = append(m.documents, d)
	m.done = m.done || len(m.documents) == m.limit
}

// doubt reads the first row at once, since the proofs of phrases are learnt from it.
func (m *matcher) doubt(d listed) {
	if m.doubts = append(m.doubts, d); !m.hasRead || len(m.doubts) > len(m.documents) {
		m.readDoubts()
	}
}

func (m *matcher) readDoubts() {
	const atOnce = 64
	defer func(current *part) { m.part, m.doubts, m.hasRead = current, m.doubts[:0], true }(m.part)
	for left := m.doubts; len(left) > 0 && !m.done; {
		some := left[:min(len(left), atOnce, m.limit-len(m.documents))]
		left = left[len(some):]
		var hits []Hit
		for _, d := range some {
			if !d.part.segment.words().index.Load().HasText() {
				hits = append(hits, d.hit())
			}
		}
		m.shard.source.Prefetch(hits, m.turn)
		for _, d := range some {
			if m.part = d.part; !m.done && !m.taken[d.part].Has(d.slot) && m.read(d.row) {
				m.taken[d.part].Set(d.slot)
				m.add(d)
			}
		}
	}
}

// read reports whether a row's text matches.
func (m *matcher) read(row uint32) bool {
	_, matches := m.scoreText(row)
	return matches
}
