package keys

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// ReviewSource is the source of a fact that only provisional restrictions have put there.
const ReviewSource = "review"

// The digit in each of these prefixes is the version of its records' format.
var (
	// InReviewPrefix, and then a fact's key, holds a wire.ProvisionalFact in the permission store.
	// With a document's id, it holds a wire.ProvisionalVersion in the version store.
	InReviewPrefix = Provisional.Key("1")
	// AllPairsPrefix begins every PairKey.
	AllPairsPrefix = Questions.Key("p1")
	// StockTracePrefix and 8 bytes, StockNamePrefix and a file name, and StockFolderPrefix and a folder's id say that
	// those link no files.
	StockTracePrefix  = Questions.Key("t1")
	StockNamePrefix   = Questions.Key("n1")
	StockFolderPrefix = Questions.Key("f1")
	// AnsweredPrefix and a document's id hold two uvarints: the version that it had when its question was answered, and
	// that time in microseconds since 1970.
	AnsweredPrefix = Questions.Key("a1")
	// AnsweredNamePrefix and the name of a question or holder say that an answer has been given under that name.
	AnsweredNamePrefix = Questions.Key("r1")
	// LastLookPrefix and a credential's name hold how much of the queue that has been shown.
	LastLookPrefix = Control.Key("last-look 1 ")
)

// ProvisionalFactKey takes the key of a fact, or the start of one.
func ProvisionalFactKey(factKey []byte) []byte { return slices.Concat(InReviewPrefix, factKey) }

// ProvisionalVersionKey takes a document's id.
func ProvisionalVersionKey(doc string) []byte { return Under(InReviewPrefix, doc) }

// CutProvisionalKey undoes either of those.
func CutProvisionalKey(key []byte) (rest []byte, ok bool) {
	return bytes.CutPrefix(key, InReviewPrefix)
}

// PairKey holds a wire.PairRecord in the version store. In both stores it stands for the pair in the guard against late
// copies. In the permission store it exists once what has left a revoked folder is released.
func PairKey(giver, taker string) []byte { return append(PairsPrefix(taker), giver...) }

// PairsPrefix begins the PairKeys of a taker.
func PairsPrefix(taker string) []byte { return withDocument(slices.Clone(AllPairsPrefix), taker) }

// StockTraceKey says that a trace links no files.
func StockTraceKey(trace uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(StockTracePrefix), trace)
}
