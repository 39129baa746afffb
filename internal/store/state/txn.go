package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Machine gives a store's commands their meaning.
type Machine interface {
	// Apply must be deterministic. An error rejects the command and discards
	// its writes, unless it comes from the Txn: that is a fault of the disk.
	Apply(tx Txn, body []byte) (result []byte, err error)
}

// An Upgrader is a Machine that brings the records of an earlier release up to date, in short steps.
type Upgrader interface {
	// NeedsUpgrade reports whether there is a step to take.
	NeedsUpgrade(view *View) (bool, error)
	// Upgrade takes it, and is otherwise like Apply.
	Upgrade(tx Txn) error
}

// An Abridger is a Machine with records of which mirrors and index nodes need only a part.
type Abridger interface {
	// Abridge returns that part of a value. It doesn't change its arguments.
	Abridge(key, value []byte) []byte
}

// A Txn is the state as one command sees it, its own writes included. Keys
// have at least two bytes, their bucket. Arguments are copied, and results
// must not be modified. A Set or Delete that changes nothing records no Op.
type Txn interface {
	Get(key []byte) (value []byte, ok bool, err error)
	HasPrefix(prefix []byte) (bool, error)
	// Count returns how many keys are under a prefix, but stops at most.
	Count(prefix []byte, most int) (int, error)
	// Scan visits the keys under a prefix, in order. Visit must not use the Txn, nor keep its arguments.
	Scan(prefix []byte, visit func(key, value []byte)) error
	Set(key, value []byte) error
	Delete(key []byte) error
	// Memo returns what compute would, perhaps from an earlier command. compute must only read, by this Txn and
	// prefixes of at least a bucket, and use nothing but those answers and the name. Nobody may change its result.
	Memo(name string, compute func() any) any
	Guard
}

// maxChange bounds one command's ops, old values included. A change travels
// in one frame, so no reader could ever get past a much larger one.
const maxChange = 128 << 20

// A slot is a key that the command has read or written.
type slot struct {
	key    []byte // in the database
	value  []byte
	exists bool
	dirty  bool
}

type txn struct {
	*guard
	db    *pebble.DB
	slots map[string]*slot
	dirty []*slot
	ops   []*wire.Op
	size  int // of ops
	fault error
	// These are the rest of newSlot's blocks.
	spareSlots []slot
	spareKeys  []byte

	// state is nil unless the txn may use what that keeps in memory.
	state *State
	// readCommon has the slots that the common keys could have spared a read.
	readCommon []*slot
	// isSmall is set for the writer's small commands, which read the same few records again and again.
	isSmall bool

	// points reads single keys. Unlike DB.Get, it uses the lowest level's bloom filters.
	points *pebble.Iterator
	// ordered holds the writes once HasPrefix has needed them in order.
	ordered *pebble.Batch
	ranges  *pebble.Iterator
	// unordered is the writes since then, which wait for the next HasPrefix in their bucket.
	unordered map[keys.Bucket][]*slot
	// prefixes has, in a rehearsal, those under which a change could have given a read another answer.
	prefixes map[string]bool
	// memos has those that the command has used, and making the one that is being computed.
	memos  map[string]ownMemo
	making *memo
}

func newTxn(db *pebble.DB, guard *guard) *txn {
	return &txn{guard: guard, db: db, slots: map[string]*slot{}}
}

// bytesPerSlot is about how many bytes of a command there are for each key that it reads.
// mostExpectedSlots keeps a command of few but long keys from taking much room.
const bytesPerSlot, mostExpectedSlots = 20, 20_000

// commandTxn returns the txn of the writer or of a rehearsal, with room for the command's keys.
func (s *State) commandTxn(guard *guard, command *wire.Command) *txn {
	slots := make(map[string]*slot, min(slotsAtOnce+len(command.Body)/bytesPerSlot, mostExpectedSlots))
	return &txn{guard: guard, db: s.db, slots: slots, state: s}
}

// fail remembers a disk's error, whatever the machine makes of it.
func (t *txn) fail(err error) error {
	if t.fault == nil {
		t.fault = err
	}
	return err
}

func (t *txn) slot(key []byte) (*slot, error) {
	if s := t.slots[string(key)]; s != nil {
		return s, nil
	}
	if len(key) < 2 {
		return nil, refusal.Invalid("key %q is shorter than a bucket", key)
	}
	s := t.newSlot(key)
	if t.recall(key, s) {
		t.slots[string(key)] = s
		return s, nil
	}
	if err := t.openPoints(); err != nil {
		return nil, err
	}
	if s.exists = t.points.SeekPrefixGE(s.key); s.exists {
		s.value = bytes.Clone(t.points.Value())
	}
	t.slots[string(key)] = s
	return s, t.fail(t.points.Error())
}

