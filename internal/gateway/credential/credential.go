// Package credential says who a bearer credential belongs to, and what they may call.
// Named keys and the sign-in settings are control records of the permission store.
package credential

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// The scopes. Admin includes the others.
const (
	Search      = "search"
	Permissions = "permissions"
	Documents   = "documents"
	Audit       = "audit"
	Kept        = "kept"
	Watch       = "watch"
	Admin       = "admin"
	// Lift opens no call. It lets a permission write lift a wall, a level or a suspension.
	Lift = "lift"
	// Connect opens no call either. With Lift, it lets a permission write speak for a connected source.
	Connect = "connect"
)

// These are where a gateway serves the Model Context Protocol and SCIM. Each counts as one procedure.
const (
	MCPPath  = "/mcp"
	SCIMPath = "/scim/v2"
)

var scopes = []string{Search, Permissions, Lift, Connect, Documents, Audit, Kept, Watch, Admin}

// Scopes returns all the scopes.
func Scopes() []string { return slices.Clone(scopes) }

// A Right is what a procedure needs of a credential. Package calls has each one's.
type Right struct {
	Procedure string
	// Scopes lists those that will do, besides Admin.
	Scopes []string
	// NoIDToken refuses a staff token that was issued for an application, and not for Picket.
	NoIDToken bool
}

// A Caller is the owner of a valid credential.
type Caller struct {
	// Name is "admin", "key:NAME" or "staff:USER".
	Name   string
	Scopes []string
	// User is set for staff and for a user's key, which may ask only as that user.
	User string
	// Confinement is set for a key that may name only some documents and folders. Package confine enforces it.
	Confinement *picketv1.Confinement
	// Folders is set for a key that may search only what lies below them. Package gate enforces it.
	Folders []string
	// Application is the client id that staff signed in with.
	Application string
	// byIDToken says that staff sent an ID token, and not an access token.
	byIDToken bool
	// record and value are what the credential was judged by. The admin key has none of its own.
	record, value []byte
	// hash is the SHA-256 of a key's secret.
	hash []byte
	// bearer is the credential itself.
	bearer string
}

type callerKey struct{}

// With returns a context that carries the caller.
func With(ctx context.Context, c *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// Of returns the caller of a request. Outside of one it is nobody.
func Of(ctx context.Context) *Caller {
	if c, ok := ctx.Value(callerKey{}).(*Caller); ok {
		return c
	}
	return &Caller{}
}

func (c *Caller) isStaff() bool { return c.Application != "" }

// Has reports whether the caller has the scope, or Admin.
func (c *Caller) Has(scope string) bool {
	return slices.Contains(c.Scopes, scope) || slices.Contains(c.Scopes, Admin)
}

// May refuses a caller that lacks a right.
func (c *Caller) May(right Right) error {
	enough := append([]string{Admin}, right.Scopes...)
	switch {
	case right.NoIDToken && c.byIDToken:
		return errInvalid("an ID token is for its own application, and " + right.Procedure + " needs an access token for Picket")
	case slices.ContainsFunc(enough, c.Has):
		return nil
	}
	return refusal.New(connect.CodePermissionDenied, refusal.NoRight,
		"%s may not call %s, which needs the scope %s", c.Name, right.Procedure, strings.Join(enough, " or "))
}

// AskAs fills in a request's user for staff, and refuses them anyone else's.
func (c *Caller) AskAs(user *string) error {
	if *user == "" {
		*user = c.User
	}
	if c.User != "" && *user != c.User {
		return refusal.New(connect.CodePermissionDenied, refusal.NoRight, "%s may not ask as %q", c.Name, *user)
	}
	return nil
}

// Records reads the stores' control records.
type Records interface {
	// Control returns a recent value of the permission store, or nil.
	Control(ctx context.Context, key []byte) ([]byte, error)
	// Refresh returns once Control reflects every write acknowledged before the call.
	Refresh(ctx context.Context) error
	// RecentAdminKeys returns each store's record of the admin key, or nil, without waiting.
	// They are no older than the snapshot of any finished read.
	RecentAdminKeys() [2][]byte
	// FreshAdminKeys returns copies, of which the newest reflects every finished rotation.
	FreshAdminKeys(ctx context.Context) ([][]byte, error)
}

// An Authenticator checks credentials. It is safe for concurrent use.
type Authenticator struct {
	admin   adminKeys
	records Records
	staff   staffDoor
	// Resource is this gateway's own URL of MCPPath. Access tokens may be issued for it.
	Resource string
}

// NewAuthenticator takes the hash of the admin key that this host's directory was made with.
func NewAuthenticator(adminKeyHash []byte, records Records) *Authenticator {
	return &Authenticator{admin: adminKeys{file: adminKeyHash}, records: records}
}

// A named key's secret is the prefix, its name, a dot and a random part.
const (
	secretPrefix = "picket."
	keyPrefix    = "key/"
)

// SignInRecord is the key of the settings of sign-in.
var SignInRecord = keys.Control.Key("sign-in")

func keyRecord(name string) []byte { return keys.Control.Key(keyPrefix + name) }

func errInvalid(why string) error {
	return refusal.New(connect.CodeUnauthenticated, refusal.NoCredential, "%s; send a valid one as Authorization: Bearer KEY", why)
}

// Open judges an Authorization header by recent records. Confirm must follow, once they are fresh.
func (d *Authenticator) Open(ctx context.Context, header string) (*Caller, error) {
	scheme, secret, _ := strings.Cut(header, " ")
	if secret = strings.TrimSpace(secret); !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return nil, errInvalid("no credential")
	}
	caller, err := d.open(ctx, secret)
	if err != nil {
		return nil, err
	}
	caller.bearer = secret
	return caller, nil
}

