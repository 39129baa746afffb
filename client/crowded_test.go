package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// The gateway answers other calls, but is too busy to take a new connection.
func TestReadsThatFindNoConnectionAreRefusedAsOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{URLs: []string{"http://gateway"}, Key: "key"})
		require.NoError(t, err)
		c.balancer.transport.DialContext = fewAtATime(func(context.Context, string, string) (net.Conn, error) {
			<-t.Context().Done()
			return nil, t.Context().Err()
		})
		c.balancer.gateways[0].heard.Store(int64(now() + time.Hour))
		ctx, cancel := context.WithTimeout(t.Context(), 2*longestQueue)
		defer cancel()
		var refused atomic.Int32
		var searches sync.WaitGroup
		for range 100 {
			searches.Go(func() {
				_, err := c.Search(ctx, &picketv1.SearchRequest{})
				if connect.CodeOf(err) == connect.CodeResourceExhausted && Reason(err) == "OVERLOAD" {
					refused.Add(1)
				}
			})
		}
		searches.Wait()
		require.EqualValues(t, 100-parallelDials, refused.Load())
	})
}
