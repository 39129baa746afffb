package source

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/apijson"
)

// decodePlain reads a line as apijson would, or returns false. Only the chunks
// bypass protojson, whose reflection costs most of an import of vectors.
func decodePlain(line []byte) (*picketv1.Document, bool) {
	var plain struct {
		Chunks []*struct {
			Text     string         `json:"text"`
			Vector   []float32      `json:"vector"`
			Metadata jsontext.Value `json:"metadata"`
		} `json:"chunks"`
		Rest jsontext.Value `json:",embed"`
	}
	doc := &picketv1.Document{}
	if json.Unmarshal(line, &plain, json.RejectUnknownMembers(true)) != nil || apijson.Unmarshal(plain.Rest, doc) != nil {
		return nil, false
	}
	mayHoldNull := bytes.Contains(line, []byte("null"))
	for _, chunk := range plain.Chunks {
		if chunk == nil || mayHoldNull && slices.Contains(chunk.Vector, 0) { // a null in a vector has become 0
			return nil, false
		}
		metadata, err := apijson.ChunkMetadata(chunk.Metadata)
		if err != nil {
			return nil, false
		}
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: chunk.Text, Vector: chunk.Vector, Metadata: metadata})
	}
	return doc, true
}
