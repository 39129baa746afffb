package apijson

import (
	"bytes"
	"cmp"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"

	"larkmoor.example/picket/internal/schema/validate"
)

// Count counts the values that are costly to decode, up to any damage: objects, the strings in lists, and all that is
// inside a map's values. The other values take several bytes each, and decode to few.
func Count(data []byte, of protoreflect.MessageDescriptor) validate.Census {
	c := newCounter(data)
	c.values(of, nil)
	return c.Census
}

// CountAll counts every value of JSON that is no message of the API, up to any damage.
func CountAll(data []byte) validate.Census {
	c := newCounter(data)
	for c.ok() {
		c.all()
	}
	return c.Census
}

type counter struct {
	*jsontext.Decoder
	validate.Census
	damage error
}

func newCounter(data []byte) *counter {
	return &counter{Decoder: jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))}
}

func (c *counter) ok() bool { return c.damage == nil && c.Err == nil }

func (c *counter) next() (token jsontext.Token) {
	if c.ok() {
		token, c.damage = c.ReadToken()
	}
	return token
}

// part reads and counts a token.
func (c *counter) part() jsontext.Kind {
	kind := c.next().Kind()
	if c.ok() {
		c.Count(c.StackDepth())
	}
	return kind
}

// more reports whether the current object or list goes on, and otherwise reads its end.
func (c *counter) more() bool {
	if kind := c.PeekKind(); kind == '}' || kind == ']' || kind == 0 {
		c.next()
		return false
	}
	return c.ok()
}

// values counts a field's message or string, or a list of them. For a string, of is nil. For an item, field is.
func (c *counter) values(of protoreflect.MessageDescriptor, field protoreflect.FieldDescriptor) {
	switch kind := c.PeekKind(); {
	case kind == '[' && field != nil:
		c.next()
		for length := 1; c.more(); length++ {
			if c.StackDepth() == 2 {
				c.CheckList(field, length)
			}
			c.values(of, nil)
		}
	case kind == '{' && of != nil:
		for c.part(); c.more(); {
			name := c.next().String()
			c.field(cmp.Or(of.Fields().ByJSONName(name), of.Fields().ByTextName(name)))
		}
	default:
		c.all()
	}
}

func (c *counter) field(f protoreflect.FieldDescriptor) {
	switch {
	case !c.ok():
	case f != nil && f.IsMap() && c.PeekKind() == '{':
		for c.next(); c.more(); c.all() {
			c.next() // an entry is one part, as in binary
		}
	case f == nil || f.IsMap(): // Unmarshal may take an unknown field apart before it refuses it
		c.all()
	case f.Message() != nil || f.IsList() && f.Kind() == protoreflect.StringKind:
		c.values(f.Message(), f)
	default:
		c.damage = c.SkipValue()
	}
}

// all counts each token of one value.
func (c *counter) all() {
	for depth := c.StackDepth(); c.ok(); {
		if c.part(); c.StackDepth() == depth {
			return
		}
	}
}
