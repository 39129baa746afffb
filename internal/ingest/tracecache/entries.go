package tracecache

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/traces"
)

// An entry is all that the cache has of one id. The zero entry stands for none.
type entry struct {
	record *picketv1.StoredDocument
	// number stands for the id in postings.
	number uint32
	// text has the traces of the document's text, or is nil. They are those of the record with the same stamp.
	text  *picketv1.StoredDocument
	stamp stamp
}

// A stamp stands for the text of a record.
type stamp [16]byte

// stampOf goes by the digest where there is one, since that means the same text in any cluster and history.
// A version number does so only until the cache starts over.
func (d *database) stampOf(doc *picketv1.StoredDocument) stamp {
	if len(doc.GetDigest()) > 0 && len(doc.GetRetractedChunks()) == 0 {
		return stampOfDigest(doc.GetDigest())
	}
	text := fmt.Append(nil, d.state.Listing, doc.GetVersion(), doc.GetRetracted(), doc.GetWithdrawn(), doc.GetRetractedChunks())
	return xxh3.Hash128(append(text, doc.GetSketch()...)).Bytes()
}

func stampOfDigest(digest []byte) stamp { return xxh3.Hash128(digest).Bytes() }

func (e entry) lacksText() bool {
	return isFile(e.record) && e.text == nil && traces.NeedsText(e.record)
}

func (e entry) traces() traces.Stored {
	if !isFile(e.record) {
		return traces.Stored{}
	}
	doc := e.record
	return traces.OfRecord(&picketv1.StoredDocument{
		Version: doc.GetVersion(), Retracted: doc.GetRetracted(), Withdrawn: doc.GetWithdrawn(), RetractedChunks: doc.GetRetractedChunks(),
		Sketch: doc.GetSketch(), RetractedSketch: doc.GetRetractedSketch(), Transfers: doc.GetTransfers(),
		Traces: e.text.GetTraces(), RetractedTraces: e.text.GetRetractedTraces(), Unread: e.lacksText(),
	})
}

// postings leaves out the sample of a served file whose text is lacking, since that is about to be replaced.
func (e entry) postings() map[traceset.Trace]traces.Role {
	stored := e.traces()
	if stored.Unread && !e.record.GetWithdrawn() {
		stored.Gone = nil
	}
	return stored.Roles()
}

const numberSize, rankSize = 4, 8

func (d *database) entry(id string) (e entry, err error) {
	record, err := d.get(keyOf(recordKey, id))
	if err != nil || record == nil {
		return e, err
	}
	rest, err := d.get(keyOf(entryKey, id))
	if err != nil {
		return e, err
	} else if len(rest) < numberSize {
		return e, failure(fmt.Errorf("%q has no entry", id))
	}
	e.record, e.number = &picketv1.StoredDocument{}, binary.BigEndian.Uint32(rest)
	if e.stamp, e.text, err = parseText(rest[numberSize:]); err != nil {
		return e, err
	}
	return e, failure(e.record.UnmarshalVT(record))
}

func appendText(b []byte, s stamp, text *picketv1.StoredDocument) []byte {
	if text == nil {
		return b
	}
	encoded, _ := text.MarshalVT() // numbers always encode
	return append(append(b, s[:]...), encoded...)
}

func parseText(b []byte) (s stamp, text *picketv1.StoredDocument, err error) {
	if len(b) < len(s) {
		return s, nil, nil
	}
	text = &picketv1.StoredDocument{}
	return stamp(b), text, failure(text.UnmarshalVT(b[len(s):]))
}

// changedAtOnce is how many entries one batch changes.
const changedAtOnce = 2000

