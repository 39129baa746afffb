package keys

import (
	"encoding/binary"
	"time"
)

// PinPrefix begins the key of each pin in the version store. Until it is
// deleted or expires, index nodes keep all the content that was live when it was written.
var PinPrefix = Control.Key("pin/")

// PinValue encodes when a pin expires.
func PinValue(expires time.Time) []byte { return binary.AppendVarint(nil, expires.Unix()) }

// ParsePin undoes PinValue.
func ParsePin(value []byte) time.Time {
	seconds, _ := binary.Varint(value)
	return time.Unix(seconds, 0)
}
