package permissions

import (
	"bytes"
	"encoding/binary"

	"larkmoor.example/picket/internal/schema/keys"
)

// A Forward says that what is closed at an old id is closed at a new one too.
type Forward struct{ From, To string }

// Key undoes ParseForward.
func (f Forward) Key() []byte { return indexKey(forwardPrefix, f.From, f.To) }

// ParseForward reports false unless the key is that of a Forward.
func ParseForward(key []byte) (Forward, bool) {
	from, to, ok := parseIndexKey(forwardPrefix, key)
	return Forward{From: from, To: to}, ok
}

// parseIndexKey undoes indexKey.
func parseIndexKey(prefix string, key []byte) (first, second string, ok bool) {
	rest, ok := bytes.CutPrefix(key, keys.Derived.Key(prefix))
	size, n := binary.Uvarint(rest)
	if !ok || n <= 0 || size > uint64(len(rest)-n) {
		return "", "", false
	}
	return string(rest[n:][:size]), string(rest[n:][size:]), true
}
