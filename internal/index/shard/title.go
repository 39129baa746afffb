package shard

import (
	"maps"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/text/metadata"
)

// A row's words are those of its chunk and of its document's title, unless the title is withheld. When that changes,
// or which of its metadata is withheld, the document gets new rows, as a new version does, and the old ones are erased.
//
// Only a gateway's verdict changes rows, and gateways pace those. A retraction, which nothing paces, costs what it retracts.
// It leaves the title and the values in doubt, but they stay indexed: until the verdict, gateways take every shard for a
// stale one, and tell it what to leave out (withheld.go). Nearly every doubt ends with nothing withheld, and so with no work.

// untitledTerm is among the metadata of a slot whose rows were made without the title. So merges, restarts and copies
// keep that fact with the rows. No filter can name it, since its key is not UTF-8.
var untitledTerm = metadata.TermOf([]byte("\xffuntitled"), nil)

func isUntitled(c *catalog.Catalog, slot uint32) bool {
	column := c.Dictionary.Find(untitledTerm.Field) // most catalogs have none
	return column != nil && slices.Contains(c.TermsOf(slot), column.Numbers.Start)
}

// withheldField is that of a like term, whose value stands for the metadata that the slot's terms were made without.
var withheldField = metadata.FieldOf([]byte("\xffwithheld"))

// leadingField is that of a third, whose value counts the retracted chunks before the first that is served. The terms of a
// document's metadata are stored with that one, so it is erased only after the document has got new rows.
var leadingField = metadata.FieldOf([]byte("\xffleading"))

// leadingChunks returns those chunks.
func (u Update) leadingChunks() []uint32 {
	retracted, n := u.Version.RetractedChunks, 0
	for n < len(retracted) && retracted[n] == uint32(n) {
		n++
	}
	return retracted[:n]
}

// isLeading reports whether a row is one of those, which are made without words.
func (seg *segment) isLeading(row uint32) bool {
	slot := seg.SlotOf(row)
	return uint64(row-seg.RowsOf(slot).Start) < seg.omission(slot).leading
}

// An omission tells what rows were made without. It is zero for nearly all.
type omission struct {
	title   bool
	values  metadata.Value
	leading uint64
}

// withholds reports whether any of the title or the metadata is left out.
func (o omission) withholds() bool { return o.title || o.values != metadata.Value{} }

// omission is that of new rows.
func (u Update) omission() omission {
	check := u.Version.TitleCheck
	o := omission{title: check.GetRetracted() || check.GetDoubted(), leading: uint64(len(u.leadingChunks()))}
	if values := u.withheldValues(); values != (markset.Values{}) {
		o.values = metadata.ValueOf(strconv.AppendBool([]byte(values.Exact), values.Phrases))
	}
	return o
}

// withheldValues leaves out those that are only yet to be compared.
func (u Update) withheldValues() markset.Values {
	values := keys.WithheldValues(u.Doc, u.Version)
	values.All = false
	return values
}

// keeps reports whether rows of the update's content will do, if they were made with some omission.
func (u Update) keeps(made omission) bool {
	wanted := u.omission()
	if keys.Unmarked(u.Version) { // the verdict is still to come
		wanted.leading = min(wanted.leading, made.leading)
	}
	return made == wanted
}

func (seg *segment) omission(slot uint32) omission { return omissionOf(seg.Catalog, slot) }

func omissionOf(c *catalog.Catalog, slot uint32) omission {
	return omission{isUntitled(c, slot), valueIn(c, slot, withheldField), valueIn(c, slot, leadingField).Lo}
}

// valueIn returns a slot's value for one of those fields, or zero.
func valueIn(c *catalog.Catalog, slot uint32, field metadata.Field) metadata.Value {
	if column := c.Dictionary.Find(field); column != nil {
		for _, number := range c.TermsOf(slot) {
			if isAmong(number, column.Numbers) {
				return c.Dictionary.Values[number]
			}
		}
	}
	return metadata.Value{}
}

// readIndexed returns what is indexed of an update's content, and the terms of its metadata.
func (s *Shard) readIndexed(u Update) (content.Blob, []metadata.Term, error) {
	blob, err := s.source.Read(u.content())
	if err != nil {
		return nil, nil, err
	}
	terms := make([]metadata.Term, 0, 16)
	o := u.omission()
	if o.title {
		terms = append(terms, untitledTerm)
	}
	if o.values != (metadata.Value{}) {
		terms = append(terms, metadata.Term{Field: withheldField, Value: o.values})
	}
	if o.leading > 0 {
		terms = append(terms, metadata.Term{Field: leadingField, Value: metadata.Value{Lo: o.leading, Spelling: 1}})
	}
	blob = blob.Without(content.Omission{Title: o.title, Values: u.withheldValues()}, nil)
	return blob, blob.AppendTerms(terms), nil
}

// textOf reads the title and the text from which a row was made, and reports whether it could.
func (s *Shard) textOf(seg *segment, row uint32) (title, text string, ok bool) {
	title, text, ok = s.source.Text(seg.ChunkAt(row))
	if isUntitled(seg.Catalog, seg.SlotOf(row)) {
		title = ""
	}
	return title, text, ok
}

// indexedValues takes a document's stored metadata, which may not be erased yet, and leaves what its slot was made with.
func indexedValues(c *catalog.Catalog, slot uint32, values map[string]string, lists metadata.Lists) (map[string]string, metadata.Lists) {
	if omissionOf(c, slot) == (omission{}) {
		return values, lists
	}
	indexed := c.AppendTerms(nil, slot)
	slices.SortFunc(indexed, metadata.Term.Compare)
	isLeftOut := func(key, value string) bool {
		_, found := slices.BinarySearchFunc(indexed, metadata.TermOf([]byte(key), []byte(value)), metadata.Term.Compare)
		return !found
	}
	maps.DeleteFunc(values, isLeftOut)
	for key, list := range lists {
		lists[key] = metadata.List(slices.DeleteFunc(metadata.Items(list), func(item string) bool { return isLeftOut(key, item) })...)
	}
	return values, lists
}
