package content

import (
	"bytes"
	"slices"

	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
)

// An erasure takes withheld text out of the label, and out of the own metadata of the chunks that it lists.
//
// A chunk's value is overwritten where it lies, by a list of empty items, which a chunk's metadata is read without. So no
// chunk changes its length, which the seal of the vectors covers, and replicas come to the same bytes in whichever order
// they apply erasures and blank chunks.

// Erased returns the blob as an erasure, which may be nil, leaves it: b itself if it has nothing to lose, and otherwise a copy.
func (b Blob) Erased(e *wire.LabelErasure) Blob {
	omission, isCopy := OmissionOf(e), false
	b = b.Without(omission, e.GetSeal())
	for _, chunk := range e.GetChunks() {
		i := int(chunk.Position)
		left, isChanged := b.bodyWithout(i, omission.Values)
		if !isChanged {
			continue
		}
		if !isCopy {
			b, isCopy = slices.Clone(b), true
		}
		_, body, seal := b.chunk(i)
		copy(body, left)
		copy(seal, chunk.Seal)
		start, stop, flag := b.span(i)
		putChecksum(b.seed(i, flag), b[start:stop])
	}
	return b
}

// IsErased reports whether the blob has nothing to lose by an erasure, which may be nil.
func (b Blob) IsErased(e *wire.LabelErasure) bool {
	omission := OmissionOf(e)
	return b.Lacks(omission) && !slices.ContainsFunc(e.GetChunks(), func(chunk *wire.ChunkSeal) bool {
		_, isChanged := b.bodyWithout(int(chunk.Position), omission.Values)
		return isChanged
	})
}

// SealErasure sets an erasure's seals, with the secret that sealed the blob. It drops the chunks that are blank.
func (s *Sealer) SealErasure(b Blob, e *wire.LabelErasure) error {
	key, omission := b.Key(), OmissionOf(e)
	label, _ := parseLabel(b.label())
	m := s.sealedBy(key, labelPosition, label.sealed, label.seal)
	if m == nil {
		return ErrBadSeal
	}
	defer m.release()
	e.Seal = slices.Clone(m.seal(key, labelPosition, b.labelWithout(omission)))
	e.Chunks = slices.DeleteFunc(e.Chunks, func(chunk *wire.ChunkSeal) bool { return !b.hasBody(int(chunk.Position)) })
	for _, chunk := range e.Chunks {
		_, body, seal := b.chunk(int(chunk.Position))
		if !m.sealsBody(key, chunk.Position, body, seal) {
			return ErrBadSeal
		}
		left, _ := b.bodyWithout(int(chunk.Position), omission.Values)
		chunk.Seal = slices.Clone(m.seal(key, chunk.Position, left))
	}
	return nil
}

func (b Blob) hasBody(i int) bool { return i < b.Chunks() && !b.IsBlank(i) }

// bodyWithout returns a copy of the body of chunk i, with some values of its metadata overwritten.
func (b Blob) bodyWithout(i int, values markset.Values) (left []byte, isChanged bool) {
	if !b.hasBody(i) {
		return nil, false
	}
	_, body, _ := b.chunk(i)
	left = slices.Clone(body)
	own, _ := cutBody(left)
	rest := own.encoded
	for range own.count {
		var value []byte
		_, rest, _ = cutString(rest)
		value, rest, _ = cutString(rest)
		if len(value) > 0 && !isMarked(value) && values.Has(string(value)) {
			clear(value)
			value[0] = mark
		}
	}
	return left, !bytes.Equal(left, body)
}
