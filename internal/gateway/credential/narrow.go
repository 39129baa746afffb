package credential

import (
	"bytes"
	"errors"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

// Narrow returns a value for one of our control records that lets in nobody whom a later
// copy of it keeps out. An empty value is an absent record.
func Narrow(key, ours, later []byte) ([]byte, error) {
	if bytes.Equal(key, SignInRecord) && !bytes.Equal(ours, later) {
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
	if their.KnowsConnect {
		our.Scopes, our.KnowsConnect = scopesOf(&our), true
	}
	switch {
	case slices.Contains(their.Scopes, Admin):
	case slices.Contains(our.Scopes, Admin):
		our.Scopes = their.Scopes
	default:
		our.Scopes = slices.DeleteFunc(our.Scopes, func(scope string) bool { return !slices.Contains(their.Scopes, scope) })
	}
	return our.MarshalVT()
}

// NarrowSignIn returns our settings, less what another cluster has taken out of its own between two times.
// If that has turned sign-in off, or changed whose word names a user, ours is off too. An empty value is an absent record.
func NarrowSignIn(ours, before, later []byte) ([]byte, error) {
	var our, was, now picketv1.SignIn
	if err := errors.Join(our.UnmarshalVT(ours), was.UnmarshalVT(before), now.UnmarshalVT(later)); err != nil || len(before) == 0 {
		return ours, err
	}
	hasLeft := func(our, was, now string) bool { return was != now && our != now }
	if len(later) == 0 || hasLeft(our.Issuer, was.Issuer, now.Issuer) || hasLeft(our.UserClaim, was.UserClaim, now.UserClaim) {
		return nil, nil
	}
	withoutDropped := func(our, was, now []string) []string {
		return slices.DeleteFunc(our, func(item string) bool { return slices.Contains(was, item) && !slices.Contains(now, item) })
	}
	clientsOf := func(s *picketv1.SignIn) []string { return append([]string{s.Audience}, s.Applications...) }
	clients := withoutDropped(clientsOf(&our), clientsOf(&was), clientsOf(&now))
	if len(clients) == 0 || our.Audience == "" || clients[0] != our.Audience {
		return nil, nil
	}
	our.Applications = clients[1:]
	our.Resources = withoutDropped(our.Resources, was.Resources, now.Resources)
	our.Origins = withoutDropped(our.Origins, was.Origins, now.Origins)
	return our.MarshalVT()
}

// IsKeyRecord reports whether a key of the permission store holds a named key.
func IsKeyRecord(key []byte) bool { return bytes.HasPrefix(key, keyRecord("")) }
