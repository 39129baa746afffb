package gateway

import (
	"net/http"

	"larkmoor.example/picket/internal/gateway/adapters/scim"
	"larkmoor.example/picket/internal/gateway/confine"
	"larkmoor.example/picket/internal/gateway/credential"
)

// directory serves SCIM, after the checks that the API's interceptors make of any write. Like those, they come once the body
// has arrived, since its key may have been revoked meanwhile.
func (g *gateway) directory() http.Handler {
	serve := g.writes.Directory()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := scim.AwaitBody(r)
		if err == nil {
			err = g.confirmCaller(r.Context(), credential.SCIMPath)
		}
		if err == nil {
			err = confine.Check(credential.Of(r.Context()), r)
		}
		if secrets := g.secrets.Recent(r.Context()); err == nil && secrets.Foreign {
			err = secrets.Refusal()
		}
		if err != nil {
			scim.Refuse(w, r, err)
			return
		}
		serve.ServeHTTP(w, r)
	})
}
