// Package shown indexes a gateway's own trail: which of its finished segments name a document or a user. The index
// is derived, so one that is lost, old or damaged costs only time.
//
// A name's hash chooses one of many buckets. Each segment has one key for each bucket, whose value lists more bits of
// the hashes. So indexing takes far fewer keys than there are names, and a lookup reads a few hundred bytes of each
// segment's, which lie together.
package shown

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/audit/derived"
	"larkmoor.example/picket/internal/audit/trail"
)

// The first byte of each key. They are also the format's version: another format takes other bytes.
const (
	spaceSegments = 's' // a segment's name: its record
	spaceNames    = 'n' // group, bucket, a segment's ordinal: marks
)

const (
	buckets  = 1 << 14
	markSize = 3
	// groupSize segments are indexed in one range of keys, so that compactions leave older ones alone, and can drop them whole.
	groupSize = 1024
)

// A Name is the hash of a document's or a user's id.
type Name uint64

// Document returns the name of a document.
func Document(id string) Name { return Name(xxh3.HashString("doc:" + id)) }

// User returns the name of a user.
func User(id string) Name { return Name(xxh3.HashString("user:" + id)) }

func (n Name) bucket() uint16 { return uint16(n % buckets) }

func (n Name) mark() []byte { return []byte{byte(n >> 16), byte(n >> 24), byte(n >> 32)} }

func (n Name) isAmong(marks []byte) bool {
	for mark := range slices.Chunk(marks, markSize) {
		if bytes.Equal(mark, n.mark()) {
			return true
		}
	}
	return false
}

func groupKey(group uint32) []byte { return binary.BigEndian.AppendUint32([]byte{spaceNames}, group) }

func bucketKey(group uint32, bucket uint16) []byte {
	return binary.BigEndian.AppendUint16(groupKey(group), bucket)
}

func marksKey(ordinal uint32, bucket uint16) []byte {
	return binary.BigEndian.AppendUint32(bucketKey(ordinal/groupSize, bucket), ordinal)
}

// A record is written in one batch with its segment's names. Ordinals rise as segments are indexed.
type record struct {
	Ordinal uint32
	Summary trail.Summary
}

// An Index may be read by any goroutine, while one runs Keep.
type Index struct {
	Dir string
	Log *slog.Logger
	// MayBeArchived, if set, says which segments stay in the index once they have left the directory.
	MayBeArchived func(trail.Segment) bool

	health derived.Health
	// mu is held shared for each lookup, and exclusively to change db or records. Keep reads both without it.
	mu      sync.RWMutex
	db      *pebble.DB
	records map[trail.Segment]record
}

// Found is the answer to a lookup. The zero Found knows of no segment.
type Found struct {
	Summaries map[trail.Segment]trail.Summary
	// MayHave has every one of those segments that has the name, and seldom another.
	MayHave map[trail.Segment]bool
}

// Find looks a name up in all of the segments that have been indexed.
func (x *Index) Find(name Name) Found {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if len(x.records) == 0 || !x.health.Sound() {
		return Found{}
	}
	ordinals, err := x.ordinalsOf(name)
	if err != nil {
		x.health.Damaged.Store(true)
		return Found{}
	}
	found := Found{Summaries: make(map[trail.Segment]trail.Summary, len(x.records)), MayHave: map[trail.Segment]bool{}}
	for segment, r := range x.records {
		if found.Summaries[segment] = r.Summary; ordinals[r.Ordinal] {
			found.MayHave[segment] = true
		}
	}
	return found
}

func (x *Index) ordinalsOf(name Name) (map[uint32]bool, error) {
	iter, err := x.db.NewIter(&pebble.IterOptions{LowerBound: []byte{spaceNames}, UpperBound: []byte{spaceNames + 1}})
	if err != nil {
		return nil, err
	}
	ordinals := map[uint32]bool{}
	for iter.First(); iter.Valid(); {
		group := binary.BigEndian.Uint32(iter.Key()[1:])
		prefix := bucketKey(group, name.bucket())
		for iter.SeekGE(prefix); iter.Valid() && bytes.HasPrefix(iter.Key(), prefix); iter.Next() {
			if name.isAmong(iter.Value()) {
				ordinals[binary.BigEndian.Uint32(iter.Key()[len(prefix):])] = true
			}
		}
		if iter.Error() != nil { // the next seek would forget it
			break
		}
		iter.SeekGE(groupKey(group + 1))
	}
	return ordinals, iter.Close()
}
