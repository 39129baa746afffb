package validate

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// MaxParts bounds a request's messages and the items of its lists together. Two bytes can
	// decode to two hundred, so the limit on bytes alone would allow gigabytes.
	MaxParts = 2_000_000
	// MaxDepth bounds how far a request's messages lie inside one another. None that is valid comes near it.
	MaxDepth = 32
)

// A Census counts the parts of a request that has not been decoded. Whoever counts stops once Err is set.
type Census struct {
	Parts int
	// Err says which limit the request has passed.
	Err error
}

// Count notes one part, which lies inside so many others.
func (c *Census) Count(depth int) {
	switch c.Parts++; {
	case c.Err != nil:
	case c.Parts > MaxParts:
		c.Err = fmt.Errorf("its lists have more than %d items in all", MaxParts)
	case depth > MaxDepth:
		c.Err = fmt.Errorf("it is nested more than %d deep", MaxDepth)
	}
}

// CheckList notes that one of the request's own lists has reached some length. A preview's write takes more.
func (c *Census) CheckList(list protoreflect.FieldDescriptor, length int) {
	if c.Err != nil || length <= MaxItems {
		return
	}
	switch list.FullName() {
	case "picket.v1.PutDocumentsRequest.documents", "picket.v1.RetractDocumentsRequest.retractions",
		"picket.v1.SetExpiryRequest.document_ids", "picket.v1.WritePermissionsRequest.changes":
		c.Err = fmt.Errorf("%s has too many items; a request takes 1 to %d", list.Name(), MaxItems)
	}
}

// CountBinary counts the messages, and the strings in lists, of a protobuf message, up to any damage.
func CountBinary(data []byte, of protoreflect.MessageDescriptor) (c Census) {
	c.countBinary(data, of, 0)
	return c
}

func (c *Census) countBinary(data []byte, of protoreflect.MessageDescriptor, depth int) {
	var lengths map[protowire.Number]int
	if depth == 0 {
		lengths = map[protowire.Number]int{}
	}
	for len(data) > 0 && c.Err == nil {
		number, kind, n := protowire.ConsumeField(data)
		if n < 0 {
			return
		}
		encoded, field := data[:n], of.Fields().ByNumber(number)
		if data = data[n:]; field == nil || kind != protowire.BytesType {
			continue
		}
		if field.IsList() && lengths != nil {
			lengths[number]++
			c.CheckList(field, lengths[number])
		}
		if field.IsList() || field.Message() != nil {
			c.Count(depth + 1)
		}
		if field.Message() != nil {
			_, _, tag := protowire.ConsumeTag(encoded)
			inner, _ := protowire.ConsumeBytes(encoded[tag:])
			c.countBinary(inner, field.Message(), depth+1)
		}
	}
}
