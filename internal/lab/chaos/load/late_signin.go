package load

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// signInLate gives up on turning sign-in on, turns it off, and then lets the first request arrive.
func (l *Load) signInLate(c *client.Client, proxy *slowProxy) {
	if !l.signingIn.TryLock() {
		return // the cluster has only one such setting
	}
	defer l.signingIn.Unlock()
	provider := httptest.NewServer(http.HandlerFunc(describeProvider))
	defer provider.Close()
	setting := l.newCase("go-client.sign-in")
	ctx, cancel := context.WithTimeout(l.ctx, giveUpAfter)
	defer cancel()
	proxy.hold.Lock()
	on := &picketv1.SetSignInRequest{SignIn: &picketv1.SignIn{Issuer: provider.URL, Audience: "picket"}}
	_, _ = client.Service(c, picketv1connect.NewCredentialServiceClient).SetSignIn(ctx, on) // it can only time out
	l.note(history.Abandoned, history.Outcome{}, history.Case{Name: setting.name})
	l.restrict(setting, &picketv1.SetSignInRequest{}, true)
	proxy.hold.Unlock()

	clock.Sleep(l.ctx, watchFor/3)
	e := &history.Event{Kind: history.Look, Start: history.Now()}
	listed, _ := l.must(&picketv1.ListKeysRequest{}).(*picketv1.ListKeysResponse)
	e.End = history.Now()
	e.Cases = []history.Case{{Name: setting.name, Shown: listed.GetSignIn().GetIssuer() == provider.URL}}
	l.recorder.Add(e)
}

// describeProvider is as much of an OIDC provider as turning sign-in on needs.
func describeProvider(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(w, `{"issuer": "http://%[1]s", "jwks_uri": "http://%[1]s/keys", "keys": []}`, r.Host)
}
