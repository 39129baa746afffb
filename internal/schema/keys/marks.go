package keys

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/wire"
)

// A document's marks are stored in pages, one for each write that added some. A page's key
// ends with a digest of its marks, so that copying it twice changes nothing.
const (
	marksFormat = 1
	pageIDSize  = 16
)

// MarksPrefix begins the keys of a document's pages.
func MarksPrefix(doc string) []byte {
	return append(binary.AppendUvarint(Marks.Key(""), uint64(len(doc))), doc...)
}

// MarksPage returns the key and the value that store some of a document's marks.
func MarksPage(doc string, marks []byte) (key, value []byte) {
	digest := sha256.Sum256(marks)
	return append(MarksPrefix(doc), digest[:pageIDSize]...), append([]byte{marksFormat}, marks...)
}

// ParseMarksPage undoes MarksPage.
func ParseMarksPage(key, value []byte) (doc string, marks []byte, err error) {
	size, n := binary.Uvarint(Name(key))
	if n <= 0 || uint64(len(Name(key))) != uint64(n+pageIDSize)+size || len(value) == 0 || value[0] != marksFormat {
		return "", nil, fmt.Errorf("the marks under %q are damaged, or of a newer release", Name(key))
	}
	return string(Name(key)[n : len(key)-2-pageIDSize]), value[1:], nil
}

// InDebt reports whether a document has retracted text, of any version or earlier place, that is yet to be marked.
func InDebt(v *wire.Version) bool { return Debts(v) > 0 }

// Debts counts the versions that have such text.
func Debts(v *wire.Version) uint32 {
	if Unmarked(v) {
		return uint32(len(v.GetDebts())) + 1
	}
	return uint32(len(v.GetDebts()))
}

// Owes reports whether some of a document's content has such text, and so must not be erased.
func Owes(v *wire.Version, content uint64) bool {
	return v.GetContent() == content && Unmarked(v) ||
		slices.ContainsFunc(v.GetDebts(), func(d *wire.Debt) bool { return d.Version.GetContent() == content })
}

// IsForgotten reports whether a document has had retracted text of which no marks can be had.
func IsForgotten(v *wire.Version) bool { return v.GetForgotten() || v.GetOverflowed() }

// Inherit gives a record all that another knows of retracted text. That is an earlier version of its document, the
// same document in another cluster, or a document whose text it has. The caller copies the pages of marks.
func Inherit(id string, v *wire.Version, fromID string, from *wire.Version) {
	if fromID != id { // what it owed before, it owes still or has paid
		v.Debts = slices.DeleteFunc(v.Debts, func(d *wire.Debt) bool { return d.Id == fromID })
	}
	if !HasRetractions(from) {
		return
	}
	v.LiftPending = v.LiftPending && fromID == id // nobody has reinstated another document's text
	v.Marks, v.MarkPages = markset.Union(v.Marks, from.Marks), max(v.MarkPages, from.MarkPages)
	v.RetractedTitles = markset.Union(v.RetractedTitles, from.RetractedTitles)
	v.DoubtedTitles = markset.Union(v.DoubtedTitles, from.DoubtedTitles)
	v.Forgotten, v.RetractedAt = v.Forgotten || IsForgotten(from), max(v.RetractedAt, from.RetractedAt)
	for _, debt := range from.Debts {
		if debt.Id != id || fromID == id { // a document knows its own debts best
			addDebt(v, debt)
		}
	}
	isSameVersion := fromID == id && from.Number == v.Number && from.Content == v.Content
	if Unmarked(from) && !isSameVersion {
		addDebt(v, &wire.Debt{Id: fromID, Version: &wire.Version{
			Number: from.Number, Content: from.Content, Shard: from.Shard, Chunks: from.Chunks, Marked: from.Marked,
			Retracted: WhollyRetracted(from), RetractedChunks: from.RetractedChunks,
		}})
	}
}

func addDebt(v *wire.Version, debt *wire.Debt) {
	if !slices.ContainsFunc(v.Debts, func(d *wire.Debt) bool { return proto.Equal(d, debt) }) {
		v.Debts = append(v.Debts, debt)
	}
}

// EarlierCuts is how many sentences a record remembers of those that were cut from its file before the latest cut.
const EarlierCuts = 4096

// addCut records sentences that have left a document's file for no other.
func addCut(v *wire.Version, cut *wire.Transfer) {
	earlier, latest := 0, traceset.OfTransfer(cut)
	for i, t := range slices.Backward(v.Transfers) {
		if t.To == "" {
			rest := traceset.OfTransfer(t).Without(latest)
			rest = rest[:min(len(rest), EarlierCuts-earlier)]
			v.Transfers[i], earlier = withTraces(&wire.Transfer{Last: t.Last, LostAt: t.LostAt}, rest), earlier+len(rest)
		}
	}
	v.Transfers = slices.DeleteFunc(v.Transfers, func(t *wire.Transfer) bool { return len(t.Passages) == 0 })
	v.Transfers = append(v.Transfers, withTraces(&wire.Transfer{Last: v.Number, LostAt: cut.LostAt}, latest))
}

func withTraces(transfer *wire.Transfer, set traceset.Set) *wire.Transfer {
	transfer.Passages, transfer.HighBits = set.Split()
	return transfer
}

// AddTransfer records that some sentences have gone from a document's file to others, or to none. It copies the record's
// list, which may be shared. No entry of a protocol before 5 has high bits or a time, and without those the result has none.
func AddTransfer(v *wire.Version, transfers ...*wire.Transfer) {
	v.Transfers = slices.Clone(v.Transfers)
	var positions map[string]int
	for _, transfer := range transfers {
		if transfer.To == "" { // no entry of an earlier protocol has this
			addCut(v, transfer)
			positions = nil
			continue
		}
		if positions == nil {
			positions = map[string]int{}
			for i, t := range slices.Backward(v.Transfers) {
				positions[t.To] = i
			}
		}
		i, isKnown := positions[transfer.To]
		if !isKnown {
			i, v.Transfers = len(v.Transfers), append(v.Transfers, &wire.Transfer{To: transfer.To})
			positions[transfer.To] = i
		}
		known := v.Transfers[i]
		v.Transfers[i] = withTraces(&wire.Transfer{
			To: known.To, Left: known.Left || transfer.Left, Outright: known.Outright || transfer.Outright,
			LostAt: max(known.LostAt, transfer.LostAt),
		}, traceset.OfTransfer(known).Union(traceset.OfTransfer(transfer)))
	}
}
