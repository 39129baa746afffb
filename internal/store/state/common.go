package state

import (
	"sync"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// mostCommonKeys bounds commonKeys, at about 100 bytes each. Once it is reached, they start afresh.
	mostCommonKeys = 1 << 18
	// mostCommonBytes bounds each of their values.
	mostCommonBytes = 32
	// smallCommand is the size up to which a command's reads are kept. A load's would only push the others out.
	smallCommand = 1 << 10
)

// commonKeys repeats in memory the short records that many commands read and few change: the marks of names,
// folders' heights, and control records such as the epoch. It also has whatever small commands have read lately,
// such as the walls of a group that people keep leaving. Any key may be missing here.
//
// Only the writer changes it, along with the database. So only the writer may read it, and a rehearsal,
// which is discarded if a key that it has read changes.
type commonKeys struct {
	mu   sync.RWMutex
	keys map[string]commonValue
}

type commonValue struct {
	value  []byte
	exists bool
}

func isCommon(key []byte) bool {
	bucket := keys.BucketOf(key)
	return bucket == keys.Seen || bucket == keys.Derived || bucket == keys.Control
}

// fill reports whether it had the key for the slot.
func (c *commonKeys) fill(key []byte, s *slot) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	known, ok := c.keys[string(key)]
	s.value, s.exists = known.value, known.exists
	return ok
}

// forget drops the keys that an entry has changed.
func (c *commonKeys) forget(ops []*wire.Op) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, op := range ops {
		delete(c.keys, string(op.Key))
	}
}

// learn takes the slots that an accepted command has read, as it has left them. Of a large command's absent
// keys, only control records are asked for again, and none of those that it has written.
func (c *commonKeys) learn(tx *txn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range tx.readCommon {
		key := s.key[1:]
		if s.dirty && !tx.isSmall || len(s.value) > mostCommonBytes || !s.exists && !tx.isSmall && keys.BucketOf(key) != keys.Control {
			continue
		}
		if c.keys == nil || len(c.keys) >= mostCommonKeys {
			c.keys = map[string]commonValue{}
		}
		c.keys[string(key)] = commonValue{s.value, s.exists}
	}
}
