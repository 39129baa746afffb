package store

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/wire"
)

// A scanPage decodes as a wire.ScanResponse does, but leaves keys and values
// where they are. The generated code's three allocations a key cost as much as
// all of the server's work, on a gateway that is waiting to start.
type scanPage struct{ *wire.ScanResponse }

// The tags of ScanResponse.ops, Op.key and Op.value.
const (
	opsTag   = 2<<3 | byte(protowire.BytesType)
	keyTag   = 1<<3 | byte(protowire.BytesType)
	valueTag = 2<<3 | byte(protowire.BytesType)
)

func (p scanPage) UnmarshalVT(data []byte) error {
	var spare []wire.Op
	for len(data) > 0 {
		encoded, rest, ok := cutBytes(data, opsTag)
		if !ok {
			_, _, n := protowire.ConsumeField(data)
			if n < 0 {
				return errors.New("malformed scan page")
			}
			if err := p.ScanResponse.UnmarshalVT(data[:n]); err != nil {
				return err
			}
			data = data[n:]
			continue
		}
		if len(spare) == 0 {
			spare = make([]wire.Op, min(1+len(p.Ops), 1024))
		}
		op := &spare[0]
		op.Key, encoded, _ = cutBytes(encoded, keyTag)
		op.Value, encoded, _ = cutBytes(encoded, valueTag)
		if err := op.UnmarshalVT(encoded); err != nil { // normally nothing is left
			return err
		}
		p.Ops, spare, data = append(p.Ops, op), spare[1:], rest
	}
	return nil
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
