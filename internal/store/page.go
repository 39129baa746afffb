package store

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/schema/wire"
)

// A scanPage is a wire.ScanResponse whose ops are decoded on demand, with their keys and values left where
// they are. The generated code's three allocations a key cost as much as all of the server's work, on a
// gateway that is waiting to start.
type scanPage struct {
	wire.ScanResponse
	encoded []byte
	count   int // of ops
}

// The tags of ScanResponse.ops, Op.key and Op.value.
const (
	opsTag   = 2<<3 | byte(protowire.BytesType)
	keyTag   = 1<<3 | byte(protowire.BytesType)
	valueTag = 2<<3 | byte(protowire.BytesType)
)

// UnmarshalVT decodes all but the ops.
func (p *scanPage) UnmarshalVT(data []byte) error {
	p.encoded = data
	for len(data) > 0 {
		if _, rest, ok := cutBytes(data, opsTag); ok {
			p.count, data = p.count+1, rest
			continue
		}
		_, _, n := protowire.ConsumeField(data)
		if n < 0 {
			return errors.New("malformed scan page")
		}
		if err := p.ScanResponse.UnmarshalVT(data[:n]); err != nil {
			return err
		}
		data = data[n:]
	}
	return nil
}

// inPieces calls each with so many ops at a time. The next piece overwrites them, but not their keys and values.
func (p *scanPage) inPieces(size int, each func([]*wire.Op) error) error {
	room, piece := make([]wire.Op, size), make([]*wire.Op, 0, size)
	for data, left := p.encoded, p.count; left > 0; {
		encoded, rest, ok := cutBytes(data, opsTag)
		if !ok {
			_, _, n := protowire.ConsumeField(data) // UnmarshalVT has checked it
			data = data[n:]
			continue
		}
		op := &room[len(piece)]
		*op = wire.Op{}
		op.Key, encoded, _ = cutBytes(encoded, keyTag)
		op.Value, encoded, _ = cutBytes(encoded, valueTag)
		if err := op.UnmarshalVT(encoded); err != nil { // normally nothing is left
			return err
		}
		piece, data, left = append(piece, op), rest, left-1
		if len(piece) == size || left == 0 {
			if err := each(piece); err != nil {
				return err
			}
			piece = piece[:0]
		}
	}
	return nil
}

// whole returns the page with all of its ops.
func (p *scanPage) whole() (*wire.ScanResponse, error) {
	return &p.ScanResponse, p.inPieces(p.count, func(ops []*wire.Op) error {
		p.Ops = append(ops, p.Ops...)
		return nil
	})
}

// cutBytes takes the first field off the data, if it is whole and has that tag.
func cutBytes(data []byte, tag byte) (field, rest []byte, ok bool) {
	if len(data) == 0 || data[0] != tag {
		return nil, data, false
	}
	field, n := protowire.ConsumeBytes(data[1:])
	if n < 0 {
		return nil, data, false
	}
	return field[:len(field):len(field)], data[1+n:], true
}
