package index

import (
	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/schema/wire"
)

var principalsField = new(wire.ShardSearchRequest).ProtoReflect().Descriptor().Fields().ByName("principals").Number()

// A requestDecoder decodes searches without copying their principals, of which some users have thousands.
type requestDecoder struct {
	principals  [][]byte
	otherFields []byte
}

// decode fills a request, which is valid until the next call and while the body is.
func (d *requestDecoder) decode(body []byte, req *wire.ShardSearchRequest) error {
	clear(d.principals) // they would keep earlier bodies alive
	d.principals, d.otherFields = d.principals[:0], d.otherFields[:0]
	for len(body) > 0 {
		number, kind, tagSize := protowire.ConsumeTag(body)
		if tagSize < 0 {
			return protowire.ParseError(tagSize)
		}
		var size int
		if number == principalsField && kind == protowire.BytesType {
			var name []byte
			name, size = protowire.ConsumeBytes(body[tagSize:])
			d.principals = append(d.principals, name)
		} else if size = protowire.ConsumeFieldValue(number, kind, body[tagSize:]); size >= 0 {
			d.otherFields = append(d.otherFields, body[:tagSize+size]...)
		}
		if size < 0 {
			return protowire.ParseError(size)
		}
		body = body[tagSize+size:]
	}
	req.Principals = d.principals
	return req.UnmarshalVT(d.otherFields)
}
