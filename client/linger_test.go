package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
)

// abandonSearch has a caller give up on a search that a gateway holds. It returns the request's context there.
func abandonSearch(t *testing.T) (atGateway context.Context, c *client.Client) {
	held, release := make(chan context.Context), make(chan struct{})
	procedure, mux := picketv1connect.SearchServiceSearchProcedure, http.NewServeMux()
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure,
		func(ctx context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
			if req.GetUser() == "slow" {
				held <- ctx
				<-release
			}
			return &picketv1.SearchResponse{}, nil
		}))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	t.Cleanup(func() { close(release) })
	c = dial(t, client.Config{URLs: []string{server.URL}})

	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		_, err := c.Search(ctx, &picketv1.SearchRequest{User: "slow"})
		ended <- err
	}()
	atGateway = <-held
	cancel()
	require.Equal(t, connect.CodeCanceled, connect.CodeOf(<-ended))
	return atGateway, c
}

func TestGivingUpOnAReadClosesItsConnectionOnlyIfItStaysUnanswered(t *testing.T) {
	atGateway, c := abandonSearch(t)
	for range 20 {
		_, err := c.Search(t.Context(), &picketv1.SearchRequest{})
		require.NoError(t, err)
	}
	require.NoError(t, atGateway.Err())
	<-atGateway.Done()
}
