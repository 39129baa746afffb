package state

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Guard keeps a late copy of a write from undoing a restriction (promise 8).
//
// Every copy of a write carries a basis: a revision that existed while its caller
// was still waiting. Whatever was sent after the caller stopped waiting has a later
// revision. So a command is refused, whole, if it could open what was closed after
// its basis. A caller that is still waiting repeats it with a newer one.
//
// A machine either names keys, with Opens and Closes, and the store remembers recent
// closings; or it keeps Revision in its own records and calls OpensAfter.
type Guard interface {
	// Closes notes that the command asks for less access through the key. Call it
	// even if nothing changes: a removal may overtake the grant that it is meant to end.
	Closes(key []byte)
	// Opens notes that the command's change to the key could give more access. The name is for messages.
	Opens(key []byte, name string)
	// Sets is Closes, and Opens too if the command changed something, for a key that it gives a value.
	// Commands that set the same value are not late for each other.
	Sets(key, value []byte, name string, changed bool)
	// OpensSince is Opens for a part of the command that names a basis of its own. A refusal is final.
	OpensSince(basis *wire.Point, key []byte, name string)

	// Replaying reports whether the entry is of protocol 1, and so must be applied as
	// that protocol would have, whatever the replica had flushed.
	Replaying() bool
	// Protocol is the store's protocol as of the entry, or 0 while Replaying.
	// A rule that came later must not apply, since other replicas have applied the entry without it.
	Protocol() uint32
	// Revision is the command's own. It is 0 while Replaying.
	Revision() uint64
	// Basis is the command's. It is nil unless the command is a client's.
	Basis() *wire.Point
	// OpensAfter notes that the command could open something that was last closed at a revision.
	OpensAfter(closed uint64, name string)
	// Covers reports whether a point of this store is known to be no older than a revision.
	// A revision of 0 stands for any from before the store kept them.
	Covers(point *wire.Point, revision uint64) bool
}

const (
	// keptClosings is how many revisions' closings are remembered, at least.
	keptClosings = 100_000
	// maxClosingsRead bounds the bytes of closings that one command is checked against.
	maxClosingsRead = 16 << 20
	hashSize        = 8
)

func closingsKey(revision uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{spaceClosings}, revision)
}

// A guard is the Guard of one command. It knows keys by their hashes, since a
// collision can only refuse a write that was safe.
type guard struct {
	at    *wire.Point // nil in an entry of protocol 1
	basis *wire.Point
	// own has, in order, the revisions whose closings are those of the same request.
	own []uint64
	// protocol is the entry's.
	protocol uint32
	// recordedAfter is the header's ClosingsAfter.
	recordedAfter uint64

	findings
}

// findings is all that a guard learns while its command is evaluated. A rehearsal hands it on whole.
type findings struct {
	// opened has the names of the keys that it could open, and bases those of their bases that aren't the command's.
	opened map[uint64]string
	bases  map[uint64]*wire.Point
	// values has the hashes of the values of those keys that only Sets opened. In closed, one follows its key's.
	values map[uint64]uint64
	closed []byte
	late   []string
	// final says that a newer basis for the command would not help.
	final bool
	// revisionUsed says that the command's outcome may depend on its revision.
	revisionUsed bool
}

func (s *State) newGuard(entry *wire.LogEntry, command *wire.Command) *guard {
	if entry.Protocol == 0 {
		return &guard{}
	}
	at := s.header.Position.Point
	if s.header.ClosingsAfter == nil {
		s.header.ClosingsAfter = new(at.Revision - 1)
	}
	return &guard{
		at: at, basis: command.Basis, own: command.OwnRevisions, protocol: entry.Protocol,
		recordedAfter: *s.header.ClosingsAfter, findings: findings{opened: map[uint64]string{}},
	}
}

func (g *guard) Replaying() bool { return g.at == nil }

func (g *guard) Protocol() uint32 { return g.protocol }

func (g *guard) Basis() *wire.Point { return g.basis }

func (g *guard) Revision() uint64 {
	g.revisionUsed = true
	return g.at.GetRevision()
}

func (g *guard) Closes(key []byte) {
	if g.at != nil {
		g.closed = binary.LittleEndian.AppendUint64(g.closed, keys.HashBytes(key))
	}
}

func (g *guard) Opens(key []byte, name string) {
	if g.basis != nil {
		hash := keys.HashBytes(key)
		g.opened[hash] = name
		delete(g.values, hash)
	}
}

func (g *guard) Sets(key, value []byte, name string, changed bool) {
	hash, setting := keys.HashBytes(key), slices.Concat([]byte("set to "), value, key)
	g.Closes(key)
	g.Closes(setting)
	if !changed {
		return
	}
	_, opened := g.opened[hash]
	agrees := !opened || g.values[hash] == keys.HashBytes(setting)
	g.Opens(key, name)
	if agrees {
		if g.values == nil {
			g.values = map[uint64]uint64{}
		}
		g.values[hash] = keys.HashBytes(setting)
	}
}

