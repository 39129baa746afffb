package validate

import (
	"fmt"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// BinaryUTF8 returns an error that names the first string of a protobuf message that isn't UTF-8. The library's doesn't
// say where that is, which leaves a caller to search a batch of thousands.
func BinaryUTF8(data []byte, of protoreflect.MessageDescriptor) error {
	if path := findBadString(data, of, 0); path != "" {
		return fmt.Errorf("%s is not Unicode: it has bytes that aren't UTF-8, as when text is cut inside a character", path[1:])
	}
	return nil
}

// findBadString returns a path that begins with a dot, or nothing.
func findBadString(data []byte, of protoreflect.MessageDescriptor, depth int) string {
	seen := map[protowire.Number]int{}
	for len(data) > 0 && depth <= MaxDepth {
		number, kind, n := protowire.ConsumeField(data)
		if n < 0 {
			break
		}
		encoded, field := data[:n], of.Fields().ByNumber(number)
		if data = data[n:]; field == nil || kind != protowire.BytesType {
			continue
		}
		_, _, tag := protowire.ConsumeTag(encoded)
		value, _ := protowire.ConsumeBytes(encoded[tag:])
		var below string
		if field.Message() != nil {
			below = findBadString(value, field.Message(), depth+1)
		}
		switch {
		case below == "" && (field.Kind() != protoreflect.StringKind || utf8.Valid(value)):
			seen[number]++
		case field.IsList():
			return fmt.Sprintf(".%s[%d]%s", field.Name(), seen[number], below)
		default:
			return fmt.Sprintf(".%s%s", field.Name(), below)
		}
	}
	return ""
}
