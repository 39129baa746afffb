package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/cluster"
)

func TestALatePurgeErasesNoLaterPut(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	key, err := c.AdminKey()
	require.NoError(t, err)
	purge := func(basis string) int {
		url, body := c.URL(0)+picketv1connect.RetentionServicePurgeProcedure, strings.NewReader(`{"document_id": "claim"}`)
		req, err := http.NewRequestWithContext(s.ctx(), http.MethodPost, url, body)
		require.NoError(t, err)
		req.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {"application/json"}, header.Basis: {basis}}
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		return resp.StatusCode
	}
	s.permit("doc:claim viewer user:ana")
	sent := s.put(doc("claim", "with a name"))
	require.Equal(t, http.StatusOK, purge(sent))
	redacted := doc("claim", "without it")
	redacted.Reinstate = true
	later := s.put(redacted)
	require.Equal(t, http.StatusConflict, purge(sent))
	require.NotNil(t, s.get("ana", "claim"))
	require.Equal(t, http.StatusOK, purge(later))
	require.Nil(t, s.get("ana", "claim"))
}
