package e2e

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/embed"
	"larkmoor.example/picket/internal/embed/endpoint"
	"larkmoor.example/picket/internal/lab/embedtest"
)

// The restriction is made while the put is embedded. Its connection stays open, as a proxy's may when the caller has gone.
func TestAQuickBarePutLiftsNothingThatWasClosedSinceItArrived(t *testing.T) {
	service := embedtest.Start(t)
	c, s := start(t, smallClusterWith(cluster.Embedding{
		Space:  embed.Space{Dimensions: 64, Model: embedtest.Model},
		Config: endpoint.Config{URL: service.URL, KeyFile: inputFile(t, "key", embedtest.Key)},
	}))
	for _, name := range []string{"put-expiry", "reinstate"} {
		service.SetFault(func(http.ResponseWriter, *http.Request, embedtest.Request) bool { return false })
		r, ctx := races[name], s.ctx()
		r.prepare(s, name)
		s.put(doc(name, "first edition"))
		service.SetFault(func(http.ResponseWriter, *http.Request, embedtest.Request) bool {
			assert.NoError(t, r.close(ctx, s.Client, name))
			return false
		})
		assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(r.late(ctx, bare(t, c, 0), name)), name)
		assert.Nil(t, s.get(name, name), name)
	}
}
