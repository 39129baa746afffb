package client

import (
	"errors"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/base/refusal"
)

type answerer func(*http.Request) (*http.Response, error)

func (a answerer) RoundTrip(req *http.Request) (*http.Response, error) { return a(req) }

func status(code int, reason refusal.Reason) answerer {
	return func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: code, Header: http.Header{refusal.Header: {string(reason)}}, Body: http.NoBody}, nil
	}
}

// writeThrough sends a write to a healthy gateway, whose attempts get these answers in turn.
func writeThrough(t *testing.T, answers ...answerer) (code int, attempts int32, err error) {
	b, err := newBalancer(Config{URLs: []string{"http://a"}})
	require.NoError(t, err)
	var sent atomic.Int32
	b.gateways[0].probes = status(http.StatusOK, "")
	b.write.transport.RegisterProtocol("http", answerer(func(req *http.Request) (*http.Response, error) {
		return answers[sent.Add(1)-1](req)
	}))
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, picketv1connect.DocumentServiceRetractDocumentsProcedure, strings.NewReader("x"))
	require.NoError(t, err)
	resp, err := b.Do(req)
	time.Sleep(time.Second) // for the last health check
	if err != nil {
		return 0, sent.Load(), err
	}
	defer resp.Body.Close()
	return resp.StatusCode, sent.Load(), nil
}

func TestAWriteGetsPastADeadPathToALiveGateway(t *testing.T) {
	dead := func(req *http.Request) (*http.Response, error) {
		select {
		case <-req.Context().Done():
		case <-time.After(time.Hour):
		}
		return nil, errors.New("dead")
	}
	slow := func(req *http.Request) (*http.Response, error) {
		time.Sleep(25 * time.Second)
		return status(http.StatusOK, "")(req)
	}
	for name, answers := range map[string][]answerer{
		"a proxy's timeout":     {status(http.StatusGatewayTimeout, ""), status(http.StatusOK, "")},
		"dead connections":      {dead, dead, status(http.StatusOK, "")},
		"a slow one still wins": {slow, dead},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			code, attempts, err := writeThrough(t, answers...)
			require.NoError(t, err, name)
			require.Equal(t, http.StatusOK, code, name)
			require.Len(t, answers, int(attempts), name)
			require.Less(t, time.Since(began), time.Minute, name) // of the test's own clock
		})
	}
}

func TestARepeatsRefusalDoesNotSayThatNothingWasDone(t *testing.T) {
	lost := func(*http.Request) (*http.Response, error) { return nil, errors.New("reset") }
	unreached := func(*http.Request) (*http.Response, error) {
		return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
	}
	for want, refused := range map[int]answerer{
		http.StatusBadRequest: status(http.StatusBadRequest, refusal.EmbeddingFailed), http.StatusForbidden: status(http.StatusForbidden, refusal.NoRight),
	} {
		synctest.Test(t, func(t *testing.T) {
			_, _, err := writeThrough(t, lost, refused)
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
			_, _, err = writeThrough(t, func(req *http.Request) (*http.Response, error) {
				_, _ = req.GetBody() // as net/http does when a connection that it has used before breaks
				return refused(req)
			})
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
			code, _, err := writeThrough(t, unreached, refused)
			require.NoError(t, err)
			require.Equal(t, want, code)
		})
	}
}

func TestAPutThatMayBeEmbeddingIsNotCopied(t *testing.T) {
	b := twoGateways(t)
	isOverdue := func(procedure string) bool {
		c := newCall(b, b.write, &http.Request{URL: &url.URL{Path: procedure}}, nil)
		c.lastSent = now() - 4*time.Minute
		return c.isOverdue()
	}
	require.True(t, isOverdue(picketv1connect.DocumentServicePutDocumentsProcedure))
	b.gateways[1].probes = answerer(func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{header.Embeds: {"1"}}, Body: http.NoBody}, nil
	})
	require.True(t, b.gateways[1].ready())
	require.False(t, isOverdue(picketv1connect.DocumentServicePutDocumentsProcedure))
	require.True(t, isOverdue(picketv1connect.DocumentServiceRetractDocumentsProcedure))
}
