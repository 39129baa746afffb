package state

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A memo is what a machine has worked out from many records, such as all the groups above one. It stands until a key
// under one of its prefixes changes. Which memos a replica has makes no difference to any outcome.
type memo struct {
	name     string
	value    any
	prefixes map[string]bool
	lengths  prefixLengths
}

// prefixLengths has a bit for the length, modulo 64, of each prefix in a bucket. It tells which prefixes of a key to look up.
type prefixLengths map[keys.Bucket]uint64

func (l prefixLengths) add(prefix []byte) { l[keys.BucketOf(prefix)] |= 1 << (len(prefix) % 64) }

// of yields those prefixes of a key that may have been added.
func (l prefixLengths) of(key []byte) func(yield func([]byte) bool) {
	return func(yield func([]byte) bool) {
		lengths := l[keys.BucketOf(key)]
		for length := 2; lengths != 0 && length <= len(key); length++ {
			if lengths>>(length%64)&1 != 0 && !yield(key[:length]) {
				return
			}
		}
	}
}

// outlasts reports whether a memo stands after some ops. It says no where computing it again is as quick as checking.
func (m *memo) outlasts(ops []*wire.Op) bool {
	return len(ops) <= max(len(m.prefixes), fewWrites) && !slices.ContainsFunc(ops, func(op *wire.Op) bool {
		for prefix := range m.lengths.of(op.Key) {
			if m.prefixes[string(prefix)] {
				return true
			}
		}
		return false
	})
}

// An ownMemo is one that a command has used. It stood after so many of that command's ops.
type ownMemo struct {
	*memo
	ops int
}

func (t *txn) Memo(name string, compute func() any) any {
	known := t.memos[name]
	if known.memo == nil && t.isSmall {
		known.memo = t.state.memos.byName[name]
	}
	if known.memo == nil || !known.outlasts(t.ops[known.ops:]) {
		known.memo = t.newMemo(name, compute)
		if t.isSmall && t.fault == nil && known.outlasts(t.ops) {
			t.state.memos.learn(known.memo)
		}
	}
	if t.memos == nil {
		t.memos = map[string]ownMemo{}
	}
	t.memos[name] = ownMemo{known.memo, len(t.ops)}
	return known.value
}

func (t *txn) newMemo(name string, compute func() any) *memo {
	m := &memo{name: name, prefixes: map[string]bool{}, lengths: prefixLengths{}}
	t.making = m
	m.value = compute()
	t.making = nil
	return m
}

// noteRead tells the memo that is being made, if there is one, of a key or prefix.
func (t *txn) noteRead(prefix []byte) {
	if t.making != nil {
		t.making.prefixes[string(prefix)] = true
		t.making.lengths.add(prefix)
	}
}

// mostMemoPrefixes bounds sharedMemos, at about 200 bytes each. Once it is reached, they start afresh.
const mostMemoPrefixes = 1 << 18

// sharedMemos keeps the memos of small commands for the next ones. It belongs to the writer.
type sharedMemos struct {
	byName   map[string]*memo
	byPrefix map[string][]*memo
	lengths  prefixLengths
	prefixes int
}

func (s *sharedMemos) learn(m *memo) {
	if s.byName == nil || s.prefixes > mostMemoPrefixes {
		*s = sharedMemos{byName: map[string]*memo{}, byPrefix: map[string][]*memo{}, lengths: prefixLengths{}}
	}
	s.byName[m.name], s.prefixes = m, s.prefixes+len(m.prefixes)
	for prefix := range m.prefixes {
		s.byPrefix[prefix] = append(s.byPrefix[prefix], m)
	}
	for bucket, lengths := range m.lengths {
		s.lengths[bucket] |= lengths
	}
}

// forget drops the memos that an entry has outdated.
func (s *sharedMemos) forget(ops []*wire.Op) {
	for _, op := range ops {
		for prefix := range s.lengths.of(op.Key) {
			for _, m := range s.byPrefix[string(prefix)] {
				if s.byName[m.name] == m {
					delete(s.byName, m.name)
				}
			}
			delete(s.byPrefix, string(prefix))
		}
	}
}
