package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"path"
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
		c.balancer.read.transport.DialContext = fewAtATime(func(context.Context, string, string) (net.Conn, error) {
			<-t.Context().Done()
			return nil, t.Context().Err()
		})
		c.balancer.gateways[0].heard.Store(int64(now() + time.Hour))
		ctx, cancel := context.WithTimeout(t.Context(), 2*longestQueue)
		defer cancel()
		var refused atomic.Int32
		var searches sync.WaitGroup
		for range readsPerGateway + 100 {
			searches.Go(func() {
				_, err := c.Search(ctx, &picketv1.SearchRequest{})
				if connect.CodeOf(err) == connect.CodeResourceExhausted && Reason(err) == "OVERLOAD" {
					refused.Add(1)
				}
			})
		}
		searches.Wait()
		require.EqualValues(t, 100, refused.Load())
	})
}

func TestAFloodOfSearchesHoldsUpNoRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{URLs: []string{"http://gateway"}, Key: "key"})
		require.NoError(t, err)
		defer c.Close()
		const handshake = 300 * time.Millisecond
		for _, kind := range []policy{c.balancer.read, c.balancer.write} {
			kind.transport.DialContext = fewAtATime(func(context.Context, string, string) (net.Conn, error) {
				time.Sleep(handshake)
				near, far := net.Pipe()
				go answerAllButSearches(t, far)
				return near, nil
			})
		}
		for range 100 {
			go func() { _, _ = c.Search(t.Context(), &picketv1.SearchRequest{}) }()
		}
		synctest.Wait()
		began := time.Now()
		_, err = c.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{})
		require.NoError(t, err)
		require.Equal(t, handshake, time.Since(began))
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the searches to end
	})
}

func answerAllButSearches(t *testing.T, conn net.Conn) {
	context.AfterFunc(t.Context(), func() { _ = conn.Close() })
	for from := bufio.NewReader(conn); ; {
		req, err := http.ReadRequest(from)
		if err != nil {
			return
		}
		if _, err = io.Copy(io.Discard, req.Body); err == nil && path.Base(req.URL.Path) != "Search" {
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Type: application/proto\r\nContent-Length: 0\r\n\r\n")
		}
	}
}
