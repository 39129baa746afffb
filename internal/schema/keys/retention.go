package keys

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strings"
	"time"
)

// CopyPrefix begins the id of a kept version's copy. No request may name such an id.
const CopyPrefix = "\x00kept/"

// IsCopy reports whether a document is a kept version's copy.
func IsCopy(doc string) bool { return strings.HasPrefix(doc, CopyPrefix) }

// CopyID is the id of the copy that is made of a stored version. It follows from the version, so that a purge
// can ask the index about a copy that was staged and never committed.
func CopyID(doc string, number uint64) string {
	sum := sha256.Sum256(KeptKey(doc, number))
	return CopyPrefix + hex.EncodeToString(sum[:16])
}

// These begin the version store's keys about retention.
var (
	// HoldsPrefix and a document hold wire.HoldRecords.
	HoldsPrefix = Retention.Key("h/")
	// PurgesPrefix and a document hold a wire.PurgeRecord.
	PurgesPrefix = Retention.Key("p/")
	// PurgedPrefix and a document hold the last of its versions that a purge has covered, as a uvarint.
	PurgedPrefix = Retention.Key("x/")
	// BackupsPrefix and a random name hold a wire.BackupRecord.
	BackupsPrefix = Retention.Key("b/")
	// AllKeptPrefix begins every KeptKey, and AllMinutesPrefix every MinutePrefix.
	AllKeptPrefix    = Retention.Key("v/")
	AllMinutesPrefix = Retention.Key("t/")
	// LossesListedKey exists once the held versions that release 0.1.1 lost are listed among the kept ones.
	LossesListedKey = Derived.Key("losses listed")
	// LostPrefix and a KeptKey exist while that lists a version that was lost before it could be copied.
	LostPrefix = Derived.Key("lost/")
	// ProvisionalPrefix and a KeptKey exist until that version is superseded, or a hold on it ends.
	ProvisionalPrefix = Derived.Key("provisional/")
	// NextMinuteKey holds the first minute under which a kept version may still be listed.
	NextMinuteKey = Retention.Key("next")
)

// Under returns the key of a name under one of those prefixes.
func Under(prefix []byte, name string) []byte { return append(append([]byte{}, prefix...), name...) }

// KeptPrefix begins the keys of a document's kept versions.
func KeptPrefix(doc string) []byte { return ofDocument("v/", doc) }

// MovesPrefix and the id of a document whose file has moved to this one hold a wire.MoveRecord of release 0.1.2.
// The version store makes links of those.
func MovesPrefix(doc string) []byte { return ofDocument("m/", doc) }

func ofDocument(prefix, doc string) []byte { return withDocument(Retention.Key(prefix), doc) }

// KeptKey holds a wire.KeptVersion.
func KeptKey(doc string, number uint64) []byte {
	return binary.BigEndian.AppendUint64(KeptPrefix(doc), number)
}

// KeptNumber returns the version's number in such a key.
func KeptNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// KeptDocument returns the document's id in such a key.
func KeptDocument(key []byte) string {
	rest := Name(key)[len("v/"):]
	_, n := binary.Uvarint(rest)
	return string(rest[n : len(rest)-8])
}

// MinutePrefix and a KeptKey make the key that lists a kept version by its since. The value is the document's id.
func MinutePrefix(minute uint64) []byte {
	return binary.BigEndian.AppendUint64(Retention.Key("t/"), minute)
}

// Minute counts from 1970, and rounds up. Any earlier time is in the first minute: the start of a period of retention
// may be a century ago, and must not wrap around to the far future.
func Minute(t time.Time) uint64 { return uint64(max(0, t.Unix())/60 + 1) }
