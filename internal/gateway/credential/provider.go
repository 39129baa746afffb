package credential

import (
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/time/rate"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/outgoing"
	"larkmoor.example/picket/internal/base/refusal"
)

const (
	providerTimeout = 5 * time.Second
	// maxProviderReply bounds what would be read whole, however long.
	maxProviderReply = 1 << 20
)

// A provider is what was learned, at one time, of the issuer in some sign-in settings. It never changes.
type provider struct {
	settings          string // as stored
	issuer, userClaim string
	// applications are client ids, and resources what access tokens may be issued for.
	applications, resources []string
	keys                    oidc.StaticKeySet
	algorithms              []string
	login                   Login
	fetched                 time.Time
}

// Login is what a browser needs to get an ID token, by the authorization code flow. None of it is secret.
type Login struct {
	ClientID string `json:"clientId"`
	AuthURL  string `json:"authUrl"`
	TokenURL string `json:"tokenUrl"`
}

// toProvider is how a gateway calls a provider. Anyone can cause a call with a
// forged token, since the keys are fetched for each signature that fails.
type toProvider struct {
	pace *rate.Limiter
	next http.RoundTripper
}

var providerClient = &http.Client{Timeout: providerTimeout, Transport: toProvider{rate.NewLimiter(2, 10), outgoing.NewTransport()}}

// RoundTrip holds the keys' address, and any redirect, to the issuer's rule.
func (t toProvider) RoundTrip(req *http.Request) (*http.Response, error) {
	if !secure(req.URL.String()) {
		return nil, fmt.Errorf("%s is neither https nor on loopback", req.URL.Host)
	}
	if err := t.pace.Wait(req.Context()); err != nil {
		return nil, err
	}
	resp, err := t.next.RoundTrip(req)
	if err == nil {
		resp.Body = http.MaxBytesReader(nil, resp.Body, maxProviderReply)
	}
	return resp, err
}

// discover fetches a provider's description and keys.
func discover(ctx context.Context, stored []byte) (*provider, error) {
	var settings picketv1.SignIn
	if err := settings.UnmarshalVT(stored); err != nil {
		return nil, err
	}
	p := &provider{
		settings: string(stored), issuer: settings.Issuer, userClaim: settings.UserClaim, fetched: time.Now(),
		applications: append(settings.Applications, settings.Audience), resources: settings.Resources,
	}
	found, err := oidc.NewProvider(oidc.ClientContext(ctx, providerClient), settings.Issuer)
	if err != nil {
		return nil, err
	}
	var described struct {
		KeysURL    string   `json:"jwks_uri"`
		Algorithms []string `json:"id_token_signing_alg_values_supported"`
	}
	if err := found.Claims(&described); err != nil {
		return nil, err
	}
	p.login = Login{settings.Audience, found.Endpoint().AuthURL, found.Endpoint().TokenURL}
	p.algorithms = slices.DeleteFunc(described.Algorithms, func(name string) bool { return name == "none" || strings.HasPrefix(name, "HS") })
	p.keys.PublicKeys, err = fetchKeys(ctx, described.KeysURL)
	return p, err
}

// fetchKeys stands in for go-oidc's remote key set, which never forgets a key, and whose errors say only in words
// whether the token or the provider is at fault. It passes over keys of unknown types, as RFC 7517 asks.
func fetchKeys(ctx context.Context, url string) (keys []crypto.PublicKey, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Cache-Control", "no-cache")
	resp, err := providerClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if resp.StatusCode != http.StatusOK || json.Unmarshal(body, &set) != nil || set.Keys == nil {
		return nil, fmt.Errorf("its keys' address answers %s, with no key set", resp.Status)
	}
	for _, encoded := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			keys = append(keys, key.Key)
		}
	}
	return keys, nil
}

func errNoProvider(cause error) error {
	return refusal.Unavailable(refusal.Unreachable, "the sign-in provider can't be reached: %.300s", cause)
}

// A purpose says which application got a token, and as what.
type purpose struct {
	application string
	isIDToken   bool
}

// errUnknownKey is about a token that none of the known keys has signed. The provider may have a newer one.
var errUnknownKey = errors.New("the OIDC token is refused: its signature is by none of the provider's keys")

// A signatureCheck is a key set for one token, which remembers whether the signature was what failed.
type signatureCheck struct {
	keys   oidc.KeySet
	failed bool
}

func (s *signatureCheck) VerifySignature(ctx context.Context, jwt string) ([]byte, error) {
	payload, err := s.keys.VerifySignature(ctx, jwt)
	s.failed = err != nil
	return payload, err
}

// user returns whom a valid token names, and what it was issued for. Its error is errUnknownKey, or a refusal.
func (p *provider) user(ctx context.Context, jwt, ownResource string) (user string, issued purpose, err error) {
	var said claims
	signature := &signatureCheck{keys: &p.keys}
	config := &oidc.Config{SupportedSigningAlgs: p.algorithms, SkipClientIDCheck: true} // checkPurpose reads the audience
	verified, err := oidc.NewVerifier(p.issuer, signature, config).Verify(ctx, jwt)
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
	case signature.failed:
		return "", purpose{}, errUnknownKey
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