// slotsAtOnce is about what an ordinary write reads.
const slotsAtOnce = 16

// newSlot takes the slot and its key from blocks, which last only as long as the command.
func (t *txn) newSlot(key []byte) *slot {
	if len(t.spareSlots) == 0 {
		t.spareSlots = make([]slot, slotsAtOnce)
	}
	if len(t.spareKeys) <= len(key) {
		t.spareKeys = make([]byte, 1+len(key)+slotsAtOnce*bytesPerSlot)
	}
	s := &t.spareSlots[0]
	s.key = append(append(t.spareKeys[:0:1+len(key)], spaceKeys), key...)
	t.spareSlots, t.spareKeys = t.spareSlots[1:], t.spareKeys[len(s.key):]
	return s
}

func (t *txn) openPoints() (err error) {
	if t.points == nil {
		t.points, err = t.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	}
	return t.fail(err)
}

// recall fills in a new slot from memory, and reports whether it could.
func (t *txn) recall(key []byte, s *slot) bool {
	if t.state == nil {
		return false
	}
	if t.isSmall || isCommon(key) {
		if t.state.common.fill(key, s) {
			return true
		}
		t.readCommon = append(t.readCommon, s)
	}
	return t.state.stored.lacks(key)
}

func (t *txn) Get(key []byte) ([]byte, bool, error) {
	t.noteRead(key)
	s, err := t.slot(key)
	if err != nil {
		return nil, false, err
	}
	return s.value, s.exists, nil
}

func (t *txn) Set(key, value []byte) error { return t.write(key, bytes.Clone(value), true) }

func (t *txn) Delete(key []byte) error { return t.write(key, nil, false) }

func (t *txn) write(key, value []byte, exists bool) error {
	s, err := t.slot(key)
	if err != nil || s.exists == exists && bytes.Equal(s.value, value) {
		return err
	}
	if t.size += len(key) + len(value) + len(s.value); t.size > maxChange {
		return refusal.ChangesTooMuch(maxChange)
	}
	t.ops = append(t.ops, &wire.Op{Key: bytes.Clone(key), Value: value, Deleted: !exists, Existed: s.exists, Old: s.value})
	if !s.dirty {
		t.dirty = append(t.dirty, s)
	}
	s.value, s.exists, s.dirty = value, exists, true
	if t.ordered != nil {
		bucket := keys.BucketOf(key)
		t.unordered[bucket] = append(t.unordered[bucket], s)
	}
	return nil
}

// fewWrites are quick to compare with a prefix.
const fewWrites = 32

// sharesScan reports whether State.scans may answer for a prefix, and learn what is under it.
func (t *txn) sharesScan(prefix []byte) bool {
	isUnder := func(s *slot) bool { return bytes.HasPrefix(s.key[1:], prefix) }
	return t.isSmall && len(prefix) >= 2 && len(t.dirty) <= fewWrites && !slices.ContainsFunc(t.dirty, isUnder)
}

func (t *txn) recallScan(prefix []byte) (pairs []pair, ok bool) {
	if t.sharesScan(prefix) {
		pairs, ok = t.state.scans.found[string(prefix)]
	}
	return pairs, ok
}

func (t *txn) exampleOf(prefix []byte) []byte {
	if !t.isSmall {
		return nil
	}
	return t.state.scans.examples[string(prefix)]
}

func (t *txn) HasPrefix(prefix []byte) (bool, error) {
	if pairs, ok := t.recallScan(prefix); ok {
		t.noteRead(prefix)
		return len(pairs) > 0, nil
	}
	if example := t.exampleOf(prefix); example != nil {
		if _, exists, err := t.Get(example); exists || err != nil {
			return exists, err
		}
	}
	found, err := t.seek(prefix)
	switch {
	case err != nil:
	case found && t.isSmall:
		t.state.scans.learnExample(prefix, t.ranges.Key()[1:])
	case !found && t.sharesScan(prefix):
		t.state.scans.learn(prefix, nil, 0)
	}
	return found, err
}

