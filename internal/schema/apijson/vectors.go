package apijson

import (
	"bytes"
	"errors"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// unmarshalVectorsApart reads a message's vectors itself, and leaves only the rest to protojson, which allocates for
// each number. It reports false if there is no vector, or anything is unusual or wrong. The caller then reads all of
// the JSON in the slow way, so errors don't depend on this.
func unmarshalVectorsApart(data []byte, m proto.Message) bool {
	var lists []string
	switch m.(type) {
	case *picketv1.SearchRequest:
	case *picketv1.Document:
		lists = []string{"chunks"}
	case *picketv1.PutDocumentsRequest:
		lists = []string{"documents", "chunks"}
	default:
		return false
	}
	if !bytes.Contains(data, []byte(`"vector"`)) {
		return false
	}
	c := vectorCutter{data: data, tokens: jsontext.NewDecoder(bytes.NewBuffer(data))}
	if c.readObject(lists) != nil || unmarshal(append(c.rest, data[c.copied:]...), m) != nil {
		return false
	}
	switch m := m.(type) {
	case *picketv1.SearchRequest:
		m.Vector = c.vectors[0]
	case *picketv1.Document:
		c.giveVectorsTo(m)
	case *picketv1.PutDocumentsRequest:
		for _, doc := range m.Documents {
			c.giveVectorsTo(doc)
		}
	}
	return true
}

// A vectorCutter splits JSON into its vectors and the rest.
type vectorCutter struct {
	data   []byte
	tokens *jsontext.Decoder
	// rest is data[:copied], with empty vectors.
	rest   []byte
	copied int
	// vectors has an entry, which may be nil, for each object that could have one.
	vectors [][]float32
}

var errUnusual = errors.New("the JSON has an unusual shape")

func (c *vectorCutter) expect(kind jsontext.Kind) error {
	if token, err := c.tokens.ReadToken(); err != nil || token.Kind() != kind {
		return errUnusual
	}
	return nil
}

// readObject takes the names of the lists that lead from the next object to those that have vectors.
func (c *vectorCutter) readObject(lists []string) error {
	if len(lists) == 0 {
		c.vectors = append(c.vectors, nil)
	}
	if err := c.expect('{'); err != nil {
		return err
	}
	for c.tokens.PeekKind() == '"' {
		name, err := c.tokens.ReadToken()
		switch {
		case err != nil:
		case len(lists) == 0 && name.String() == "vector":
			err = c.readVector()
		case len(lists) > 0 && name.String() == lists[0]:
			err = c.readList(lists[1:])
		default:
			err = c.tokens.SkipValue()
		}
		if err != nil {
			return err
		}
	}
	return c.expect('}')
}

func (c *vectorCutter) readList(lists []string) error {
	if err := c.expect('['); err != nil {
		return err
	}
	for c.tokens.PeekKind() == '{' {
		if err := c.readObject(lists); err != nil {
			return err
		}
	}
	return c.expect(']')
}

func (c *vectorCutter) readVector() error {
	value, err := c.tokens.ReadValue()
	if err != nil || value.Kind() != '[' || string(value) == "[]" {
		return err // protojson judges what is left in place
	}
	// The value is valid JSON, so if every piece is a number, those are its items.
	comma := []byte{','}
	vector := make([]float32, 0, bytes.Count(value, comma)+1)
	for piece := range bytes.SplitSeq(value[1:len(value)-1], comma) {
		x, err := strconv.ParseFloat(string(bytes.TrimSpace(piece)), 32)
		if err != nil {
			return err
		}
		vector = append(vector, float32(x))
	}
	end := int(c.tokens.InputOffset())
	c.rest = append(append(c.rest, c.data[c.copied:end-len(value)]...), "[]"...)
	c.vectors[len(c.vectors)-1], c.copied = vector, end
	return nil
}

func (c *vectorCutter) giveVectorsTo(doc *picketv1.Document) {
	for _, chunk := range doc.Chunks {
		chunk.Vector, c.vectors = c.vectors[0], c.vectors[1:]
	}
}