// agrees reports whether a closing set an opened key to the command's own value. It takes the hashes that follow the key's.
func (g *guard) agrees(hash uint64, following []byte) bool {
	value, ok := g.values[hash]
	return ok && g.bases[hash] == nil && len(following) > 0 && binary.LittleEndian.Uint64(following) == value
}

func (g *guard) OpensSince(basis *wire.Point, key []byte, name string) {
	if g.Revision() == 0 {
		return
	}
	if g.bases == nil {
		g.bases = map[uint64]*wire.Point{}
	}
	hash := keys.HashBytes(key)
	g.opened[hash], g.bases[hash] = name, basis
}

func (g *guard) OpensAfter(closed uint64, name string) {
	if g.basis != nil && !g.Covers(g.basis, closed) {
		g.late = append(g.late, name)
	}
}

func (g *guard) Covers(point *wire.Point, revision uint64) bool {
	if point.GetRevision() >= g.Revision() || point.GetHistory() != g.at.GetHistory() {
		return false
	}
	return point.GetRevision() >= max(revision, g.recordedAfter)
}

// findLate adds the opened keys that were closed after their bases. Where the
// record of closings can't tell, all of them count.
func (g *guard) findLate(s *State) error {
	if len(g.opened) == 0 {
		return nil
	}
	oldest := g.Revision()
	for hash := range g.opened {
		if basis := g.basisOf(hash); g.Covers(basis, max(g.Revision(), keptClosings)-keptClosings) {
			oldest = min(oldest, basis.Revision)
		} else {
			g.noteLate(hash)
		}
	}
	unread := maxClosingsRead
	if g.protocol < 4 {
		unread /= 2 // no closing had a value
	}
	if s.recent.findLate(g, oldest, unread) {
		return nil
	}
	err := s.closingsAfter(oldest, func(c closingRecord) bool {
		if _, isOwn := slices.BinarySearch(g.own, c.revision); isOwn {
			return true
		}
		for rest := c.hashes; len(rest) > 0; rest = rest[hashSize:] {
			hash := binary.LittleEndian.Uint64(rest)
			if _, ok := g.opened[hash]; ok && c.revision > g.basisOf(hash).Revision && !g.agrees(hash, rest[hashSize:]) {
				g.noteLate(hash)
			}
		}
		unread -= len(c.hashes)
		return unread > 0
	})
	if unread <= 0 {
		for hash := range g.opened {
			g.noteLate(hash)
		}
	}
	return err
}

func (g *guard) basisOf(hash uint64) *wire.Point { return cmp.Or(g.bases[hash], g.basis) }

func (g *guard) noteLate(hash uint64) {
	g.late, g.final = append(g.late, g.opened[hash]), g.final || g.bases[hash] != nil
}

// closingsAfter visits each later revision's closings, in order, until visit returns false.
func (s *State) closingsAfter(revision uint64, visit func(closingRecord) bool) error {
	if revision >= s.recent.after {
		for _, c := range s.recent.since(revision) {
			if !visit(c) {
				break
			}
		}
		return nil
	}
	bounds := &pebble.IterOptions{LowerBound: closingsKey(revision + 1), UpperBound: []byte{spaceClosings + 1}}
	iter, err := s.db.NewIter(bounds)
	if err != nil {
		return err
	}
	for iter.First(); iter.Valid() && visit(closingRecord{revision: binary.BigEndian.Uint64(iter.Key()[1:]), hashes: iter.Value()}); {
		iter.Next()
	}
	return iter.Close()
}

// rejection returns nil unless the command is late.
func (g *guard) rejection(command *wire.Command) error {
	if len(g.late) == 0 {
		return nil
	}
	slices.Sort(g.late)
	names := slices.Compact(g.late)
	for i, name := range names {
		names[i] = strconv.Quote(name)
	}
	if command.BasedOn || g.final {
		return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict,
			"based_on is too old to show that the write undoes no later restriction of %s: read again, and decide again", refusal.List(names))
	}
	return refusal.New(connect.CodeAborted, refusal.StaleBasis,
		"nothing was done, since the write may be older than a restriction of %s", refusal.List(names))
}

func (s *State) recordClosings(batch *pebble.Batch, g *guard) error {
	if len(g.closed) == 0 {
		return nil
	}
	s.recent.add(closingRecord{revision: g.Revision(), hashes: g.closed})
	return batch.Set(closingsKey(g.Revision()), g.closed, nil)
}

// dropClosings deletes, now and then, the closings that no basis is checked against any more.
func dropClosings(batch *pebble.Batch, revision uint64) error {
	if revision <= keptClosings || revision%keptClosings != 0 {
		return nil
	}
	return batch.DeleteRange(closingsKey(0), closingsKey(revision-keptClosings), nil)
}
