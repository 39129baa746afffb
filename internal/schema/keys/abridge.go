package keys

import (
	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/schema/wire"
)

// fingerprintFields are those of a wire.Version that only loads and puts read. They grow with all
// that has ever been retracted from a document, and can be a thousand times the size of the rest.
var fingerprintFields = func() map[protowire.Number]bool {
	fields := new(wire.Version).ProtoReflect().Descriptor().Fields()
	return map[protowire.Number]bool{
		fields.ByName("marks").Number():            true,
		fields.ByName("transfers").Number():        true,
		fields.ByName("sketch").Number():           true,
		fields.ByName("file_identity").Number():    true,
		fields.ByName("text_digest").Number():      true,
		fields.ByName("retracted_sketch").Number(): true,
		fields.ByName("wording").Number():          true,
		fields.ByName("retracted_titles").Number(): true,
		fields.ByName("doubted_titles").Number():   true,
		fields.ByName("feeds").Number():            true,
	}
}()

var marksField = new(wire.Version).ProtoReflect().Descriptor().Fields().ByName("marks").Number()

// hasMarks stands in for the marks that the last release kept in a record, since they withhold its title.
var hasMarks, _ = (&wire.Version{MarkPages: 1}).MarshalVT()

// WithoutFingerprints returns an encoded wire.Version with only what mirrors and index nodes need.
// It returns its argument if that has nothing to leave out, or is malformed.
func WithoutFingerprints(version []byte) []byte {
	var kept []byte // nil until a field is left out
	for at := 0; at < len(version); {
		number, _, size := protowire.ConsumeField(version[at:])
		switch {
		case size < 0:
			return version
		case fingerprintFields[number] && kept == nil:
			kept = append([]byte{}, version[:at]...)
		case !fingerprintFields[number] && kept != nil:
			kept = append(kept, version[at:at+size]...)
		}
		if number == marksField {
			kept = append(kept, hasMarks...)
		}
		at += size
	}
	if kept == nil {
		return version
	}
	return kept
}
