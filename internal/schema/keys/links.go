package keys

import (
	"encoding/binary"

	"larkmoor.example/picket/internal/schema/wire"
)

// A link between two documents is a wire.MoveRecord, stored once under each. Its keys have both ids and both
// version numbers, since ids are used again. See store/versions/links.go.

var (
	// AllMovesPrefix begins every MovesPrefix.
	AllMovesPrefix = Retention.Key("m/")
	// AllLinksPrefix begins every LinksFromPrefix.
	AllLinksPrefix = Retention.Key("f/")
	// AllExpectedPrefix begins every ExpectedPrefix.
	AllExpectedPrefix = Retention.Key("a/")
	// AllDeclaredPrefix begins every DeclaredFromPrefix.
	AllDeclaredPrefix = Retention.Key("j1")
	// AllReleasedMovesPrefix begins every ReleasedMovesPrefix.
	AllReleasedMovesPrefix = Retention.Key("u2")
	// AllLostDeparturesPrefix begins every LostDeparturesPrefix.
	AllLostDeparturesPrefix = Retention.Key("d1")
	// AllOldIDsPrefix begins every OldIDsPrefix.
	AllOldIDsPrefix = Retention.Key("o1")
	// EndedIDsKey says how far the version store has ended the old ids of releases up to 0.3.1.
	EndedIDsKey = Derived.Key("ended1")
	// LinkedKey holds the version store's first partition whose records may name moves that have no link.
	LinkedKey = Derived.Key("linked")
	// PresentIDsKey holds the version store's first partition whose old ids may lack their present_ids.
	PresentIDsKey = Derived.Key("present1")
	// OldIDLinePrefix and a feed's old id say, in either store, that the feed has had a line for it with or since its move.
	// The version store's value is a uvarint: the version that a person has confirmed to be the moved document's, if any.
	OldIDLinePrefix = Questions.Key("o1")
)

// LinksFromPrefix begins the keys of the links from a document.
func LinksFromPrefix(doc string) []byte { return ofDocument("f/", doc) }

// LinksToPrefix begins the keys of the links to a document.
func LinksToPrefix(doc string) []byte { return ofDocument("g/", doc) }

// LinksBetweenPrefix begins the keys of the links from one document to another.
func LinksBetweenPrefix(from, to string) []byte { return withDocument(LinksToPrefix(to), from) }

// LinkKeys returns both keys of a link.
func LinkKeys(from, to string, link *wire.MoveRecord) [2][]byte {
	return withVersions(withDocument(LinksFromPrefix(from), to), LinksBetweenPrefix(from, to), link)
}

func withVersions(forward, backward []byte, link *wire.MoveRecord) [2][]byte {
	versions := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, link.GetLast()), link.GetFirst())
	return [2][]byte{append(forward, versions...), append(backward, versions...)}
}

// ParseLinkKey returns the ids in either key, in the order that it has them, and the number that it ends with.
func ParseLinkKey(key []byte) (doc, other string, first uint64) {
	doc, rest := cutDocument(Name(key)[len("f/"):])
	other, _ = cutDocument(rest)
	return doc, other, KeptNumber(key)
}

// DeclaredFromPrefix begins the DeclaredKeys of an old id. The digit is the version of their format.
func DeclaredFromPrefix(doc string) []byte { return ofDocument("j1", doc) }

// DeclaredKey holds the wire.DeclaredMoves from one id to another.
func DeclaredKey(from, to string) []byte { return append(DeclaredFromPrefix(from), to...) }

// ParseDeclaredKey undoes DeclaredKey.
func ParseDeclaredKey(key []byte) (from, to string) {
	from, rest := cutDocument(Name(key)[len("j1"):])
	return from, string(rest)
}

// OwedCopiesKey holds the wire.OwedCopies of a new id. The digit is the version of its format.
func OwedCopiesKey(to string) []byte { return ofDocument("c1", to) }

// OldIDOf returns the first id in the key of a link or a move.
func OldIDOf(key []byte) string {
	from, _ := ParseDeclaredKey(key)
	return from
}

// LostDeparturesPrefix begins the LostDepartureKeys of an old id.
func LostDeparturesPrefix(from string) []byte { return ofDocument("d1", from) }

// LostDepartureKey holds a wire.LostDeparture.
func LostDepartureKey(d *wire.LostDeparture) []byte {
	return binary.AppendVarint(withDocument(LostDeparturesPrefix(d.From), d.To), d.At)
}

// ManyIDs stands, among an old id's present ones, for too many to list. No document has it, so it admits nobody.
const ManyIDs = ""

// OldIDsPrefix and another id say that the document is among that one's present_ids.
func OldIDsPrefix(doc string) []byte { return ofDocument("o1", doc) }

// ReleasedMovesPrefix begins the ReleasedMoveKeys under an old id.
func ReleasedMovesPrefix(from string) []byte { return ofDocument("u2", from) }

// ReleasedMovesToPrefix begins those under a new id.
func ReleasedMovesToPrefix(to string) []byte { return ofDocument("v2", to) }

// ReleasedMoveKeys hold the record of a link that a release has ended or a restore has lost, and that still closes its old id.
// ParseLinkKey reads them. Two ids have at most one lost move.
func ReleasedMoveKeys(from, to string, link *wire.MoveRecord) [2][]byte {
	if link.Lost {
		link = nil
	}
	return withVersions(withDocument(ReleasedMovesPrefix(from), to), withDocument(ReleasedMovesToPrefix(to), from), link)
}

// IsExpectedKey says that there are keys under an id's ExpectedPrefix, which saves every other put a scan.
func IsExpectedKey(doc string) []byte { return ofDocument("w/", doc) }

// ExpectedPrefix begins the ExpectedKeys of an old id.
func ExpectedPrefix(from string) []byte { return ofDocument("a/", from) }

// ExpectedByPrefix begins those of one new id.
func ExpectedByPrefix(from, to string) []byte { return withDocument(ExpectedPrefix(from), to) }

// ExpectedKey says that a version has named an old id that has no document yet. ParseLinkKey reads it.
func ExpectedKey(from, to string, first uint64) []byte {
	return binary.BigEndian.AppendUint64(ExpectedByPrefix(from, to), first)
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
