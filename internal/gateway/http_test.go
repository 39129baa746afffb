package gateway

import (
	"bytes"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHandlersPanicIsLoggedAndAClientsFaultIsNot(t *testing.T) {
	var logged bytes.Buffer
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") }))
	server.Config.ErrorLog = log.New(serverLog{slog.New(slog.NewTextHandler(&logged, nil))}, "", 0)
	server.Config.ErrorLog.Print("http: TLS handshake error from 127.0.0.1:1: EOF")
	require.Empty(t, logged.String())

	server.Start()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	require.NoError(t, err)
	_, err = server.Client().Do(req) //nolint:bodyclose // there is none
	require.ErrorIs(t, err, io.EOF)
	server.Close()
	require.Regexp(t, `level=ERROR .*a bug`, logged.String())
}
