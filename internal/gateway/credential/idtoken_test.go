package credential

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A standIn is a provider on loopback, and a door that trusts it.
type standIn struct {
	*testing.T
	url  string
	key  *ecdsa.PrivateKey
	auth *Authenticator
}

func newStandIn(t *testing.T, userClaim string) standIn {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	issuer := &oidctest.Server{
		Algorithms: []string{oidc.ES256},
		PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.ES256}},
	}
	server := httptest.NewServer(issuer)
	t.Cleanup(server.Close)
	issuer.SetIssuer(server.URL)
	settings, err := (&picketv1.SignIn{Issuer: server.URL, Audience: "picket", UserClaim: userClaim}).MarshalVT()
	require.NoError(t, err)
	return standIn{t, server.URL, key, NewAuthenticator(nil, signIn(settings))}
}

// expect signs in with a token of the given type and claims. An empty why means that it is accepted.
func (s standIn) expect(why, typ string, sets ...claims) {
	s.Helper()
	all := claims{"iss": s.url, "aud": "picket", "sub": "ana", "exp": time.Now().Add(time.Hour).Unix()}
	for _, set := range sets {
		maps.Copy(all, set)
	}
	options := &jose.SignerOptions{}
	if typ != "" {
		options.WithType(jose.ContentType(typ))
	}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: s.key}, options)
	require.NoError(s, err)
	payload, err := json.Marshal(all)
	require.NoError(s, err)
	signed, err := signer.Sign(payload)
	require.NoError(s, err)
	jwt, err := signed.CompactSerialize()
	require.NoError(s, err)

	_, err = s.auth.Open(s.Context(), "Bearer "+jwt)
	if why == "" {
		require.NoError(s, err, all)
		return
	}
	require.Equal(s, connect.CodeUnauthenticated, connect.CodeOf(err), all)
	require.ErrorContains(s, err, why, all)
}

func TestADFSIDTokensMayHaveScopes(t *testing.T) {
	check := func(changes claims) error {
		token := claims{
			"iss": "https://login.example.com/adfs", "aud": "picket", "sub": "ana", "auth_time": 1.7e9,
			"appid": "picket", "apptype": "Confidential", "scp": "openid allatclaims",
		}
		maps.Copy(token, changes)
		return token.checkIDToken("picket", time.Now())
	}
	require.NoError(t, check(nil))
	require.ErrorContains(t, check(claims{"auth_time": "2026-01-02T03:04:05.678Z"}), "no ID token")
	require.ErrorContains(t, check(claims{"iss": "https://login.example.com"}), "no ID token")
	require.ErrorContains(t, check(claims{"appidacr": "1"}), "no ID token")
	require.ErrorContains(t, check(claims{"appid": "canteen"}), "another application")
}

func TestOnlyOurOwnIDTokensSignIn(t *testing.T) {
	s := newStandIn(t, "sub")
	for _, typ := range []string{"", "JWT", "application/jwt"} {
		s.expect("", typ)
	}
	s.expect("", "JWT", claims{"aud": []string{"picket"}, "typ": "ID", "token_use": "id", "iat": time.Now().Unix()})
	s.expect("", "JWT", claims{"aud": []string{"picket", "project"}, "azp": "picket", "client_id": "picket"})

	for _, typ := range []string{"at+jwt", "application/AT+JWT", "logout+jwt", "secevent+jwt"} {
		s.expect("no ID token", typ)
	}
	for _, other := range []claims{
		{"events": map[string]any{"http://schemas.openid.net/event/backchannel-logout": struct{}{}}},
		{"scope": "openid"}, {"scp": []string{"openid"}, "cid": "picket"}, {"azp": "picket", "azpacr": "1"},
		{"typ": "Bearer"}, {"typ": "Logout"}, {"token_use": "access"}, {"idtyp": "app"},
	} {
		s.expect("no ID token", "JWT", other)
	}
	for _, name := range []string{"azp", "client_id", "cid", "appid"} {
		s.expect("another application", "JWT", claims{name: "canteen"})
	}
	s.expect("another application", "JWT", claims{"azp": []string{"picket"}})
	s.expect("several audiences", "JWT", claims{"aud": []string{"picket", "canteen"}})
	s.expect("audience", "JWT", claims{"aud": "canteen", "azp": "picket"})
	s.expect("no subject", "JWT", claims{"sub": ""})
	s.expect("future", "JWT", claims{"iat": time.Now().Add(time.Hour).Unix()})
	s.expect("expired", "JWT", claims{"exp": time.Now().Add(-time.Minute).Unix()})
}

