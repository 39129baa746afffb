package gateway

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/embed/endpoint"
	"larkmoor.example/picket/internal/wire"
)

func TestAHealthCheckSaysWhetherPutsAreEmbedded(t *testing.T) {
	for _, embedder := range []*endpoint.Client{nil, {}} {
		g, resp := &gateway{Config: Config{Endpoint: embedder}}, httptest.NewRecorder()
		g.health.Store(&wire.NodeStatus{Ready: true})
		g.readyz(resp, nil)
		require.Equal(t, embedder != nil, resp.Header().Get("Picket-Embeds") != "")
	}
}
