package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
)

func TestAFoldersRetractionCoversWhatIsPutMeanwhile(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.permit("folder:claims viewer user:ana", "doc:early parent folder:claims", "doc:late parent folder:claims")
	s.put(doc("early", "rust"))
	gateway, err := url.Parse(c.URL(0))
	require.NoError(t, err)
	put := sync.OnceFunc(func() { assert.NoError(t, errorOf(s.tryPut(doc("late", "paint")))) })
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == picketv1connect.DocumentServiceRetractDocumentsProcedure {
			put()
		}
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
	}))
	proxy.Config.Protocols = &http.Protocols{}
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	defer proxy.Close()

	key, err := c.AdminKey()
	require.NoError(t, err)
	cmd := commandWith(t, c, key, "retract", "--folder", "claims")
	cmd.Args[len(cmd.Args)-1] = proxy.URL
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, string(out))
	require.Nil(t, s.get("ana", "late"))
	require.Contains(t, string(out), "early\nlate\n")
}
