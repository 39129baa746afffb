package mirror

import (
	"sync"
	"sync/atomic"

	"larkmoor.example/picket/internal/schema/keys"
)

// state is what both stores hold, less what no recheck needs. Ops of different
// documents, folders and principals may be applied side by side, but not beside a read.
type state struct {
	principals table[principal]
	folders    table[rule]
	documents  table[document]
	// Few rows have limits, so those lie apart: see limits.go.
	limits table[limits]
	ends   table[end]
	// departing guards departures while pages are loaded.
	departures departures
	departing  sync.Mutex
	// frozenLulls has one for the frozen records of each of those shards.
	frozenLulls [departureShards]atomic.Pointer[lull]
	// spilled has the records that don't fit in their documents' rows.
	spilled table[record]
	// Each of these is guarded as the shard of documents with the same number is.
	retractions [keys.Partitions]retractions
	// applying is the revision of the version store that the changes being applied lead to. It is 0 while loading.
	applying uint64
	// hold, if not empty, says why reads are refused.
	hold string
	// loss does the same for each store that has gone back.
	loss [2]string
	// scratch is shared with the tables.
	scratch *scratch
}

type principal struct {
	// groups are those that it is directly in, and wallGroups those that it has only the walls of.
	groups, wallGroups set
	level              uint8
	suspended          bool
	// limited says that state.limits has a row for it.
	limited bool
}

type rule struct {
	viewers, blocked set
	parent           uint32 // a folder, or 0
	level            uint8
	// wallsOnly says that the parent passes down no grants.
	wallsOnly bool
	// noInherit says that it takes none, and limited that state.limits has a row for it.
	noInherit, limited bool
}

// inherits reports whether the viewers above count.
func (r *rule) inherits() bool { return !r.wallsOnly && !r.noInherit }

// storedShards is the most shards that a table can have if its ids are stored, in 32 bits.
const storedShards = 1 << (32 - positionBits)

// tables lists them all, for the code that copies and saves them.
func (s *state) tables() []anyTable {
	return []anyTable{&s.principals, &s.folders, &s.documents, &s.limits, &s.ends, &s.spilled}
}

func newState(seed uint64) *state {
	s := &state{
		scratch:    newScratch(),
		principals: newTable(storedShards, seed, func(p *principal) [2]*set { return [2]*set{&p.groups, &p.wallGroups} }),
		folders:    newTable(storedShards, seed, func(r *rule) [2]*set { return [2]*set{&r.viewers, &r.blocked} }),
		limits:     newTable(storedShards, seed, func(l *limits) [2]*set { return [2]*set{&l.required} }),
		ends:       newTable(storedShards, seed, func(*end) [2]*set { return [2]*set{} }),
		// A scan comes by partitions, so it fills one shard at a time.
		documents: newTable(keys.Partitions, 0, func(d *document) [2]*set { return [2]*set{&d.viewers, &d.blocked} }),
		spilled:   newTable(keys.Partitions, 0, func(*record) [2]*set { return [2]*set{} }),
	}
	s.principals.scratch, s.folders.scratch, s.documents.scratch = s.scratch, s.scratch, s.scratch
	s.documents.loaded = &census{}
	return s
}

// endLoading drops what only speeds up a scan.
func (s *state) endLoading() { *s.scratch, s.documents.loaded = scratch{}, nil }
