package credential

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/validate"
)

const providerTimeout = 5 * time.Second

// staffDoor keeps the provider of the current sign-in settings.
type staffDoor struct {
	current     atomic.Pointer[provider]
	discovering singleflight.Group
}

type provider struct {
	settings  string // as stored
	userClaim string
	verifier  *oidc.IDTokenVerifier
}

func discover(ctx context.Context, stored []byte) (*provider, error) {
	var settings picketv1.SignIn
	if err := settings.UnmarshalVT(stored); err != nil {
		return nil, err
	}
	// The provider keeps this context to fetch keys with, long after the request.
	ctx = oidc.ClientContext(context.WithoutCancel(ctx), &http.Client{Timeout: providerTimeout})
	found, err := oidc.NewProvider(ctx, settings.Issuer)
	if err != nil {
		return nil, err
	}
	return &provider{string(stored), settings.UserClaim, found.Verifier(&oidc.Config{ClientID: settings.Audience})}, nil
}

func errNoProvider(cause error) error {
	return refusal.Unavailable(refusal.Unreachable, "the sign-in provider can't be reached: %v", cause)
}

func (s *staffDoor) provider(ctx context.Context, stored []byte) (*provider, error) {
	if p := s.current.Load(); p != nil && p.settings == string(stored) {
		return p, nil
	}
	found, err, _ := s.discovering.Do(string(stored), func() (any, error) { return discover(ctx, stored) })
	if err != nil {
		return nil, errNoProvider(err)
	}
	s.current.Store(found.(*provider))
	return found.(*provider), nil
}

// openStaff refuses a token only by fresh settings, since they may just have changed.
func (d *Door) openStaff(ctx context.Context, jwt string) (*Caller, error) {
	recent, err := d.records.Control(ctx, signInRecord)
	if err != nil {
		return nil, err
	}
	c, refused := d.verify(ctx, jwt, recent)
	if refused == nil {
		return c, nil
	}
	if err := d.records.Refresh(ctx); err != nil {
		return nil, err
	}
	fresh, err := d.records.Control(ctx, signInRecord)
	if err != nil || bytes.Equal(fresh, recent) {
		return nil, cmp.Or(err, refused)
	}
	return d.verify(ctx, jwt, fresh)
}

func errNoSignIn() error { return errInvalid("staff sign-in is not set up") }

// keysUnfetched begins go-oidc's error when it can't fetch the provider's keys. It has no type.
const keysUnfetched = "failed to verify signature: fetching keys"

// verify takes from a token only who the user is. Groups come from the permission store alone.
func (d *Door) verify(ctx context.Context, jwt string, settings []byte) (*Caller, error) {
	if settings == nil {
		return nil, errNoSignIn()
	}
	p, err := d.staff.provider(ctx, settings)
	if err != nil {
		return nil, err
	}
	var claims map[string]any
	verified, err := p.verifier.Verify(ctx, jwt)
	if err == nil {
		err = verified.Claims(&claims)
	}
	if err != nil && strings.HasPrefix(err.Error(), keysUnfetched) {
		return nil, errNoProvider(err)
	}
	if err != nil {
		return nil, errInvalid("the OIDC token is refused: " + err.Error())
	}
	user, _ := claims[p.userClaim].(string)
	if validate.ID("user", user) != nil {
		return nil, errInvalid("the OIDC token names no user in its claim " + p.userClaim)
	}
	if vouched, _ := claims["email_verified"].(bool); p.userClaim == "email" && !vouched {
		return nil, errInvalid("the OIDC token's email is not verified")
	}
	return &Caller{Name: "staff:" + user, Scopes: []string{Search}, User: user, record: signInRecord, value: settings}, nil
}
