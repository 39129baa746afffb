package mirror

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/consistency/access"
)

// An id is a row's position in its shard, times the number of shards, plus the shard's number. No name has the id 0.
type id uint64

// positionBits bounds a shard at 67 million names, so the ids of a table with 64 shards fit in 32 bits.
const (
	positionBits = 26
	maxPosition  = 1<<positionBits - 1
)

// A table keeps a row for each name that is in use. A name is in use while its row is not
// the zero row, or its id is retained. Otherwise it is dead: it reads as an unknown name
// does, and its id may go to another. So whoever stores an id must retain it first.
//
// Changes may run side by side, since each locks the shard that it is in. Reads take no lock, and must not run beside them.
type table[Row comparable] struct {
	shards []shard[Row] // 1<<bits of them
	bits   uint8
	// seed keeps anyone from choosing names that crowd one shard. With 0, the hash is keys.Hash.
	seed uint64
	// setsOf returns the sets in a row, or nil in their place.
	setsOf  func(*Row) [2]*set
	scratch *scratch
	// loaded is nil except in the documents' table, while a scan is loaded.
	loaded *census
	// checkpoints are those that are open. They come and go only while nothing changes.
	checkpoints []*tableCheckpoint[Row]
}

// A shard is a few flat slices, so the collector has nothing to chase. It is small
// enough to be rebuilt in a moment, which is how it grows and how it forgets.
type shard[Row comparable] struct {
	entries []entry[Row] // the first stays zero, for every unknown name
	slots   []slot       // by open addressing; at most four fifths full
	names   []byte       // each with its length before it; never overwritten, so readers may keep them
	sets
	// references counts them by position. It ends early if the rest have none, so it is nil for documents.
	references []int32
	free       []uint32 // entries that have no name, the lowest last
	inUse      int
	// changes counts them, so that a copy can tell whether it is current.
	changes uint64
	mu      sync.Mutex
	// lull is what Mirror.Due last learned of the shard.
	lull atomic.Pointer[lull]
	// warmth keeps the compiler from dropping the loads that come before a change.
	warmth uint32
}

type entry[Row comparable] struct {
	row  Row
	name uint32 // where it is in names, or 0 if the entry is free
}

func (s *shard[Row]) used(position uint32) bool {
	var zero Row
	return s.entries[position].row != zero || s.referencesTo(position) != 0
}

func (s *shard[Row]) referencesTo(position uint32) int32 {
	if int(position) < len(s.references) {
		return s.references[position]
	}
	return 0
}

func (s *shard[Row]) addReferences(position uint32, more int32) {
	if more != 0 {
		s.references = withPosition(s.references, position)
		s.references[position] += more
	}
}

// withPosition appends zeros to a slice until it has the position.
func withPosition[T any](all []T, position uint32) []T {
	return append(all, make([]T, max(0, int(position)+1-len(all)))...)
}

// newTable needs a number of shards that is a power of two.
func newTable[Row comparable](shards uint, seed uint64, setsOf func(*Row) [2]*set) table[Row] {
	t := table[Row]{shards: make([]shard[Row], shards), seed: seed, setsOf: setsOf, scratch: &scratch{}}
	t.bits = uint8(bits.TrailingZeros(shards))
	// The shards can share these, because a shard is rebuilt before it takes its first name.
	entries, slots, names := make([]entry[Row], 1), make([]slot, 1), make([]byte, 1)
	for i := range t.shards {
		s := &t.shards[i]
		s.entries, s.slots, s.names = entries, slots, names
	}
	return t
}

// number returns the shard of a hash or of an id.
func (t *table[Row]) number(of uint64) id { return id(of) & id(len(t.shards)-1) }

func (t *table[Row]) id(number id, position uint32) id { return id(position)<<t.bits | number }

// locate undoes id.
func (t *table[Row]) locate(i id) (s *shard[Row], position uint32) {
	return &t.shards[t.number(uint64(i))], uint32(i >> t.bits)
}

func (t *table[Row]) hash(name []byte) uint64 { return xxh3.HashSeed(name, t.seed) }

// find returns 0 for an unknown name.
func (t *table[Row]) find(name []byte) id {
	hash := t.hash(name)
	position := t.shards[t.number(hash)].slot(name, hash).position()
	if position == 0 {
		return 0
	}
	return t.id(t.number(hash), position)
}

// row returns a row, and where its sets are.
func (t *table[Row]) row(i id) (*Row, *sets) {
	s, position := t.locate(i)
	return &s.entries[position].row, &s.sets
}

func (t *table[Row]) name(i id) []byte {
	s, position := t.locate(i)
	return s.name(position)
}

// intern needs the shard's lock. A new name gets the zero row, so it is dead until it is changed.
func (t *table[Row]) intern(name []byte, hash uint64) id {
	number := t.number(hash)
	s := &t.shards[number]
	if 5*(s.named()+1) > 4*len(s.slots) {
		t.rebuild(s, number, 0, 0)
	}
	slot := s.slot(name, hash)
	if *slot == 0 {
		*slot = slotOf(s.add(name), hash)
	}
	return t.id(number, slot.position())
}

// change needs the shard's lock. It is the only way in which an entry changes. Its callback returns how many references the entry gains.
func (t *table[Row]) change(i id, change func(*Row, *sets) (references int32)) {
	for _, c := range t.checkpoints {
		c.remember(i)
	}
	s, position := t.locate(i)
	s.change(position, change)
	// A rebuild costs as much as the shard is long, so it waits until there is that much to gain.
	dead, length, number := s.named()-s.inUse, len(s.entries), t.number(uint64(i))
	manyDead := dead > leastDead+t.stagger(s.inUse/2+length/64, number) || s.inUse == 0 && length > leastDead+1
	if manyDead || s.garbage > narrow+t.stagger(length+len(s.arena)/4, number) {
		t.rebuild(s, number, 0, 0)
	}
}

