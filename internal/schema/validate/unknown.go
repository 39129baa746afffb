package validate

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// AllKnown returns an error that names the first field, at any depth, that this release doesn't know.
func AllKnown(m protoreflect.Message) error {
	path, number := findUnknown(m)
	if number == 0 {
		return nil
	}
	return fmt.Errorf("%s%s has the unknown field %d, which may be a newer release's; without it the request might do more than was meant",
		m.Descriptor().Name(), path, number)
}

// findUnknown returns the path to a message that has an unknown field, and the field's number, or else 0.
func findUnknown(m protoreflect.Message) (path string, number protowire.Number) {
	if unknown := m.GetUnknown(); len(unknown) > 0 {
		number, _, _ = protowire.ConsumeTag(unknown)
		return "", number
	}
	fields := m.Descriptor().Fields()
	for i := 0; i < fields.Len() && number == 0; i++ {
		field := fields.Get(i)
		if field.Message() == nil || field.IsMap() && field.MapValue().Message() == nil || !m.Has(field) {
			continue
		}
		if path, number = findUnknownIn(field, m.Get(field)); number != 0 {
			path = "." + string(field.Name()) + path
		}
	}
	return path, number
}

func findUnknownIn(field protoreflect.FieldDescriptor, value protoreflect.Value) (path string, number protowire.Number) {
	switch {
	case field.IsMap():
		value.Map().Range(func(key protoreflect.MapKey, item protoreflect.Value) bool {
			if path, number = findUnknown(item.Message()); number != 0 {
				path = fmt.Sprintf("[%s]%s", quote(key.String()), path)
			}
			return number == 0
		})
		return path, number
	case field.IsList():
		for i, list := 0, value.List(); i < list.Len(); i++ {
			if path, number = findUnknown(list.Get(i).Message()); number != 0 {
				return fmt.Sprintf("[%d]%s", i, path), number
			}
		}
		return "", 0
	}
	return findUnknown(value.Message())
}