func (t *txn) Count(prefix []byte, most int) (n int, _ error) {
	more, err := t.seek(prefix)
	if err != nil {
		return 0, err
	}
	t.dependOn(prefix)
	for ; more && n < most; more = t.ranges.Next() {
		n++
	}
	return n, t.fail(t.ranges.Error())
}

// seek leaves t.ranges at the first key under a prefix, and reports whether there is one.
func (t *txn) seek(prefix []byte) (_ bool, err error) {
	bounds := prefixBounds(prefix)
	if t.ordered == nil {
		t.ordered, t.unordered = t.db.NewIndexedBatch(), map[keys.Bucket][]*slot{}
		err = t.writeTo(t.ordered)
	}
	if len(prefix) >= 2 {
		err = errors.Join(err, t.order(keys.BucketOf(prefix)))
	} else {
		for bucket := range t.unordered {
			err = errors.Join(err, t.order(bucket))
		}
	}
	if t.ranges != nil {
		t.ranges.SetOptions(bounds) // which also shows it the newest writes
	} else if err == nil {
		t.ranges, err = t.ordered.NewIter(bounds)
	}
	if err != nil {
		return false, t.fail(err)
	}
	found := t.ranges.First()
	if found {
		prefix = t.ranges.Key()[1:] // the answer stands as long as this key does
	}
	t.dependOn(prefix)
	return found, t.fail(t.ranges.Error())
}

// order adds a bucket's waiting writes to the ordered ones.
func (t *txn) order(bucket keys.Bucket) (err error) {
	for _, s := range t.unordered[bucket] {
		err = errors.Join(err, s.writeTo(t.ordered))
	}
	delete(t.unordered, bucket)
	return err
}

func (t *txn) dependOn(prefix []byte) {
	t.noteRead(prefix)
	if t.prefixes != nil {
		t.prefixes[string(prefix)] = true
	}
}

func (t *txn) Scan(prefix []byte, visit func(key, value []byte)) error {
	if pairs, ok := t.recallScan(prefix); ok {
		t.noteRead(prefix)
		for _, p := range pairs {
			visit(p.key, p.value)
		}
		return nil
	}
	more, err := t.seek(prefix)
	if err != nil {
		return err
	}
	t.dependOn(prefix)
	var pairs []pair
	size, shared := 0, t.sharesScan(prefix)
	for ; more; more = t.ranges.Next() {
		value, err := t.ranges.ValueAndErr()
		if err != nil {
			return t.fail(err)
		}
		key := t.ranges.Key()[1:]
		size += len(key) + len(value) + pairOverhead
		if shared = shared && size <= mostScanBytes; shared {
			pairs = append(pairs, pair{bytes.Clone(key), bytes.Clone(value)})
		}
		visit(key, value)
	}
	if err = t.ranges.Error(); err == nil && shared {
		t.state.scans.learn(prefix, pairs, size)
	}
	return t.fail(err)
}

// prefixBounds limits an iterator to the machine's keys under a prefix.
func prefixBounds(prefix []byte) *pebble.IterOptions {
	upper := userKey(prefix)
	for upper[len(upper)-1] == 0xff {
		upper = upper[:len(upper)-1]
	}
	upper[len(upper)-1]++
	return &pebble.IterOptions{LowerBound: userKey(prefix), UpperBound: upper}
}

func (s *slot) writeTo(batch *pebble.Batch) error {
	if s.exists {
		return batch.Set(s.key, s.value, nil)
	}
	return batch.Delete(s.key, nil)
}

// sortWrites puts them in key order, which the memtable takes fastest.
func (t *txn) sortWrites() {
	slices.SortFunc(t.dirty, func(a, b *slot) int { return bytes.Compare(a.key, b.key) })
}

func (t *txn) writeTo(batch *pebble.Batch) error {
	t.sortWrites()
	for _, s := range t.dirty {
		if err := s.writeTo(batch); err != nil {
			return err
		}
	}
	return nil
}

// close ends the reads, and returns the disk's fault if there was one.
func (t *txn) close() error {
	err := t.fault
	for _, iter := range []*pebble.Iterator{t.points, t.ranges} {
		if iter != nil {
			err = errors.Join(err, iter.Close())
		}
	}
	if t.ordered != nil {
		err = errors.Join(err, t.ordered.Close())
	}
	return err
}

// A RawWriter is a Machine through which a store can write a record of its own.
type RawWriter interface {
	// EncodeRaw returns the body of a command.
	EncodeRaw(write *wire.RawWrite) ([]byte, error)
}
