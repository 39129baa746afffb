package mirror

import (
	"maps"

	"larkmoor.example/picket/internal/consistency/access"
)

// A document's entry takes 32 bytes, which is half of what the mirror needs for it.
type document struct {
	rule
	content [8]byte // a uint64 would be aligned, and so add padding
	brief   brief
}

// A record is the rest of a document's latest version. It is zero if there is none.
type record struct {
	number    uint64
	textSince uint64
	expires   int64
	chunks    uint32
	shard     uint16
	retracted bool
	// someRetracted says that retractions has chunks of it, or its title.
	someRetracted bool
	// moved says that retractions has its present ids.
	moved bool
}

// A brief stands for a record that has small numbers and no expiry, as most do. Any other is spilled.
type brief struct{ number, chunks, shard, flags uint8 }

// A brief's flags.
const (
	neverExpires = 1 << iota
	isRetracted
	hasRetractions
	isSpilled
	hasMoved
)

func flagIf(set bool, flag uint8) uint8 {
	if set {
		return flag
	}
	return 0
}

// briefOf tries one, and keeps it only if it gives the same record back.
func briefOf(v record) brief {
	flags := flagIf(v.expires == access.Never, neverExpires) | flagIf(v.retracted, isRetracted) | flagIf(v.someRetracted, hasRetractions) |
		flagIf(v.moved, hasMoved)
	if b := (brief{uint8(v.number), uint8(v.chunks), uint8(v.shard), flags}); b.record() == v {
		return b
	}
	return brief{flags: isSpilled}
}

func (b brief) record() record {
	v := record{
		number: uint64(b.number), chunks: uint32(b.chunks), shard: uint16(b.shard),
		retracted: b.flags&isRetracted != 0, someRetracted: b.flags&hasRetractions != 0, moved: b.flags&hasMoved != 0,
	}
	if b.flags&neverExpires != 0 {
		v.expires = access.Never
	}
	return v
}

// setRecord needs the lock of the document's shard.
func (s *state) setRecord(name []byte, d *document, v record) {
	wasSpilled := d.brief.flags == isSpilled
	if d.brief = briefOf(v); d.brief.flags == isSpilled {
		s.spilled.set(name, v)
	} else if wasSpilled {
		s.spilled.set(name, record{})
	}
}

func (s *state) record(i id, d *document) record {
	if d.brief.flags != isSpilled {
		return d.brief.record()
	}
	v, _ := s.spilled.row(s.spilled.find(s.documents.name(i)))
	return *v
}

func (s *state) recordOf(doc string) record {
	i := s.document(doc)
	d, _ := s.documents.row(i)
	return s.record(i, d)
}

// retractions holds, by the document's name, what few documents have. Its exported fields are saved.
type retractions struct {
	Chunks map[string][]uint32
	Titles map[string]Title
	// PresentIDs has those of a feed's old ids.
	PresentIDs map[string][]string
	// ValuesChanged is the highest that any of the titles has had.
	ValuesChanged uint64
	// Unmarked is no part of any recheck: see Mirror.Unmarked.
	Unmarked map[string]bool
	// Relabellings is none either.
	Relabellings relabellings
	resaves      resaves
	// shared says that a checkpoint has the same maps, so they must be copied before they change.
	shared bool
}

func (r *retractions) note(doc []byte, chunks []uint32, title Title, unmarked bool, present []string) {
	isListed := r.Chunks[string(doc)] != nil || r.Titles[string(doc)] != Title{} || r.Unmarked[string(doc)] || r.PresentIDs[string(doc)] != nil
	if !isListed && len(chunks) == 0 && title == (Title{}) && !unmarked && len(present) == 0 {
		return
	}
	if r.shared {
		r.Chunks, r.Titles, r.Unmarked, r.shared = maps.Clone(r.Chunks), maps.Clone(r.Titles), maps.Clone(r.Unmarked), false
		r.PresentIDs = maps.Clone(r.PresentIDs)
	}
	setOrDelete(&r.PresentIDs, doc, present, len(present) > 0)
	setOrDelete(&r.Chunks, doc, chunks, len(chunks) > 0)
	setOrDelete(&r.Titles, doc, title, title != Title{})
	setOrDelete(&r.Unmarked, doc, true, unmarked)
	r.ValuesChanged = max(r.ValuesChanged, title.ValuesChanged)
}

func setOrDelete[V any](in *map[string]V, key []byte, value V, present bool) {
	switch {
	case !present:
		delete(*in, string(key))
	case *in == nil:
		*in = map[string]V{string(key): value}
	default:
		(*in)[string(key)] = value
	}
}
