// Package metadata says what a document's metadata means to a filter.
//
// Metadata is stored as text, exactly as it was given, and a value's type follows from how it is written: "1200.50" is
// a number, "2026-03-01" is a date, and anything else is only text. So no key has a declared type that one document
// could set for others, and no error depends on what is stored.
//
// Each value becomes a Term, and terms are ordered so that every condition is a few intervals of them. Shards look
// those up in sorted columns, and the gateway tests the same intervals against sealed content.
package metadata

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
)

// A Field stands for a key, as 128 bits of its SHA-256. It is stored format.
type Field struct{ Hi, Lo uint64 }

// FieldOf returns the field of a key.
func FieldOf(key []byte) Field {
	sum := sha256.Sum256(key)
	return Field{binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:])}
}

// Compare orders fields, in no useful way.
func (f Field) Compare(other Field) int {
	if f.Hi != other.Hi {
		return cmp.Compare(f.Hi, other.Hi)
	}
	return cmp.Compare(f.Lo, other.Lo)
}

// A Value stands for one text, and sorts numbers and dates by what they mean. It is stored format.
type Value struct {
	// The top two bits of Hi are the kind. The rest and Lo hold a number or a date exactly, or a hash of other text.
	Hi, Lo uint64
	// Spelling is a hash of the text, which tells "7" from "007". It is never firstSpelling or lastSpelling.
	Spelling uint64
}

// The kinds of value, in their order.
const (
	kindText uint64 = iota << 62
	kindDate
	kindNegative
	kindPositive // and zero

	// payload is the part of Hi below the kind.
	payload = 1<<62 - 1
)

const firstSpelling, lastSpelling = 0, math.MaxUint64

// ValueOf returns the value of a text.
func ValueOf(text []byte) Value {
	sum := sha256.Sum256(text)
	text = bytes.TrimSpace(text)
	v, ok := parseNumber(text)
	if !ok {
		v, ok = parseDate(text)
	}
	if !ok {
		v = Value{Hi: kindText | binary.BigEndian.Uint64(sum[8:])&payload, Lo: binary.BigEndian.Uint64(sum[16:])}
	}
	return v.spelt(binary.BigEndian.Uint64(sum[:])>>1 | 1)
}

func (v Value) spelt(spelling uint64) Value { return Value{v.Hi, v.Lo, spelling} }

// Compare orders values: text, then dates by time, then numbers by size.
func (v Value) Compare(other Value) int {
	switch {
	case v.Hi != other.Hi:
		return cmp.Compare(v.Hi, other.Hi)
	case v.Lo != other.Lo:
		return cmp.Compare(v.Lo, other.Lo)
	}
	return cmp.Compare(v.Spelling, other.Spelling)
}

// Ordered reports whether the value is a number or a date.
func (v Value) Ordered() bool { return v.Hi >= kindDate }

// A Term is one value of one key. A list gives a term for each item.
type Term struct {
	Field Field
	Value Value
}

// TermOf returns the term of a key and a value.
func TermOf(key, value []byte) Term { return Term{FieldOf(key), ValueOf(value)} }

// Compare orders terms by field, and then by value.
func (t Term) Compare(other Term) int {
	if t.Field != other.Field {
		return t.Field.Compare(other.Field)
	}
	return t.Value.Compare(other.Value)
}

// Hash is for tables that can bear a collision.
func (t Term) Hash() uint64 { return t.Field.Lo + t.Value.Spelling }
