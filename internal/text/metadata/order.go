package metadata

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"
	"sync"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
)

// MaxSortedTexts bounds the different texts that one shard puts in order for one search. It has only their hashes at
// hand, and must read each from its document.
const MaxSortedTexts = 10_000

// sortedBytes is how much of a text decides its place.
const sortedBytes = 256

// An Order sorts documents by their values for one key. Under the zero Order they all tie.
type Order struct {
	Key        string
	Descending bool
}

// ParseOrder reads "KEY:asc" or "KEY:desc". The key may have colons of its own.
func ParseOrder(text string) (Order, error) {
	at := strings.LastIndexByte(text, ':')
	if direction := text[at+1:]; at > 0 && (direction == "asc" || direction == "desc") {
		return Order{Key: text[:at], Descending: direction == "desc"}, nil
	}
	return Order{}, fmt.Errorf(`sort is %.80q; it must be a key of metadata and a direction, as in "opened:desc" or "claimant:asc"`, text)
}

// A SortKey is a document's place in an Order. Its first byte is a class, and it is empty if the document has no value.
type SortKey []byte

// The classes come in this order, whatever the direction. So a stray "n/a" doesn't head a list of the newest.
const (
	classUnknown = iota
	classOrdered
	classText
	classAbsent
)

// UnknownKey is for a value that a shard can't read. It goes first, so that the gateway gets to see it.
var UnknownKey = SortKey{classUnknown}

func (k SortKey) class() byte {
	if len(k) == 0 {
		return classAbsent
	}
	return k[0]
}

// Compare is negative if a goes before b.
func (o Order) Compare(a, b SortKey) int {
	switch {
	case a.class() != b.class():
		return cmp.Compare(a.class(), b.class())
	case o.Descending:
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// KeyOf returns the place of a document with these values, which is that of the one that goes first.
func (o Order) KeyOf(values []string) (first SortKey) {
	for _, text := range values {
		if key := SortKeyOf(text); o.Compare(key, first) < 0 {
			first = key
		}
	}
	return first
}

// AppendSortKey appends the key of a number or a date. All its spellings have the same.
func (v Value) AppendSortKey(dst SortKey) SortKey {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(dst, classOrdered), v.Hi), v.Lo)
}

type collator struct {
	*collate.Collator
	buffer collate.Buffer
}

var collators = sync.Pool{New: func() any { return &collator{Collator: collate.New(language.Und, collate.Loose)} }}

// SortKeyOf returns the key of one value. Text is in Unicode's default order, without regard to case or accents.
func SortKeyOf(text string) SortKey {
	if v := ValueOf([]byte(text)); v.Ordered() {
		return v.AppendSortKey(nil)
	}
	if text = strings.TrimSpace(text); text == "" {
		return nil
	}
	c := collators.Get().(*collator)
	defer collators.Put(c)
	c.buffer.Reset()
	return append(SortKey{classText}, c.KeyFromString(&c.buffer, text[:min(len(text), sortedBytes)])...)
}

// MaxFacetedValues bounds the different values that one shard lists for a search's facets.
const MaxFacetedValues = 250_000
