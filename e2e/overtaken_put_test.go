package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

func TestAPutThatIsOvertakenWheneverItIsEmbeddedGetsIn(t *testing.T) {
	service := embedtest.Start(t)
	c, s := start(t, smallClusterWith(cluster.Embedding{
		Space:  embed.Space{Dimensions: 64, Model: embedtest.Model},
		Config: endpoint.Config{URL: service.URL, KeyFile: inputFile(t, "key", embedtest.Key)},
	}))
	load := func(by session, text string) error {
		req := docs(doc("terms", text))
		req.Load = &pb.Load{Source: "feed"}
		_, err := by.PutDocuments(by.ctx(), req)
		return err
	}
	require.NoError(t, load(s, "old"))
	s.permit("doc:terms viewer user:ana")
	service.TakeCalls()

	poller := open(t, c)
	service.SetFault(func(http.ResponseWriter, *http.Request, embedtest.Request) bool {
		assert.NoError(t, load(poller, "old"))
		return false
	})
	require.NoError(t, load(s, "new"))
	require.Equal(t, []string{"new"}, inputsOf(service.TakeCalls()))
	require.Equal(t, "new", s.get("ana", "terms").Document.Chunks[0].Text)
}
