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

const (
	// keysFreshFor bounds how long a signing key is trusted after a provider that answers has withdrawn it.
	keysFreshFor = 10 * time.Minute
	// keysUsableFor bounds that while the provider doesn't answer. Until then its outage locks nobody out.
	keysUsableFor = 24 * time.Hour
	// Within outageBelievedFor of a failed fetch, no request waits for the next, which begins after retryAfter.
	outageBelievedFor, retryAfter = time.Minute, 5 * time.Second
)

// staffDoor keeps the provider of the current sign-in settings.
type staffDoor struct {
	current     atomic.Pointer[provider]
	discovering singleflight.Group
	// failed is when the latest fetch failed, or nil if it didn't.
	failed atomic.Pointer[time.Time]
	// warn, unless it is nil, is told of each failed fetch, which may cost no request anything.
	warn func(cause error)
}

// provider returns fresh keys if it can, and otherwise the last ones.
func (s *staffDoor) provider(ctx context.Context, stored []byte) (*provider, error) {
	last := s.current.Load()
	if last == nil || last.settings != string(stored) || time.Since(last.fetched) > keysUsableFor {
		return s.fetch(ctx, stored)
	}
	if time.Since(last.fetched) < keysFreshFor {
		return last, nil
	}
	if failed := s.failed.Load(); failed != nil && time.Since(*failed) < outageBelievedFor {
		if time.Since(*failed) > retryAfter {
			s.beginFetch(ctx, stored)
		}
		return last, nil
	}
	fresh, _ := s.fetch(ctx, stored) // a failure is logged, and the last keys go on
	return cmp.Or(fresh, last), nil
}

func (s *staffDoor) fetch(ctx context.Context, stored []byte) (*provider, error) {
	found := <-s.beginFetch(ctx, stored)
	if found.Err != nil {
		return nil, errNoProvider(found.Err)
	}
	return found.Val.(*provider), nil
}

// beginFetch joins any fetch that is under way. It outlasts ctx, since other requests may be waiting for it.
func (s *staffDoor) beginFetch(ctx context.Context, stored []byte) <-chan singleflight.Result {
	return s.discovering.DoChan(string(stored), func() (any, error) {
		p, err := discover(context.WithoutCancel(ctx), stored)
		if err != nil {
			s.failed.Store(new(time.Now()))
			if s.warn != nil {
				s.warn(err)
			}
			return nil, err
		}
		s.current.Store(p)
		s.failed.Store(nil)
		return p, nil
	})
}

// user is provider.user, with the keys fetched again for a signature that they don't explain.
func (s *staffDoor) user(ctx context.Context, stored []byte, jwt, ownResource string) (string, purpose, error) {
	began := time.Now()
	p, err := s.provider(ctx, stored)
	if err != nil {
		return "", purpose{}, err
	}
	user, issued, err := p.user(ctx, jwt, ownResource)
	if errors.Is(err, errUnknownKey) && p.fetched.Before(began) {
		if p, err = s.fetch(ctx, stored); err == nil {
			user, issued, err = p.user(ctx, jwt, ownResource)
		}
	}
	if errors.Is(err, errUnknownKey) {
		err = errInvalid(err.Error())
	}
	return user, issued, err
}

// openStaff refuses a token only by fresh settings, since they may just have changed.
func (d *Authenticator) openStaff(ctx context.Context, jwt string) (*Caller, error) {
	recent, err := d.records.Control(ctx, SignInRecord)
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
	fresh, err := d.records.Control(ctx, SignInRecord)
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
	user, issued, err := d.staff.user(ctx, settings, jwt, d.Resource)
	if err != nil {
		return nil, err
	}
	return &Caller{
		Name: "staff:" + user, Scopes: []string{Search}, User: user, Application: issued.application,
		byIDToken: issued.isIDToken, record: SignInRecord, value: settings,
	}, nil
}

// SignIn returns recent sign-in settings, which are empty if there are none.
func (d *Authenticator) SignIn(ctx context.Context) (*picketv1.SignIn, error) {
	stored, err := d.records.Control(ctx, SignInRecord)
	settings := &picketv1.SignIn{}
	return settings, cmp.Or(err, settings.UnmarshalVT(stored))
}

// Login returns how staff sign in from a browser.
func (d *Authenticator) Login(ctx context.Context) (Login, error) {
	stored, err := d.records.Control(ctx, SignInRecord)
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

// OnProviderFailure sets what is called when the provider's keys can't be fetched. It must come before any request.
func (d *Authenticator) OnProviderFailure(warn func(cause error)) { d.staff.warn = warn }