func TestAnEmailCountsOnlyIfUsersCannotEditIt(t *testing.T) {
	const tenant, refused = "0a1b2c3d-1111-2222-3333-444455556666", "not verified"
	s := newStandIn(t, "email")
	email := claims{"email": "kim@example.com"}
	login := claims{"preferred_username": "Kim@example.com"}
	otherLogin := claims{"preferred_username": "mallory@example.com"}
	entra := claims{"ver": "2.0", "tid": tenant, "oid": "7", "aio": "x", "rh": "x", "uti": "x"}
	okta := claims{"ver": 1, "jti": "ID.abc", "idp": "00o1", "amr": []string{"pwd"}, "at_hash": "x"}

	s.expect("", "JWT", email, claims{"email_verified": true})
	s.expect("", "JWT", email, claims{"email_verified": "true"})
	s.expect(refused, "JWT", email)
	s.expect(refused, "JWT", email, login) // elsewhere, users choose their sign-in names

	s.expect("", "", email, okta, login)
	s.expect(refused, "", email, okta)
	s.expect(refused, "", email, okta, otherLogin)
	s.expect(refused, "", email, okta, login, claims{"email_verified": false})
	s.expect(refused, "", email, okta, claims{"preferred_username": "\u212aim@example.com"})

	s.expect("", "JWT", email, entra, otherLogin, claims{"xms_edov": true})
	s.expect("", "JWT", email, entra, claims{"xms_edov": "1"})
	s.expect(refused, "JWT", email, entra, login) // the stand-in isn't Entra, whatever its tokens have

	counts := func(sets ...claims) bool {
		all := claims{"iss": "https://login.microsoftonline.com/" + tenant + "/v2.0"}
		for _, set := range append([]claims{email, entra}, sets...) {
			maps.Copy(all, set)
		}
		_, err := all.user("email")
		return err == nil
	}
	require.True(t, counts(login))
	require.True(t, counts(claims{"iss": "https://sts.windows.net/" + tenant + "/", "ver": "1.0", "upn": "kim@example.com"}))
	require.False(t, counts(otherLogin))
	for _, change := range []claims{
		{"xms_edov": false}, {"acct": 1}, {"idp": "live.com"}, {"tid": personalAccounts},
		{"tid": personalAccounts, "iss": "https://login.microsoftonline.com/" + personalAccounts + "/v2.0"},
		{"iss": "https://login.example.com/" + tenant + "/v2.0"},
	} {
		require.False(t, counts(login, change), change)
	}

	newStandIn(t, "nickname").expect("users can edit", "JWT", claims{"nickname": "ana"})
	newStandIn(t, "phone_number").expect(refused, "JWT", claims{"phone_number": "+4930123"})
}

func TestAccessTokensMustBeForThisServiceAndAPerson(t *testing.T) {
	s := newStandIn(t, "sub")
	s.auth.Resource = "https://gateway.example/mcp"
	ours := claims{"aud": s.auth.Resource, "client_id": "picket"}
	s.expect("", "at+jwt", ours)
	s.expect("", "JWT", ours, claims{"scp": "search", "aud": []string{"https://other.example", s.auth.Resource}})
	s.expect("audience", "at+jwt", ours, claims{"aud": "https://other.example/mcp"})
	s.expect("no ID token", "at+jwt", ours, claims{"aud": "picket"})
	s.expect("doesn't list", "at+jwt", ours, claims{"client_id": "payroll"})
	s.expect("doesn't list", "at+jwt", claims{"aud": s.auth.Resource})
	s.expect("no scope", "JWT", ours)
	s.expect("its type", "logout+jwt", ours, claims{"scope": "search"})
	s.expect("no person", "at+jwt", ours, claims{"sub": "picket"})
	s.expect("no person", "at+jwt", ours, claims{"idtyp": "app"})
	s.expect("", "JWT", ours, claims{"scope": "openid", "typ": "Bearer", "nonce": "n"})
	for _, mark := range []claims{{"at_hash": "x"}, {"c_hash": "x"}, {"typ": "ID"}, {"typ": "Refresh"}} {
		s.expect("marks of an ID token", "JWT", ours, claims{"scope": "openid"}, mark)
	}
	s.expect("future", "at+jwt", ours, claims{"iat": time.Now().Add(time.Hour).Unix()})
}
