package gateway

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

func TestAHealthCheckSaysWhetherPutsAreEmbedded(t *testing.T) {
	for _, embedder := range []*endpoint.Client{nil, {}} {
		g, resp := &gateway{View: &view.View{Config: view.Config{Endpoint: embedder}}}, httptest.NewRecorder()
		g.health.Store(&wire.NodeStatus{Ready: true})
		g.readyz(resp, httptest.NewRequestWithContext(t.Context(), "GET", "/readyz", nil))
		require.Equal(t, embedder != nil, resp.Header().Get("Picket-Embeds") != "")
	}
}
