package backup

import (
	"bytes"
	"context"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Sign-in may have been set up in the new cluster before its restore, since a standby has URLs of its own. Those settings
// stay, and lose whatever the old cluster's lose later. keys.TheirSignInKey has the old cluster's as they were last seen.

// ownSignInMark begins that record's value, which would otherwise be empty while the old cluster has no sign-in.
const ownSignInMark = "="

// noteOwnSignIn returns the entry that begins that record, if this cluster has settings.
func (r *restore) noteOwnSignIn(ctx context.Context) ([]*wire.RawWrite_Entry, error) {
	ours, err := readRecord(ctx, r.Session, token.Permissions, credential.SignInRecord)
	if ours == "" {
		return nil, err
	}
	return []*wire.RawWrite_Entry{{Key: keys.TheirSignInKey, Value: []byte(ownSignInMark)}}, err
}

// signInEntries returns the writes that replay the old cluster's record of sign-in.
func (p *replay) signInEntries(ctx context.Context, e entry) ([]*wire.RawWrite_Entry, error) {
	found, err := p.Read(ctx, token.Permissions, &wire.GetRequest{Keys: [][]byte{e.key, keys.TheirSignInKey}})
	if err != nil {
		return nil, err
	}
	ours := found.Values[string(e.key)]
	before, isOwn := bytes.CutPrefix(found.Values[string(keys.TheirSignInKey)], []byte(ownSignInMark))
	if !isOwn && slices.Contains(p.own, string(keys.Name(e.key))) { // release 0.4.0 began the restore
		before, isOwn = ours, true
	}
	if !isOwn {
		return []*wire.RawWrite_Entry{{Key: e.key, Value: e.value, Delete: e.deleted}}, nil
	}
	narrowed, err := credential.NarrowSignIn(ours, before, e.value)
	if err != nil {
		return nil, err
	}
	return []*wire.RawWrite_Entry{
		{Key: e.key, Value: narrowed, Delete: len(narrowed) == 0},
		{Key: keys.TheirSignInKey, Value: append([]byte(ownSignInMark), e.value...)},
	}, nil
}

// sayIfSignInIsOff is for a release, since a standby's gateways had nobody to tell.
func sayIfSignInIsOff(ctx context.Context, s *operator.Session) {
	found, err := s.Read(ctx, token.Permissions, &wire.GetRequest{Keys: [][]byte{credential.SignInRecord, keys.TheirSignInKey}})
	if err == nil && found.Values[string(keys.TheirSignInKey)] != nil && found.Values[string(credential.SignInRecord)] == nil {
		s.Say("Staff sign-in is off, since the old cluster closed or changed its own after this one's was set up. See picket sign-in.")
	}
}
