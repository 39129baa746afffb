// Package keys lays out the keys and values of the two stores. All of it is
// stored format, hashes included.
package keys

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Partitions is the fixed number of groups that documents hash to.
const Partitions = 1024

// A Bucket is the first two bytes of a key. Those below Partitions hold the
// documents of that partition, in both stores.
type Bucket uint16

// The buckets that hold no documents.
const (
	Folders     Bucket = Partitions + iota // rules of folders
	Principals                             // memberships, clearances and suspensions
	Control                                // credentials, the hold, the placement and the epoch
	Seen                                   // every name that a permission has mentioned
	Pinned                                 // a wire.PermissionPin under the key of a fact, whether or not that exists
	Derived                                // indexes of the facts, for the permission store's own use
	Roots                                  // in the version store, a picket.v1.Root under its name
	Directory                              // in the permission store, SCIM's users and groups
	Retention                              // in the version store, legal holds, kept versions, purges and backups
	Marks                                  // in the version store, the fingerprints of retracted text
	Sources                                // in the version store, the history of each source's document files
	Questions                              // what has been asked and answered about pairs of documents, and what is stock
	Provisional                            // the restrictions that an answer may end
	bucketCount
)

// Hash spreads names over partitions and tables. Names can be made to share one, so it identifies nothing.
func Hash(name string) uint64 { return xxh3.HashString(name) }

// HashBytes is Hash without the conversion.
func HashBytes(name []byte) uint64 { return xxh3.Hash(name) }

// Partition returns the bucket of a document.
func Partition(doc string) Bucket { return Bucket(Hash(doc) % Partitions) }

// BucketOf returns the bucket of a key.
func BucketOf(key []byte) Bucket { return Bucket(binary.BigEndian.Uint16(key)) }

func (b Bucket) key(room int) []byte {
	return binary.BigEndian.AppendUint16(make([]byte, 0, 2+room), uint16(b))
}

// Key returns the key of a name in the bucket.
func (b Bucket) Key(name string) []byte { return append(b.key(len(name)), name...) }

// A Set is a bitmap of buckets, as stores and index nodes exchange it.
type Set []byte

// NewSet returns the set of the given buckets.
func NewSet(buckets ...Bucket) Set {
	s := make(Set, (bucketCount+7)/8)
	for _, b := range buckets {
		s.Add(b)
	}
	return s
}

// Through returns the set of all buckets up to and including last.
func Through(last Bucket) Set {
	s := NewSet()
	for b := range last + 1 {
		s.Add(b)
	}
	return s
}

// Add puts a bucket in the set.
func (s Set) Add(b Bucket) { s[b/8] |= 1 << (b % 8) }

// Has reports whether the bucket is in the set.
func (s Set) Has(b Bucket) bool { return int(b/8) < len(s) && s[b/8]>>(b%8)&1 != 0 }

// VersionKey is the key of a document's wire.Version.
func VersionKey(doc string) []byte { return Partition(doc).Key(doc) }

// Name undoes Bucket.Key and VersionKey.
func Name(key []byte) []byte { return key[2:] }

// Control records.
var (
	// HoldKey, in the permission store, refuses all reads while it exists. Its value says why.
	HoldKey = Control.Key("hold")
	// PlacementKey, in the version store, holds the wire.Placement.
	PlacementKey = Control.Key("placement")
	// EpochKey, in the version store, holds the current staging epoch.
	EpochKey = Control.Key("epoch")
)

// EpochValue encodes a staging epoch. Epoch 0 is the absent key.
func EpochValue(epoch uint64) []byte {
	if epoch == 0 {
		return []byte{}
	}
	return binary.AppendUvarint(nil, epoch)
}

// ParseEpoch undoes EpochValue.
func ParseEpoch(value []byte) uint64 {
	epoch, _ := binary.Uvarint(value)
	return epoch
}

// EpochClosed reports whether content staged in one epoch can no longer be
// committed when the version store is in another.
func EpochClosed(staged, current uint64) bool { return staged+1 < current }
