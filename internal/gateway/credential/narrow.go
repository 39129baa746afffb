package credential

import (
	"bytes"
	"errors"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// Narrow returns a value for one of our control records that lets in nobody whom a later
// copy of it keeps out. An empty value is an absent record.
func Narrow(key, ours, later []byte) ([]byte, error) {
	if bytes.Equal(key, signInRecord) && !bytes.Equal(ours, later) {
		return nil, nil
	}
	if !bytes.HasPrefix(key, keyRecord("")) {
		return ours, nil
	}
	var our, their wire.KeyRecord
	if err := errors.Join(our.UnmarshalVT(ours), their.UnmarshalVT(later)); err != nil {
		return nil, err
	}
	if !bytes.Equal(our.Hash, their.Hash) {
		return ours, nil // another key of the same name
	}
	our.Revoked = our.Revoked || their.Revoked
	switch {
	case slices.Contains(their.Scopes, Admin):
	case slices.Contains(our.Scopes, Admin):
		our.Scopes = their.Scopes
	default:
		our.Scopes = slices.DeleteFunc(our.Scopes, func(scope string) bool { return !slices.Contains(their.Scopes, scope) })
	}
	return our.MarshalVT()
}

// IsRecord reports whether a key of the permission store holds a named key, or the settings of sign-in.
func IsRecord(key []byte) bool {
	return bytes.Equal(key, signInRecord) || bytes.HasPrefix(key, keyRecord(""))
}
