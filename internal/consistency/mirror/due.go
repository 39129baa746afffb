package mirror

import (
	"bytes"
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/consistency/access"
)

// A Due is an expiry or an end whose time has come.
type Due struct {
	Time int64
	// Name is the document's id for an expiry, and the key of the fact for an end.
	Name []byte
	// Version is the one that has expired, and 0 for an end.
	Version uint64
}

// A lull is a span between two times, in which none of a shard's rows comes due. It spares each poll a scan of the shard.
type lull struct {
	// changes is the shard's count when the lull was found.
	changes    uint64
	last, next int64
}

// Due returns what comes due after one time and up to another, in order. If that is more than the limit, it gives up.
// Writes are applied between its shards, so the caller must also follow the changes.
func (m *Mirror) Due(after, through int64, limit int) (found []Due, complete bool) {
	search := dueSearch{mirror: m, after: after, through: through, limit: limit}
	findDue(&search, &m.state.ends, func(e *end) Due { return Due{Time: e.until} })
	findDue(&search, &m.state.spilled, func(v *record) Due {
		if v.retracted {
			return Due{}
		}
		return Due{Time: v.expires, Version: v.number}
	})
	search.findFrozenEnds()
	if len(search.found) > limit {
		return nil, false
	}
	slices.SortFunc(search.found, func(a, b Due) int { return cmp.Or(cmp.Compare(a.Time, b.Time), bytes.Compare(a.Name, b.Name)) })
	return slices.CompactFunc(search.found, func(a, b Due) bool { return a.Time == b.Time && bytes.Equal(a.Name, b.Name) }), true
}

type dueSearch struct {
	mirror         *Mirror
	after, through int64
	limit          int
	found          []Due
}

func findDue[Row comparable](d *dueSearch, t *table[Row], dueOf func(*Row) Due) {
	for number := 0; number < len(t.shards) && len(d.found) <= d.limit; number++ {
		d.mirror.mu.RLock()
		t.shards[number].findDue(d, dueOf)
		d.mirror.mu.RUnlock()
	}
}

func (s *shard[Row]) findDue(d *dueSearch, dueOf func(*Row) Due) {
	if l := s.lull.Load(); l != nil && l.changes == s.changes && l.last <= d.after && d.through < l.next {
		return
	}
	around := lull{changes: s.changes, next: access.Never}
	for position := range s.entries {
		due := dueOf(&s.entries[position].row)
		if due.Time > d.through {
			around.next = min(around.next, due.Time)
			continue
		}
		if around.last = max(around.last, due.Time); due.Time > d.after && len(d.found) <= d.limit {
			due.Name = s.name(uint32(position))
			d.found = append(d.found, due)
		}
	}
	s.lull.Store(&around)
}