// change replaces some ids' entries, along with their postings. No id may come twice.
func (d *database) change(ids []string, next func(id string, old entry) (entry, error)) error {
	for some := range slices.Chunk(ids, changedAtOnce) {
		err := d.write(func(b *pebble.Batch) error {
			var postings []posting
			for _, id := range some {
				old, err := d.entry(id)
				if err != nil {
					return err
				}
				e, err := next(id, old)
				if err != nil {
					return err
				} else if e != old {
					postings = d.put(b, id, old, e, postings)
				}
			}
			// Pebble takes keys several times faster in their order.
			slices.SortFunc(postings, func(a, b posting) int { return cmp.Compare(a.rank, b.rank) })
			for _, p := range postings {
				if key := p.key(); p.roles == 0 {
					_ = b.Delete(key, nil) // only an indexed batch can fail
				} else {
					_ = b.Set(key, []byte{byte(p.roles)}, nil)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// A posting with no roles is to be deleted.
type posting struct {
	rank   uint64
	number uint32
	roles  traces.Role
}

func (p posting) key() []byte {
	key := append(make([]byte, 0, 1+rankSize+numberSize), postingKey)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, p.rank), p.number)
}

func keyOfNumber(number uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{numberKey}, number)
}

// put writes an entry, and adds the postings that change to a list.
func (d *database) put(b *pebble.Batch, id string, old, e entry, postings []posting) []posting {
	set := func(key, value []byte, isPresent bool) {
		if isPresent {
			_ = b.Set(key, value, nil) // only an indexed batch can fail
		} else {
			_ = b.Delete(key, nil)
		}
	}
	if e.number = old.number; old.record == nil {
		d.lastNumber++
		e.number = d.lastNumber
	}
	if e.record != old.record {
		record, _ := e.record.MarshalVT() // what has been decoded encodes
		set(keyOf(recordKey, id), record, e.record != nil)
		set(keyOfNumber(e.number), []byte(id), e.record != nil)
	}
	set(keyOf(entryKey, id), appendText(binary.BigEndian.AppendUint32(nil, e.number), e.stamp, e.text), e.record != nil)
	if e.lacksText() != old.lacksText() {
		set(keyOf(lackKey, id), nil, e.lacksText())
	}
	if old.record != nil && e.record != old.record {
		set(keyOf(fileKey, id), nil, false)
	}
	before, after := old.postings(), e.postings()
	for t, roles := range after {
		if before[t] != roles {
			postings = append(postings, posting{t.Rank(), e.number, roles})
		}
	}
	for t := range before {
		if after[t] == 0 {
			postings = append(postings, posting{t.Rank(), e.number, 0})
		}
	}
	return postings
}

func (d *database) findLastNumber() error {
	return d.iterate([]byte{numberKey}, func(iter *pebble.Iterator) error {
		if iter.Last() {
			d.lastNumber = binary.BigEndian.Uint32(iter.Key()[1:])
		}
		return nil
	})
}

func byID(docs []*picketv1.StoredDocument) (ids []string, of map[string]*picketv1.StoredDocument) {
	of = make(map[string]*picketv1.StoredDocument, len(docs))
	for _, doc := range docs {
		ids, of[doc.GetId()] = append(ids, doc.GetId()), doc
	}
	slices.Sort(ids)
	return slices.Compact(ids), of
}

// withRecord keeps the traces of an entry's text only if the record has the same text.
func (d *database) withRecord(old entry, doc *picketv1.StoredDocument) entry {
	if old.stamp != d.stampOf(doc) {
		old.text, old.stamp = nil, stamp{}
	}
	if !proto.Equal(old.record, doc) {
		old.record = doc
	}
	return old
}

func (d *database) putRecords(docs []*picketv1.StoredDocument) error {
	ids, of := byID(docs)
	return d.change(ids, func(id string, old entry) (entry, error) { return d.withRecord(old, of[id]), nil })
}

// putTexts takes records that were described with their traces. They may be newer than the cursor, as any record may.
func (d *database) putTexts(docs []*picketv1.StoredDocument) error {
	ids, of := byID(docs)
	return d.change(ids, func(id string, old entry) (entry, error) {
		doc := of[id]
		if doc.GetUnread() {
			return old, nil
		}
		text := &picketv1.StoredDocument{Traces: doc.GetTraces(), RetractedTraces: doc.GetRetractedTraces()}
		doc.Traces, doc.RetractedTraces = nil, nil
		e := d.withRecord(old, doc)
		e.text, e.stamp = text, d.stampOf(doc)
		return e, nil
	})
}

func (d *database) remove(ids []string) error {
	return d.change(ids, func(string, entry) (entry, error) { return entry{}, nil })
}

func (d *database) removeUnless(keep func(root, id string) bool) error {
	var ids []string
	err := d.scan([]byte{recordKey}, func(name, _ []byte) error {
		id := string(name)
		if root, _, _ := strings.Cut(id, "/"); !keep(root, id) {
			ids = append(ids, id)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return d.remove(ids)
}

func (d *database) records(prefix string) (docs []*picketv1.StoredDocument, err error) {
	err = d.scan(keyOf(recordKey, prefix), func(_, value []byte) error {
		doc := &picketv1.StoredDocument{}
		docs = append(docs, doc)
		return doc.UnmarshalVT(value)
	})
	return docs, err
}

func (d *database) lackingText() (ids []string, err error) {
	err = d.scan([]byte{lackKey}, func(id, _ []byte) error {
		ids = append(ids, string(id))
		return nil
	})
	return ids, err
}

// holders lists each trace's files in the order of their ids.
func (d *database) holders(wanted traceset.Set) (map[traceset.Trace][]Holder, error) {
	found, names := map[traceset.Trace][]Holder{}, map[uint32]string{}
	err := d.iterate([]byte{postingKey}, func(iter *pebble.Iterator) (err error) {
		for _, t := range wanted {
			first := posting{rank: t.Inexact().Rank()}.key()
			for iter.SeekGE(first); iter.Valid() && bytes.HasPrefix(iter.Key(), first[:1+rankSize/2]); iter.Next() {
				other, number := traceset.OfRank(binary.BigEndian.Uint64(iter.Key()[1:])), binary.BigEndian.Uint32(iter.Key()[1+rankSize:])
				if !t.Matches(other) {
					continue
				}
				if names[number] == "" {
					if names[number], err = d.nameOf(number); err != nil {
						return err
					}
				}
				roles, err := iter.ValueAndErr()
				if err != nil {
					return err
				}
				found[t] = append(found[t], Holder{names[number], traces.Role(roles[0]), t.IsExact() && other.IsExact()})
			}
			if err := iter.Error(); err != nil { // the next seek would forget it
				return err
			}
			slices.SortStableFunc(found[t], func(a, b Holder) int { return strings.Compare(a.ID, b.ID) })
		}
		return nil
	})
	return found, err
}

func (d *database) nameOf(number uint32) (string, error) {
	id, err := d.get(keyOfNumber(number))
	if err == nil && len(id) == 0 {
		err = errors.New("a posting names no file")
	}
	return string(id), err
}
