package gateway

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/validate"
)

// The outline of a put has its request id, its documents' ids and whether it only sets expiries. That is enough to refuse
// it, and far cheaper than decoding it. A body that can't be parsed has no outline, and is left for its decoder to refuse.

func outlineJSON(data []byte) *picketv1.PutDocumentsRequest {
	var outline struct {
		Documents documentIDs `json:"documents"`
		RequestID string      `json:"requestId,case:ignore"` // which also takes request_id
		Load      struct {
			OnlyExpiries bool `json:"onlyExpiries,case:ignore"`
		} `json:"load"`
	}
	if json.Unmarshal(data, &outline, jsontext.AllowDuplicateNames(true)) != nil {
		return nil
	}
	load := &picketv1.Load{OnlyExpiries: outline.Load.OnlyExpiries}
	return &picketv1.PutDocumentsRequest{Documents: outline.Documents, RequestId: outline.RequestID, Load: load}
}

// documentIDs has no more documents than a request may, and only the id of each.
type documentIDs []*picketv1.Document

func (d *documentIDs) add(id string) {
	if len(*d) < validate.MaxItems {
		*d = append(*d, &picketv1.Document{Id: id})
	}
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (d *documentIDs) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	if in.PeekKind() != '[' {
		return in.SkipValue()
	}
	_, err := in.ReadToken()
	for err == nil && in.PeekKind() != ']' {
		var doc struct {
			ID string `json:"id"`
		}
		err = json.UnmarshalDecode(in, &doc)
		d.add(doc.ID)
	}
	if err == nil {
		_, err = in.ReadToken()
	}
	return err
}

// The numbers of PutDocumentsRequest's fields, of Document's, and of Load's.
const (
	fieldDocuments, fieldRequestID, fieldLoad = 1, 2, 4
	fieldID                                   = 1
	fieldOnlyExpiries                         = 4
)

func outlineBinary(data []byte) *picketv1.PutDocumentsRequest {
	req := &picketv1.PutDocumentsRequest{Load: &picketv1.Load{}}
	isSound := eachField(data, func(number protowire.Number, value []byte) {
		value, _ = protowire.ConsumeBytes(value)
		switch number {
		case fieldRequestID:
			req.RequestId = string(value)
		case fieldLoad:
			flag, _ := protowire.ConsumeVarint(lastField(value, fieldOnlyExpiries))
			req.Load.OnlyExpiries = req.Load.OnlyExpiries || flag != 0
		case fieldDocuments:
			id, _ := protowire.ConsumeString(lastField(value, fieldID))
			(*documentIDs)(&req.Documents).add(id)
		}
	})
	if !isSound {
		return nil
	}
	return req
}

func lastField(data []byte, wanted protowire.Number) (last []byte) {
	eachField(data, func(number protowire.Number, value []byte) {
		if number == wanted {
			last = value
		}
	})
	return last
}

// eachField passes each field's value as it is encoded, and reports whether the message is sound.
func eachField(data []byte, visit func(protowire.Number, []byte)) bool {
	for len(data) > 0 {
		number, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return false
		}
		_, _, tagSize := protowire.ConsumeTag(data)
		visit(number, data[tagSize:size])
		data = data[size:]
	}
	return true
}
