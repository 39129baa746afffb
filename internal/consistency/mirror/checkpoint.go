package mirror

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
)

// A checkpoint gives the state at one closed pair while the mirror moves on. It keeps each entry as it was before
// its first change since, so it takes memory only for those. A shard is read by copying it and undoing them.
type checkpoint struct {
	mirror      *Mirror
	pair        token.Pair
	tables      []anyCheckpoint // in the order of state.tables
	retractions [keys.Partitions]retractions
	departures  departures
}

// anyTable is a table of any kind of row, and anyCheckpoint a tableCheckpoint.
type (
	anyTable interface {
		rows() int
		checkpoint(readLock sync.Locker) anyCheckpoint
		read(from *partReader, saved savedShard)
	}
	anyCheckpoint interface {
		copyTo(ctx context.Context, empty anyTable, wanted func(number id) bool) error
		write(to *partWriter) []savedShard
		close()
	}
)

// checkpoint fails as Read does. The caller closes it.
func (m *Mirror) checkpoint(atLeast token.Pair) (*checkpoint, error) {
	c := &checkpoint{mirror: m}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.checkReadable(atLeast); err != nil {
		return nil, err
	}
	for _, t := range m.state.tables() {
		c.tables = append(c.tables, t.checkpoint(m.mu.RLocker()))
	}
	for i := range m.state.retractions {
		m.state.retractions[i].shared = true
	}
	c.pair, c.retractions, c.departures = m.pair, m.state.retractions, m.state.departures.share()
	return c, nil
}

func (c *checkpoint) close() {
	c.mirror.mu.Lock()
	defer c.mirror.mu.Unlock()
	for _, t := range c.tables {
		t.close()
	}
}

type tableCheckpoint[Row comparable] struct {
	live *table[Row]
	// readLock keeps changes out.
	readLock sync.Locker
	// earlier has a map for each shard, by position, which is guarded as that shard is.
	earlier []map[uint32]earlierEntry[Row]
}

// An earlierEntry has its own name and members, since its shard may forget them. It is zero if it was not in use.
type earlierEntry[Row comparable] struct {
	inUse      bool
	row        Row
	name       []byte
	members    [2][]access.Principal
	references int32
}

func (t *table[Row]) checkpoint(readLock sync.Locker) anyCheckpoint {
	c := &tableCheckpoint[Row]{live: t, readLock: readLock, earlier: make([]map[uint32]earlierEntry[Row], len(t.shards))}
	t.checkpoints = append(t.checkpoints, c)
	return c
}

func (c *tableCheckpoint[Row]) close() {
	c.live.checkpoints = slices.DeleteFunc(c.live.checkpoints, func(other *tableCheckpoint[Row]) bool { return other == c })
}

// remember comes before each change of an entry.
func (c *tableCheckpoint[Row]) remember(i id) {
	s, position := c.live.locate(i)
	earlier := &c.earlier[c.live.number(uint64(i))]
	if _, known := (*earlier)[position]; known {
		return
	}
	var e earlierEntry[Row]
	if s.used(position) {
		e.inUse, e.row, e.name, e.references = true, s.entries[position].row, bytes.Clone(s.name(position)), s.referencesTo(position)
		for which, members := range c.live.setsOf(&e.row) {
			if members != nil {
				e.members[which] = slices.Clone(s.subjects(*members).Members)
			}
		}
	}
	if *earlier == nil {
		*earlier = map[uint32]earlierEntry[Row]{}
	}
	(*earlier)[position] = e
}

// copyShard makes s what a shard was at the checkpoint, and may be called once for each. It leaves s alone, and
// returns false, if the shard has always been empty.
func (c *tableCheckpoint[Row]) copyShard(s *shard[Row], number id) bool {
	c.readLock.Lock()
	live, earlier := &c.live.shards[number], c.earlier[number]
	isEmpty := live.changes == 0
	if c.earlier[number] = nil; !isEmpty {
		s.copyFrom(live)
	}
	c.readLock.Unlock()

	someForgotten := false
	for position, e := range earlier {
		if !e.inUse && int(position) >= len(s.entries) {
			continue
		}
		s.entries = withPosition(s.entries, position)
		if e.inUse && (s.entries[position].name == 0 || !bytes.Equal(s.name(position), e.name)) {
			s.entries[position].name, someForgotten = s.addName(e.name), true
		}
		s.change(position, func(row *Row, in *sets) (references int32) {
			*row = e.row
			for which, members := range c.live.setsOf(row) {
				if members != nil {
					*members = in.store(e.members[which])
				}
			}
			return e.references - s.referencesTo(position)
		})
	}
	if someForgotten { // their slots are gone
		c.live.rebuild(s, number, 0, 0)
	}
	return !isEmpty
}

func (c *tableCheckpoint[Row]) copyTo(ctx context.Context, empty anyTable, wanted func(number id) bool) error {
	shards := empty.(*table[Row]).shards
	for number := 0; number < len(shards) && ctx.Err() == nil; number++ {
		if wanted(id(number)) {
			c.copyShard(&shards[number], id(number))
		}
	}
	return ctx.Err()
}

// rows counts those that are in use.
func (t *table[Row]) rows() (count int) {
	for i := range t.shards {
		count += t.shards[i].inUse
	}
	return count
}
