package e2e

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

// The restriction is made while the put is embedded. Its connection stays open, as a proxy's may when the caller has gone.
func TestAQuickBarePutLiftsNothingThatWasClosedSinceItArrived(t *testing.T) {
	service := embedtest.Start(t)
	c, s := start(t, smallClusterWith(cluster.Embedding{
		Space:  embed.Space{Dimensions: 64, Model: embedtest.Model},
		Config: endpoint.Config{URL: service.URL, KeyFile: inputFile(t, "key", embedtest.Key)},
	}))
	byPut := races["put-expiry"]
	byPut.close = putting(func(d *pb.Document) { d.ExpiresAt = timestamppb.New(time.Now().Add(-time.Hour)) })
	newerText := race{before: []string{granted}, late: putting(func(*pb.Document) {}), close: putting(func(d *pb.Document) { d.Chunks[0].Text = "final" })}
	for name, r := range map[string]race{
		"put-expiry": races["put-expiry"], "reinstate": races["reinstate"], "expiry-by-put": byPut, "newer-text": newerText,
	} {
		service.SetFault(func(http.ResponseWriter, *http.Request, embedtest.Request) bool { return false })
		ctx := s.ctx()
		r.prepare(s, name)
		s.put(doc(name, "first edition"))
		var closing atomic.Bool // a put that closes is embedded too
		service.SetFault(func(http.ResponseWriter, *http.Request, embedtest.Request) bool {
			if !closing.Swap(true) {
				assert.NoError(t, r.close(ctx, s.Client, name))
			}
			return false
		})
		assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(r.late(ctx, bare(t, c, 0), name)), name)
		if served := s.get(name, name); name == "newer-text" {
			assert.Equal(t, "final", served.GetDocument().GetChunks()[0].GetText())
		} else {
			assert.Nil(t, served, name)
		}
	}
}
