package credential

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// SetSignIn tries the provider first, so that a mistyped issuer locks nobody out.
func (s *Service) SetSignIn(ctx context.Context, req *picketv1.SetSignInRequest) (_ *picketv1.SetSignInResponse, err error) {
	entry := &wire.RawWrite_Entry{Key: SignInRecord, Delete: req.SignIn == nil}
	if settings := req.SignIn; settings != nil {
		settings.UserClaim = cmp.Or(settings.UserClaim, "sub")
		if err := checkSignIn(settings); err != nil {
			return nil, refusal.Invalid("%v", err)
		}
		if entry.Value, err = settings.MarshalVT(); err == nil {
			_, err = discover(ctx, entry.Value)
		}
		if err != nil {
			return nil, refusal.New(connect.CodeFailedPrecondition, refusal.Unreachable, "no OIDC provider at %q: %v", settings.Issuer, err)
		}
	}
	saved, err := s.Write(ctx, nil, entry)
	return &picketv1.SetSignInResponse{Token: saved}, err
}

// scopeToken is from RFC 6749, section 3.3.
var scopeToken = regexp.MustCompile(`^[!#-\[\]-~]+$`)

func checkSignIn(settings *picketv1.SignIn) error {
	switch {
	case !secure(settings.Issuer) || settings.Audience == "":
		return errors.New("sign-in needs an audience, and an issuer that is https or on loopback")
	case slices.Contains(settings.Applications, "") || slices.Contains(settings.Resources, ""):
		return errors.New("an application or a resource is empty")
	case slices.ContainsFunc(settings.Scopes, func(scope string) bool { return !scopeToken.MatchString(scope) }):
		return errors.New("a scope must be one word of ASCII, without quotes or backslashes")
	}
	for _, origin := range settings.Origins {
		u, err := url.Parse(origin)
		if err != nil || !secure(origin) || origin != strings.ToLower(u.Scheme+"://"+u.Host) || strings.Contains(origin, "*") {
			return fmt.Errorf("the origin %.80q must be as a browser sends it, like https://chat.example.com", origin)
		}
	}
	return checkUserClaim(settings.UserClaim)
}

func secure(issuer string) bool {
	u, err := url.Parse(issuer)
	if err != nil {
		return false
	}
	addr, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "https" || u.Scheme == "http" && (addr.IsLoopback() || u.Hostname() == "localhost")
}
