package keys

import (
	"encoding/binary"
	"fmt"
	"strings"
)

// A Relation is what a fact says about its owner.
type Relation byte

// A fact's key is its bucket, its owner with a length before it, its relation
// and its target. A parent, a level and a suspension keep the target in the value instead.
// After that, a value may name the fact's sources: see FactValue.
const (
	Viewer    Relation = 'v' // target: a principal, as "user:id" or "group:id"
	Blocked   Relation = 'b' // target: a principal
	MemberOf  Relation = 'm' // the owner is a principal; target: "group:id"
	Parent    Relation = 'p' // target: a folder's bare id
	Level     Relation = 'l' // target: one byte, never 0
	Suspended Relation = 's' // no target

	// These came with LimitsProtocol.

	Requires  Relation = 'r' // target: "group:id"
	NoInherit Relation = 'i' // target: InheritSubject
	ViewerEnd Relation = 'w' // as Viewer, whose end it is; the value has the time
	MemberEnd Relation = 'n' // the same for MemberOf
)

// A Fact is one key of the permission store. Its slices alias the key and value.
type Fact struct {
	// Bucket tells the owner's kind: a document's partition, Folders or Principals.
	Bucket Bucket
	// Owner is a document's or folder's bare id, or a principal with its type.
	Owner    []byte
	Relation Relation
	Target   []byte
	// WallsOnly says that a membership or parent grants nothing.
	WallsOnly bool
	// Until is the time of an end, in microseconds since 1970. It is 0 for a deleted one. A Leaver has its epoch here.
	Until int64
	// Record is the value of a Frozen.
	Record []byte
	// stated is the part of the value that names the sources, or nil.
	stated []byte
}

// Level returns the level of a Level fact, or 0 if it is a deleted one.
func (f Fact) Level() uint8 {
	if len(f.Target) == 0 {
		return 0
	}
	return f.Target[0]
}

// HoldsFacts reports whether the permission store's keys in the bucket are facts.
func (b Bucket) HoldsFacts() bool { return b <= Principals }

// FactPrefix begins the key of every fact of an object written "type:id".
func FactPrefix(object string) []byte {
	bucket, owner := Principals, object
	if id, ok := strings.CutPrefix(object, "doc:"); ok {
		bucket, owner = Partition(id), id
	} else if id, ok := strings.CutPrefix(object, "folder:"); ok {
		bucket, owner = Folders, id
	}
	return AppendFactPrefix(make([]byte, 0, len(owner)+26), bucket, owner)
}

// AppendFactPrefix is FactPrefix for the Bucket and Owner of a Fact.
func AppendFactPrefix[Name string | []byte](key []byte, bucket Bucket, owner Name) []byte {
	return append(binary.AppendUvarint(binary.BigEndian.AppendUint16(key, uint16(bucket)), uint64(len(owner))), owner...)
}

// FactKey is the key of a fact. Parent, Level and Suspended take no target.
func FactKey(object string, relation Relation, target string) []byte {
	return append(append(FactPrefix(object), byte(relation)), target...)
}

// ParseFact reads a key, in a bucket that holds facts, and its value.
func ParseFact(key, value []byte) (Fact, error) {
	if len(key) > 2 && BucketOf(key).HoldsFacts() {
		size, n := binary.Uvarint(key[2:])
		if n > 0 && size < uint64(len(key)-2-n) {
			rest := key[2+n:]
			f := Fact{Bucket: BucketOf(key), Owner: rest[:size], Relation: Relation(rest[size]), Target: rest[size+1:]}
			if f.Relation == Frozen {
				f.Record = value
				return f, nil
			}
			value, f.stated, f.WallsOnly = splitValue(f.Relation, value)
			switch f.Relation {
			case Viewer, Blocked, MemberOf, Requires, NoInherit, Departure:
				return f, nil
			case ViewerEnd, MemberEnd, Leaver:
				f.Until = ParseEnd(value)
				return f, nil
			case Parent, Level, Suspended:
				f.Target = value
				return f, nil
			}
		}
	}
	return Fact{}, fmt.Errorf("malformed permission key %q", key)
}
