package permissions

import (
	"bytes"
	"encoding/binary"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// A Forward says that what is closed at an old id is closed at a new one too.
type Forward struct{ From, To string }

// ParseForward reports false unless the key is that of a Forward.
func ParseForward(key []byte) (Forward, bool) {
	rest, ok := bytes.CutPrefix(key, keys.Derived.Key(forwardPrefix))
	size, n := binary.Uvarint(rest)
	if !ok || n <= 0 || size > uint64(len(rest)-n) {
		return Forward{}, false
	}
	return Forward{From: string(rest[n:][:size]), To: string(rest[n:][size:])}, true
}

// ForwardCommand returns a command that stores forwards, as guessed ones, and carries no restriction. Each new id stops
// forwarding in the same step, so that no circle can form: send a chain's later links in a later command.
func ForwardCommand(forwards []Forward) (*wire.PermissionCommand, error) {
	raw, req := &wire.RawWrite{}, &picketv1.WritePermissionsRequest{}
	for _, f := range forwards {
		raw.Entries = append(raw.Entries, &wire.RawWrite_Entry{Key: indexKey(forwardPrefix, f.From, f.To)})
		if isPrincipal(f.From) {
			raw.Entries = append(raw.Entries, &wire.RawWrite_Entry{Key: oldNameKey(f.From)})
		}
		stop := &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: &picketv1.CopyRestrictions{To: f.To}}
		req.Changes = append(req.Changes, &picketv1.PermissionChange{Change: stop})
	}
	encoded, err := req.MarshalVT()
	return &wire.PermissionCommand{Raw: raw, Request: encoded}, err
}
