package sockets

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCorkedAnswersArriveWholeOnOneConnection(t *testing.T) {
	for name, start := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		t.Run(name, func(t *testing.T) {
			body := bytes.Repeat([]byte("0123456789"), mostCorked/5)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				size, _ := strconv.Atoi(r.URL.RawQuery)
				w.Header().Set("Caller", r.RemoteAddr)
				_, _ = InOneWrite(w, r).Write(body[:size])
			}))
			server.Listener, server.Config.ConnContext = NewCorkListener(server.Listener), WithCork
			start(server)
			defer server.Close()
			callers := map[string]bool{}
			for _, size := range []int{1, leastCorked, 20_000, mostCorked + 1, mostCorked, 0} {
				resp, err := server.Client().Get(server.URL + "?" + strconv.Itoa(size))
				require.NoError(t, err)
				got, err := io.ReadAll(resp.Body)
				require.NoError(t, err)
				require.NoError(t, resp.Body.Close())
				require.Equal(t, body[:size], got)
				require.Equal(t, size <= mostCorked, resp.ContentLength == int64(size))
				callers[resp.Header.Get("Caller")] = true
			}
			require.Len(t, callers, 1)
		})
	}
}
