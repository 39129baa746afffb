package credential

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// Service implements picketv1connect.CredentialServiceHandler.
type Service struct {
	*Links
	Permissions *store.Client
	// Write saves one control record of the permission store, and returns the token. The request, which may be nil,
	// is what the store's receipt is for.
	Write func(context.Context, *picketv1.CreateKeyRequest, *wire.RawWrite_Entry) (string, error)
	// Secrets returns the gateways' secrets, newest first.
	Secrets func() [][]byte
}

var keyName = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

// leastRequestID keeps an id that stands for a secret from being guessed.
const leastRequestID = 16

func checkKey(req *picketv1.CreateKeyRequest) error {
	switch {
	case !keyName.MatchString(req.Name):
		return refusal.Invalid("the name %.80q must be 1 to 64 of a-z, 0-9 and -", req.Name)
	case req.RequestId != "" && len(req.RequestId) < leastRequestID:
		return refusal.Invalid("request_id must be random, and at least %d characters", leastRequestID)
	}
	if req.User != "" {
		if err := validate.ID("user", req.User); err != nil {
			return err
		}
	}
	return cmp.Or(checkScopes(req.Scopes, req.User, req.Confinement), checkConfinement(req))
}

func checkScopes(asked []string, user string, to *picketv1.Confinement) error {
	onlySearches, searchesFolders := slices.Equal(sortedSet(asked), []string{Search}), len(to.GetFolders()) > 0 && to.Source == ""
	if searchesFolders && !onlySearches {
		return refusal.Invalid("a key that is confined to folders has the scope search, and no other: " +
			"confine a key that writes to the prefix of its ids")
	}
	if to != nil && !searchesFolders && slices.ContainsFunc(asked, func(s string) bool { return s != Documents && s != Permissions && s != Lift }) {
		return refusal.Invalid("a key that is confined to prefixes can have only the scopes documents, permissions and lift: " +
			"confine a key that searches to folders")
	}
	if user != "" && !onlySearches {
		return refusal.Invalid("a user's key has the scope search, and no other")
	}
	if len(asked) == 0 || slices.ContainsFunc(asked, func(s string) bool { return !slices.Contains(scopes, s) }) {
		return refusal.Invalid("the scopes %.80q must be one or more of %s", asked, strings.Join(scopes, ", "))
	}
	return nil
}

func sortedSet(scopes []string) []string { return slices.Compact(slices.Sorted(slices.Values(scopes))) }

// CreateKey derives the secret from the request id, so that a repeat finds its own key.
func (s *Service) CreateKey(ctx context.Context, req *picketv1.CreateKeyRequest) (*picketv1.CreateKeyResponse, error) {
	if err := checkKey(req); err != nil {
		return nil, err
	}
	for {
		made, overtaken, err := s.createKey(ctx, req)
		if !overtaken {
			return made, err
		}
	}
}

// createKey is overtaken if the name was taken while it wrote, perhaps by another copy of the same request.
func (s *Service) createKey(
	ctx context.Context, req *picketv1.CreateKeyRequest,
) (_ *picketv1.CreateKeyResponse, overtaken bool, _ error) {
	old, stored, err := s.key(ctx, req.Name)
	secret := s.deriveSecret(req, old.GetHash())
	key := &wire.KeyRecord{
		Scopes: sortedSet(req.Scopes), User: req.User, SearchedFolders: searchedFoldersOf(req), Created: time.Now().UnixMicro(),
		KnowsConnect: protocol.InForce(wire.MendsProtocol),
	}
	key.Hash = hashFor(cluster.HashKey(secret), key.SearchedFolders)
	if to := req.Confinement; len(to.GetPrefixes()) > 0 {
		key.Prefixes, key.Source = to.Prefixes, cmp.Or(to.Source, req.Name)
	}
	isRepeat := hmac.Equal(old.GetHash(), key.Hash) && slices.Equal(old.Scopes, key.Scopes) && old.User == key.User &&
		proto.Equal(confinementOf(old), confinementOf(key))
	switch {
	case err != nil:
		return nil, false, err
	case old != nil && (old.Revoked || !isRepeat):
		return nil, false, refusal.New(connect.CodeFailedPrecondition, refusal.Conflict,
			"there has been a key named %q, and names are never reused", req.Name)
	}
	saved, err := s.saveFor(ctx, s.withHiddenID(req), req.Name, cmp.Or(old, key), stored)
	if err != nil {
		return nil, refusal.ReasonOf(err) == refusal.Conflict, err
	}
	// That may have been the receipt of a copy that derived its key from another of the gateways' secrets.
	now, _, err := s.key(ctx, req.Name)
	made := &picketv1.CreateKeyResponse{Secret: secret, Token: saved, Confined: req.Confinement != nil}
	return made, now != nil && !hmac.Equal(now.Hash, key.Hash), err
}

// withHiddenID keeps the id, from which the secret is derived, out of the stores and their history. It uses the
// gateways' oldest secret, which no rotation changes.
func (s *Service) withHiddenID(req *picketv1.CreateKeyRequest) *picketv1.CreateKeyRequest {
	secrets := s.Secrets()
	hidden := &picketv1.CreateKeyRequest{Name: req.Name, Scopes: sortedSet(req.Scopes), User: req.User, Confinement: req.Confinement}
	if req.RequestId != "" {
		hidden.RequestId = hex.EncodeToString(cluster.HashKey(req.RequestId + string(secrets[len(secrets)-1])))
	}
	return hidden
}

