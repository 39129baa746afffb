package credential

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// staffDoor keeps the provider of the current sign-in settings.
type staffDoor struct {
	current     atomic.Pointer[provider]
	discovering singleflight.Group
}

func (s *staffDoor) provider(ctx context.Context, stored []byte) (*provider, error) {
	if p := s.current.Load(); p != nil && p.settings == string(stored) && time.Now().Before(p.expires) {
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
func (d *Authenticator) openStaff(ctx context.Context, jwt string) (*Caller, error) {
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

// verify takes from a token only who the user is. Groups come from the permission store alone.
func (d *Authenticator) verify(ctx context.Context, jwt string, settings []byte) (*Caller, error) {
	if settings == nil {
		return nil, errNoSignIn()
	}
	p, err := d.staff.provider(ctx, settings)
	if err != nil {
		return nil, err
	}
	user, issued, err := p.user(ctx, jwt, d.Resource)
	if err != nil {
		return nil, err
	}
	return &Caller{
		Name: "staff:" + user, Scopes: []string{Search}, User: user, Application: issued.application,
		byIDToken: issued.isIDToken, record: signInRecord, value: settings,
	}, nil
}

// SignIn returns recent sign-in settings, which are empty if there are none.
func (d *Authenticator) SignIn(ctx context.Context) (*picketv1.SignIn, error) {
	stored, err := d.records.Control(ctx, signInRecord)
	settings := &picketv1.SignIn{}
	return settings, cmp.Or(err, settings.UnmarshalVT(stored))
}

// Login returns how staff sign in from a browser.
func (d *Authenticator) Login(ctx context.Context) (Login, error) {
	stored, err := d.records.Control(ctx, signInRecord)
	if err != nil || stored == nil {
		return Login{}, cmp.Or(err, errNoSignIn())
	}
	p, err := d.staff.provider(ctx, stored)
	if err != nil || !secure(p.login.AuthURL) || !secure(p.login.TokenURL) {
		return Login{}, cmp.Or(err, errNoProvider(errors.New("its endpoints are not https")))
	}
	return p.login, nil
}

// ListsOrigin reports whether the sign-in settings let a web origin's pages call.
func (d *Authenticator) ListsOrigin(ctx context.Context, origin string) bool {
	settings, err := d.SignIn(ctx)
	return err == nil && slices.Contains(settings.Origins, origin)
}
