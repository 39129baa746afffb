package keys

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
)

// An OldPurge is one that a catch-up repeats, by its place in an old version store. It is zero for a client's own purge.
type OldPurge struct{ History, Revision uint64 }

// PurgedHereKey is written with every purge that covers a document in a restored cluster, and holds an OldPurge.
// Its history is the one whose purges all of those have repeated, or else 0: only that history's kept versions may still
// be copied in. Its revision is that of the last purge that named the document. Every purge counts as covering RecoveredID.
func PurgedHereKey(doc string) []byte { return Derived.Key("purged here 1/" + doc) }

// HoldWaitsKey says that a catch-up has a hold for a document, and can't place it yet. No client may purge the document meanwhile.
func HoldWaitsKey(doc string) []byte { return Derived.Key("hold waits 1/" + doc) }

// Encode returns a value for PurgedHereKey.
func (p OldPurge) Encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, p.History), p.Revision)
}

// ParseOldPurge takes a value of PurgedHereKey.
func ParseOldPurge(value []byte) (p OldPurge) {
	history, size := binary.Uvarint(value)
	if size > 0 {
		p.History = history
		p.Revision, _ = binary.Uvarint(value[size:])
	}
	return p
}

const repeatedPurgeRequest = CatchUpRequest + "purge-%d-%d-"

// NewRequestID returns one by which the gateway knows what a purge repeats.
func (p OldPurge) NewRequestID() string {
	return fmt.Sprintf(repeatedPurgeRequest, p.History, p.Revision) + rand.Text()
}

// OldPurgeIn returns zero for a request id that NewRequestID didn't make.
func OldPurgeIn(requestID string) (p OldPurge) {
	if _, err := fmt.Sscanf(requestID, repeatedPurgeRequest, &p.History, &p.Revision); err != nil {
		return OldPurge{}
	}
	return p
}
