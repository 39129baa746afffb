package credential

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// signIn is a store that holds only sign-in settings.
type signIn []byte

func (s signIn) Control(context.Context, []byte) ([]byte, error) { return s, nil }
func (signIn) RecentAdminKeys() (none [2][]byte)                 { return none }
func (signIn) FreshAdminKeys(context.Context) ([][]byte, error)  { return nil, nil }
func (signIn) Refresh(context.Context) error                     { return nil }

func TestStaffTokensFollowTheProvidersKeys(t *testing.T) {
	var mu sync.Mutex
	var keysFail func(http.ResponseWriter)
	issuer := &oidctest.Server{Algorithms: []string{oidc.ES256}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if keysFail != nil && !strings.Contains(r.URL.Path, ".well-known") {
			keysFail(w)
		} else {
			issuer.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	issuer.SetIssuer(server.URL)
	settings, err := (&picketv1.SignIn{Issuer: server.URL, Audience: "picket", UserClaim: "sub"}).MarshalVT()
	require.NoError(t, err)
	auth := NewAuthenticator(nil, signIn(settings))

	// rotate makes a new key the provider's only one, and returns a token signed with it.
	rotate := func(id string, fail func(http.ResponseWriter)) string {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		mu.Lock()
		defer mu.Unlock()
		issuer.PublicKeys, keysFail = []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: id, Algorithm: oidc.ES256}}, fail
		return oidctest.SignIDToken(key, id, oidc.ES256, fmt.Sprintf(`{"iss": %q, "aud": "picket", "sub": "ana", "exp": %d}`, server.URL, time.Now().Add(time.Hour).Unix()))
	}
	open := func(jwt string) error {
		_, err := auth.Open(t.Context(), "Bearer "+jwt)
		return err
	}
	first := rotate("first", nil)
	require.NoError(t, open(first))

	t.Log("keys that can't be fetched say nothing about a token")
	for _, fail := range []func(http.ResponseWriter){
		func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) },
		func(w http.ResponseWriter) { fmt.Fprint(w, `{"keys": []}`, strings.Repeat(" ", maxProviderReply)) },
	} {
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(open(rotate("unseen", fail))))
	}
	require.NoError(t, open(first))

	t.Log("the last keys outlast an outage, for a day, and no request but the first waits for the provider")
	age := func(by time.Duration) {
		older := *auth.staff.current.Load()
		older.fetched = older.fetched.Add(-by)
		auth.staff.current.Store(&older)
		auth.staff.failed.Store(nil)
	}
	var calls atomic.Int32
	rotate("unseen", func(w http.ResponseWriter) { calls.Add(1); w.WriteHeader(http.StatusBadGateway) })
	age(keysFreshFor)
	require.NoError(t, open(first))
	require.EqualValues(t, 1, calls.Load())
	auth.staff.failed.Store(new(time.Now().Add(time.Hour))) // so that no retry falls due on a slow machine
	require.NoError(t, open(first))
	require.EqualValues(t, 1, calls.Load())
	age(keysUsableFor)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(open(first)))
	age(-keysUsableFor)

	t.Log("a withdrawn key is forgotten, though no token names another")
	third := rotate("third", nil)
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(open(first)))
	require.NoError(t, open(third))
}
