package keys

import "encoding/binary"

// A link between two documents is a wire.MoveRecord, stored once under each. Its keys have both ids, and the version
// of the first at which it was made, since ids are used again. See store/versions/links.go.

var (
	// AllMovesPrefix begins every MovesPrefix.
	AllMovesPrefix = Retention.Key("m/")
	// LinkedKey, in the version store, holds the first partition whose records may name moves that have no link.
	LinkedKey = Derived.Key("linked")
)

// LinksFromPrefix begins the keys of the links from a document.
func LinksFromPrefix(doc string) []byte { return ofDocument("f/", doc) }

// LinksToPrefix begins the keys of the links to a document.
func LinksToPrefix(doc string) []byte { return ofDocument("g/", doc) }

// LinksBetweenPrefix begins the keys of the links from one document to another.
func LinksBetweenPrefix(from, to string) []byte { return withDocument(LinksToPrefix(to), from) }

// LinkKeys returns both keys of a link.
func LinkKeys(from, to string, at uint64) [2][]byte {
	return [2][]byte{
		binary.BigEndian.AppendUint64(withDocument(LinksFromPrefix(from), to), at),
		binary.BigEndian.AppendUint64(LinksBetweenPrefix(from, to), at),
	}
}

// ParseLinkKey returns the ids in either key, in the order that it has them.
func ParseLinkKey(key []byte) (doc, other string, at uint64) {
	doc, rest := cutDocument(Name(key)[len("f/"):])
	other, _ = cutDocument(rest)
	return doc, other, KeptNumber(key)
}

// ParseMoveKey returns the ids in a key under a MovesPrefix.
func ParseMoveKey(key []byte) (from, to string) {
	to, rest := cutDocument(key[len(AllMovesPrefix):])
	return string(rest), to
}

// EndsPrefix begins a document's EndKeys.
func EndsPrefix(doc string) []byte { return ofDocument("e/", doc) }

// EndKey holds a wire.MoveRecord that says whether the version after this one is of the same file.
func EndKey(doc string, last uint64) []byte {
	return binary.BigEndian.AppendUint64(EndsPrefix(doc), last)
}

func withDocument(key []byte, doc string) []byte {
	return append(binary.AppendUvarint(key, uint64(len(doc))), doc...)
}

func cutDocument(b []byte) (doc string, rest []byte) {
	size, n := binary.Uvarint(b)
	return string(b[n:][:size]), b[n:][size:]
}