func (s *shard[Row]) change(position uint32, change func(*Row, *sets) (references int32)) {
	s.changes++
	if s.used(position) {
		s.inUse--
	}
	s.addReferences(position, change(&s.entries[position].row, &s.sets))
	if s.used(position) {
		s.inUse++
	}
}

// leastDead is how many dead names are never worth a rebuild.
const leastDead = 4

// stagger returns between n and twice that, by a shard's number. Shards fill at the
// same pace, and with equal limits one write would have to rebuild many of them.
func (t *table[Row]) stagger(n int, number id) int { return n + n*int(number)>>t.bits }

// rebuild forgets a shard's dead names, and gives it some room, besides that for so many more names of so many
// bytes in all. Names in use keep their ids.
func (t *table[Row]) rebuild(s *shard[Row], number id, more, moreBytes int) {
	length := len(s.entries)
	for length > 1 && !s.used(uint32(length-1)) {
		length--
	}
	old := shard[Row]{entries: s.entries, names: s.names, sets: s.sets, references: s.references}
	s.entries = make([]entry[Row], length, withRoom(length+more))
	s.references = slices.Clone(s.references[:min(length, len(s.references))])
	keptBytes := len(old.names) * s.inUse / max(1, len(old.entries)-1-len(s.free))
	s.names = make([]byte, 1, withRoom(keptBytes+moreBytes))
	s.sets = sets{arena: make([]access.Principal, 0, withRoom(max(0, len(old.arena)-old.garbage)))}
	for position := range uint32(length) {
		if !old.used(position) {
			continue
		}
		e := &s.entries[position]
		e.row, e.name = old.entries[position].row, s.addName(old.name(position))
		for _, members := range t.setsOf(&e.row) {
			if members != nil {
				*members = s.adopt(*members, &old.sets)
			}
		}
	}
	t.index(s, number, more)
}

// withRoom is the capacity for a shard's slice, which lets it grow for a while without being copied.
func withRoom(length int) int { return 1 + length + length/16 }

// index finds the slots and free entries of a shard that has no dead names, and leaves room for so many more.
func (t *table[Row]) index(s *shard[Row], number id, more int) {
	s.slots, s.free = make([]slot, 8+s.inUse+more+t.stagger((s.inUse+more)/2, number)), nil
	clear(s.slots) // a new page that is read before it is written costs two faults, and the second stalls every core
	for position := uint32(len(s.entries) - 1); position > 0; position-- {
		if s.entries[position].name == 0 {
			s.free = append(s.free, position)
			continue
		}
		hash := t.hash(s.name(position))
		at := s.firstSlot(hash)
		for s.slots[at] != 0 {
			at = s.nextSlot(at)
		}
		s.slots[at] = slotOf(position, hash)
	}
}

// named counts the entries that have a name, in use or dead.
func (s *shard[Row]) named() int { return len(s.entries) - 1 - len(s.free) }

func (s *shard[Row]) name(position uint32) []byte {
	from := s.names[s.entries[position].name:]
	size, n := binary.Uvarint(from)
	return from[n:][:size:size]
}

// appendNames appends the names that are in use.
func (s *shard[Row]) appendNames(names [][]byte) [][]byte {
	for position := range s.entries {
		if s.used(uint32(position)) {
			names = append(names, s.name(uint32(position)))
		}
	}
	return names
}

// A slot is 0, or a position in entries with some bits of its name's hash above it.
type slot uint32

func slotOf(position uint32, hash uint64) slot { return slot(hash)&^maxPosition | slot(position) }

func (s slot) position() uint32 { return uint32(s & maxPosition) }

// slot returns where the name is or would be.
func (s *shard[Row]) slot(name []byte, hash uint64) *slot {
	at := s.likelySlot(s.firstSlot(hash), hash)
	for s.slots[at] != 0 && string(s.name(s.slots[at].position())) != string(name) {
		at = s.likelySlot(s.nextSlot(at), hash)
	}
	return &s.slots[at]
}

// likelySlot passes over the slots whose bits rule out the hash, which spares reading their names.
func (s *shard[Row]) likelySlot(at int, hash uint64) int {
	for s.slots[at] != 0 && s.slots[at] != slotOf(s.slots[at].position(), hash) {
		at = s.nextSlot(at)
	}
	return at
}

// firstSlot uses the hash's high bits, since the low ones choose the shard and mark the slot.
func (s *shard[Row]) firstSlot(hash uint64) int {
	return int((hash >> 32) * uint64(len(s.slots)) >> 32)
}

func (s *shard[Row]) nextSlot(at int) int {
	if at+1 == len(s.slots) {
		return 0
	}
	return at + 1
}

// add gives a new name an entry with the zero row.
func (s *shard[Row]) add(name []byte) (position uint32) {
	if last := len(s.free) - 1; last >= 0 {
		position, s.free = s.free[last], s.free[:last]
	} else {
		position, s.entries = uint32(len(s.entries)), append(s.entries, entry[Row]{})
	}
	if position > maxPosition {
		panic("the mirror has too many names in one shard")
	}
	s.entries[position].name = s.addName(name)
	return position
}

func (s *shard[Row]) addName(name []byte) (at uint32) {
	at = uint32(len(s.names))
	s.names = append(binary.AppendUvarint(s.names, uint64(len(name))), name...)
	return at
}