// deriveSecret uses the gateways' newest secret, unless an older one gives the key with the wanted hash.
func (s *Service) deriveSecret(req *picketv1.CreateKeyRequest, wanted []byte) string {
	var derived []string
	secrets := s.Secrets()
	for _, from := range secrets {
		mac := hmac.New(sha256.New, from)
		mac.Write([]byte(keyPrefix + req.Name + "/" + cmp.Or(req.RequestId, rand.Text())))
		secret := secretPrefix + req.Name + "." + hex.EncodeToString(mac.Sum(nil)[:24])
		if hmac.Equal(hashFor(cluster.HashKey(secret), searchedFoldersOf(req)), wanted) {
			return secret
		}
		derived = append(derived, secret)
	}
	return derived[0]
}

// RevokeKey keeps the record, so that the name stays taken.
func (s *Service) RevokeKey(ctx context.Context, req *picketv1.RevokeKeyRequest) (*picketv1.RevokeKeyResponse, error) {
	key, _, err := s.key(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	if key == nil {
		return nil, errNoKey(req.Name)
	}
	key.Revoked = true
	saved, err := s.save(ctx, req.Name, key, nil)
	return &picketv1.RevokeKeyResponse{Token: saved}, err
}

// SetKeyScopes writes only over the record that it read, so it can't undo a revocation.
func (s *Service) SetKeyScopes(
	ctx context.Context, req *picketv1.SetKeyScopesRequest,
) (*picketv1.SetKeyScopesResponse, error) {
	key, stored, err := s.key(ctx, req.Name)
	switch err = cmp.Or(checkScopes(req.Scopes, key.GetUser(), confinementOf(key)), err); {
	case err != nil:
		return nil, err
	case key == nil:
		return nil, errNoKey(req.Name)
	case key.Revoked:
		return nil, refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "the key %q is revoked for good", req.Name)
	}
	key.Scopes, key.KnowsConnect = sortedSet(req.Scopes), protocol.InForce(wire.MendsProtocol)
	saved, err := s.save(ctx, req.Name, key, stored)
	return &picketv1.SetKeyScopesResponse{Token: saved}, err
}

func errNoKey(name string) error {
	return refusal.New(connect.CodeNotFound, refusal.Unknown, "no key is named %.80q", name)
}

// key returns a nil record and an empty value if there is none.
func (s *Service) key(ctx context.Context, name string) (key *wire.KeyRecord, stored []byte, err error) {
	ops, err := s.get(ctx, &wire.GetRequest{Keys: [][]byte{keyRecord(name)}})
	if len(ops) == 0 {
		return nil, []byte{}, err
	}
	key = &wire.KeyRecord{}
	return key, ops[0].Value, key.UnmarshalVT(ops[0].Value)
}

func (s *Service) get(ctx context.Context, req *wire.GetRequest) ([]*wire.Op, error) {
	latest, err := s.Permissions.Fence(ctx)
	if err != nil {
		return nil, err
	}
	req.AtLeast = latest.Revision
	found, err := s.Permissions.Get(ctx, req)
	return found.GetOps(), err
}

func (s *Service) save(ctx context.Context, name string, key *wire.KeyRecord, expected []byte) (string, error) {
	return s.saveFor(ctx, nil, name, key, expected)
}

func (s *Service) saveFor(
	ctx context.Context, req *picketv1.CreateKeyRequest, name string, key *wire.KeyRecord, expected []byte,
) (string, error) {
	value, err := key.MarshalVT()
	if err != nil {
		return "", err
	}
	return s.Write(ctx, req, &wire.RawWrite_Entry{Key: keyRecord(name), Value: value, Expected: expected})
}

// ListKeys lists the keys by name.
func (s *Service) ListKeys(ctx context.Context, _ *picketv1.ListKeysRequest) (*picketv1.ListKeysResponse, error) {
	ops, err := s.get(ctx, &wire.GetRequest{Keys: [][]byte{SignInRecord}, Prefixes: [][]byte{keyRecord("")}})
	resp := &picketv1.ListKeysResponse{}
	for _, op := range ops {
		if name, isKey := strings.CutPrefix(string(keys.Name(op.Key)), keyPrefix); isKey {
			var key wire.KeyRecord
			err = cmp.Or(err, key.UnmarshalVT(op.Value))
			resp.Keys = append(resp.Keys, &picketv1.Key{
				Name: name, Scopes: scopesOf(&key), User: key.User, Revoked: key.Revoked, Confinement: confinementOf(&key),
				Created: timestamppb.New(time.UnixMicro(key.Created)),
			})
		} else {
			resp.SignIn = &picketv1.SignIn{}
			err = cmp.Or(err, resp.SignIn.UnmarshalVT(op.Value))
		}
	}
	return resp, err
}

// WhoAmI describes the caller.
func (*Service) WhoAmI(ctx context.Context, _ *picketv1.WhoAmIRequest) (*picketv1.WhoAmIResponse, error) {
	c := Of(ctx)
	return &picketv1.WhoAmIResponse{Caller: c.Name, Scopes: c.Scopes, User: c.User, Confinement: describeConfinement(c.Confinement, c.Folders)}, nil
}
