package gateway

import (
	"context"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/gateway/view"
)

// replacedMeanwhile hears of a replaced node during its first answer.
type replacedMeanwhile struct {
	picketv1connect.UnimplementedRetentionServiceHandler
	revoked *[]byte
	answers uint64
}

func (r *replacedMeanwhile) Revoked() *[]byte    { return r.revoked }
func (r *replacedMeanwhile) Hear(encoded []byte) { r.revoked = &encoded }

func (r *replacedMeanwhile) ReadKept(context.Context, *picketv1.ReadKeptRequest) (*picketv1.ReadKeptResponse, error) {
	if r.answers++; r.answers == 1 {
		r.Hear([]byte("versions-0"))
	}
	return &picketv1.ReadKeptResponse{Version: r.answers}, nil
}

func TestReadKeptIsRepeatedIfANodeWasReplacedMeanwhile(t *testing.T) {
	service, g := &replacedMeanwhile{}, &gateway{View: &view.View{}}
	g.Revocations = service
	repeating := connect.WithInterceptors(connect.UnaryInterceptorFunc(g.withCurrentNodes))
	_, handler := picketv1connect.NewRetentionServiceHandler(service, repeating)
	server := httptest.NewServer(handler)
	defer server.Close()

	kept, err := picketv1connect.NewRetentionServiceClient(server.Client(), server.URL).ReadKept(t.Context(), &picketv1.ReadKeptRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 2, kept.GetVersion())
}