func (d *Authenticator) open(ctx context.Context, secret string) (*Caller, error) {
	hash := sha256.Sum256([]byte(secret))
	rest, named := strings.CutPrefix(secret, secretPrefix)
	switch admin, _ := d.admin.judge(hash[:]); { // one that was chosen by hand may look like any other credential
	case !admin && named:
		name, _, _ := strings.Cut(rest, ".")
		return d.openKey(ctx, name, hash[:])
	case !admin && strings.Count(secret, ".") == 2:
		return d.openStaff(ctx, secret)
	default:
		return d.openAdmin(ctx, secret, hash[:])
	}
}

// lookUp asks again with fresh records before it calls one absent.
func (d *Authenticator) lookUp(ctx context.Context, key []byte) ([]byte, error) {
	value, err := d.records.Control(ctx, key)
	if err != nil || value != nil {
		return value, err
	}
	if err := d.records.Refresh(ctx); err != nil {
		return nil, err
	}
	return d.records.Control(ctx, key)
}

func (d *Authenticator) openKey(ctx context.Context, name string, hash []byte) (*Caller, error) {
	c := &Caller{Name: "key:" + name, record: keyRecord(name), hash: hash}
	value, err := d.lookUp(ctx, c.record)
	if err != nil {
		return nil, err
	}
	if err := c.judgeKey(value); err != nil {
		return nil, err
	}
	return c, nil
}

// judgeKey gives the caller the scopes in a key's record, provided that the record is of the caller's live key.
func (c *Caller) judgeKey(value []byte) error {
	var key wire.KeyRecord
	if key.UnmarshalVT(value) != nil || subtle.ConstantTimeCompare(key.Hash, hashFor(c.hash, key.SearchedFolders)) != 1 {
		return errInvalid("unknown key")
	}
	if key.Revoked {
		return errInvalid("the key is revoked")
	}
	c.Scopes, c.User, c.value = scopesOf(&key), key.User, value
	c.Confinement, c.Folders = confinementOfWriter(&key), key.SearchedFolders
	return nil
}

// scopesOf adds Connect to a key of release 0.4.0 that has all three scopes which its connectors needed.
// Otherwise an upgrade would keep those from closing anything.
func scopesOf(key *wire.KeyRecord) []string {
	lacks := func(scope string) bool { return !slices.Contains(key.Scopes, scope) }
	if key.KnowsConnect || key.Source != "" || slices.ContainsFunc([]string{Documents, Permissions, Lift}, lacks) {
		return key.Scopes
	}
	return sortedSet(append([]string{Connect}, key.Scopes...))
}

// Allow refuses a caller that lacks a right. It looks at fresh
// records before it refuses, since the scope may just have been given, or the settings of sign-in changed.
func (d *Authenticator) Allow(ctx context.Context, c *Caller, right Right) error {
	refused := c.May(right)
	if refused == nil || c.isStaff() && !right.NoIDToken {
		return refused
	}
	if err := d.records.Refresh(ctx); err != nil {
		return err
	}
	return d.Confirm(ctx, c, right)
}

// Refresh returns once Confirm reflects every change to the caller's credential that was acknowledged before the call.
func (d *Authenticator) Refresh(ctx context.Context, c *Caller) error {
	if c.Name == Admin {
		return d.refreshAdmin(ctx)
	}
	if err := d.records.Refresh(ctx); err != nil {
		return err
	}
	// A permission store that was restored, or has lost writes, may have lost this credential's revocation.
	for _, key := range [][]byte{keys.HoldKey, keys.LossKey} {
		if hold, err := d.records.Control(ctx, key); err != nil || hold != nil {
			return cmp.Or(err, refusal.Unavailable(refusal.Held, "only the admin key works until picket release"))
		}
	}
	return nil
}

// Confirm judges a caller again if its record has changed since Open.
func (d *Authenticator) Confirm(ctx context.Context, c *Caller, right Right) error {
	if c.Name == Admin {
		return d.confirmAdmin(c)
	}
	value, err := d.records.Control(ctx, c.record)
	switch {
	case err != nil:
		return err
	case bytes.Equal(value, c.value):
		return c.May(right)
	case !c.isStaff():
		return cmp.Or(c.judgeKey(value), c.May(right))
	case value == nil:
		return errNoSignIn()
	default: // the token may be good under the new settings too
		return refusal.Unavailable(refusal.CatchingUp, "the sign-in settings have just changed; nothing was done")
	}
}
