package credential

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/time/rate"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/refusal"
)

const (
	providerTimeout = 5 * time.Second
	// providerLife bounds how long a signing key is trusted after the provider
	// has withdrawn it. go-oidc keeps its keys until it meets an unknown one.
	providerLife = 10 * time.Minute
	// maxProviderReply bounds what go-oidc would read whole, however long.
	maxProviderReply = 1 << 20
)

// A provider is what was learned of the issuer in some sign-in settings.
type provider struct {
	settings  string // as stored
	userClaim string
	// applications are client ids, and resources what access tokens may be issued for.
	applications, resources []string
	verifier                *oidc.IDTokenVerifier
	login                   Login
	expires                 time.Time
}

// Login is what a browser needs to get an ID token, by the authorization code flow. None of it is secret.
type Login struct {
	ClientID string `json:"clientId"`
	AuthURL  string `json:"authUrl"`
	TokenURL string `json:"tokenUrl"`
}

// toProvider is how a gateway calls a provider. Anyone can cause a call with a
// forged token, since go-oidc fetches the keys for each signature that fails.
type toProvider struct{ pace *rate.Limiter }

var providerClient = &http.Client{Timeout: providerTimeout, Transport: toProvider{rate.NewLimiter(2, 10)}}

// RoundTrip holds the keys' address, and any redirect, to the issuer's rule.
func (t toProvider) RoundTrip(req *http.Request) (*http.Response, error) {
	if !secure(req.URL.String()) {
		return nil, fmt.Errorf("%s is neither https nor on loopback", req.URL.Host)
	}
	if err := t.pace.Wait(req.Context()); err != nil {
		return nil, err
	}
	resp, err := http.DefaultTransport.RoundTrip(req)
	if err == nil {
		resp.Body = http.MaxBytesReader(nil, resp.Body, maxProviderReply)
	}
	return resp, err
}

func discover(ctx context.Context, stored []byte) (*provider, error) {
	var settings picketv1.SignIn
	if err := settings.UnmarshalVT(stored); err != nil {
		return nil, err
	}
	// Other requests may be waiting for this one's discovery.
	found, err := oidc.NewProvider(oidc.ClientContext(context.WithoutCancel(ctx), providerClient), settings.Issuer)
	if err != nil {
		return nil, err
	}
	return &provider{
		settings: string(stored), userClaim: settings.UserClaim, expires: time.Now().Add(providerLife),
		applications: append(settings.Applications, settings.Audience), resources: settings.Resources,
		login:    Login{settings.Audience, found.Endpoint().AuthURL, found.Endpoint().TokenURL},
		verifier: found.Verifier(&oidc.Config{SkipClientIDCheck: true}), // checkPurpose reads the audience
	}, nil
}

func errNoProvider(cause error) error {
	return refusal.Unavailable(refusal.Unreachable, "the sign-in provider can't be reached: %.300s", cause)
}

// A purpose says which application got a token, and as what.
type purpose struct {
	application string
	isIDToken   bool
}

// user returns whom a valid token names, and what it was issued for.
func (p *provider) user(ctx context.Context, jwt, ownResource string) (user string, issued purpose, err error) {
	var said claims
	verified, err := p.verifier.Verify(ctx, jwt)
	if err == nil {
		err = verified.Claims(&said)
	}
	if err == nil {
		issued, err = p.checkPurpose(jwt, said, verified.Audience, ownResource)
	}
	if err == nil {
		user, err = said.user(p.userClaim)
	}
	switch {
	case err == nil:
		return user, issued, nil
	case strings.HasPrefix(err.Error(), "failed to verify signature: fetching keys"): // go-oidc keeps only the cause's text
		return "", purpose{}, errNoProvider(err)
	}
	return "", purpose{}, errInvalid(fmt.Sprintf("the OIDC token is refused: %.300s", err))
}

// checkPurpose accepts a listed application's ID token, or its access token for one of our resources.
func (p *provider) checkPurpose(jwt string, said claims, audiences []string, ownResource string) (purpose, error) {
	tokenType, err := typeOf(jwt)
	if err != nil {
		return purpose{}, err
	}
	application := said.application()
	if application == "" && len(audiences) == 1 {
		application = audiences[0]
	}
	isListed := func(id string) bool { return slices.Contains(p.applications, id) }
	isOurs := func(id string) bool { return id != "" && (id == ownResource || slices.Contains(p.resources, id)) }
	refused := fmt.Errorf("its audience %q is no application or resource that sign-in lists", audiences)
	if i := slices.IndexFunc(audiences, isListed); i >= 0 {
		clientID := audiences[i]
		if isListed(application) && slices.Contains(audiences, application) {
			clientID = application
		}
		if refused = cmp.Or(checkIDTokenType(tokenType), said.checkIDToken(clientID, time.Now())); refused == nil {
			return purpose{application: clientID, isIDToken: true}, nil
		}
	}
	switch {
	case !slices.ContainsFunc(audiences, isOurs):
		return purpose{}, refused
	case !isListed(said.application()):
		return purpose{}, fmt.Errorf("it was issued to the application %q, which sign-in doesn't list", said.application())
	}
	return purpose{application: application}, said.checkAccessToken(tokenType, time.Now())
}
