package shown

import "google.golang.org/protobuf/encoding/protowire"

// The numbers of the fields of wire.TrailEntry, and of its Shown, that have names.
const fieldUser, fieldShown, fieldDocument = 3, 9, 1

// noteNames gives note the user and the documents of an encoded entry. Decoding each entry made a sixth of a gateway's allocations.
func noteNames(entry []byte, note func(Name)) error {
	user, err := lastField(entry, fieldUser)
	if err != nil {
		return err
	}
	note(User(string(user)))
	return eachField(entry, fieldShown, func(shown []byte) error {
		document, err := lastField(shown, fieldDocument)
		note(Document(string(document)))
		return err
	})
}

func lastField(message []byte, wanted protowire.Number) (last []byte, err error) {
	err = eachField(message, wanted, func(value []byte) error {
		last = value
		return nil
	})
	return last, err
}

func eachField(message []byte, wanted protowire.Number, visit func([]byte) error) error {
	for len(message) > 0 {
		number, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if number == wanted && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(message)
			value, _ := protowire.ConsumeBytes(message[tagSize:])
			if err := visit(value); err != nil {
				return err
			}
		}
		message = message[size:]
	}
	return nil
}
