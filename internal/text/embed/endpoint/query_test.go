package endpoint

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/embedtest"
)

func (f fixture) awaitRecovery() {
	f.Helper()
	go f.Watch(f.Context())
	require.Eventually(f, func() bool { return f.outage.cause() == nil }, time.Minute, time.Millisecond)
	_, err := f.OptionalQueryVector(f.Context(), "flood")
	require.NoError(f, err)
}

func TestALoadGoesOnAfterItsSearchHasLeft(t *testing.T) {
	t.Parallel()
	f, loaded := newFixture(t), make(chan struct{})
	f.outage.patience = 300 * time.Millisecond
	first, dropped := atomic.Bool{}, make(chan bool, 1)
	f.SetFault(func(_ http.ResponseWriter, r *http.Request, _ embedtest.Request) bool {
		beganLoad := !first.Swap(true)
		select {
		case <-loaded:
		case <-r.Context().Done():
		}
		if beganLoad {
			dropped <- r.Context().Err() != nil
		}
		return false
	})
	_, err := f.OptionalQueryVector(f.Context(), "flood")
	require.ErrorContains(t, err, "in time")
	_, err = f.OptionalQueryVector(f.Context(), "not sent")
	require.ErrorContains(t, err, "in time")
	_, err = f.QueryVector(f.Context(), "sent")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.Contains(t, f.Problem(), "in time")
	close(loaded)
	require.False(t, <-dropped)
	require.False(t, slices.ContainsFunc(f.TakeCalls(), func(call embedtest.Request) bool { return call.Input[0] == "not sent" }))
	f.awaitRecovery()
}

func TestADeadServiceIsAskedOnlyByTheWatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, _ embedtest.Request) bool {
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	_, err := f.OptionalQueryVector(f.Context(), "flood")
	require.ErrorContains(t, err, "503")
	f.TakeCalls()
	for range 100 {
		_, err = f.OptionalQueryVector(f.Context(), "flood")
		require.ErrorContains(t, err, "503")
	}
	require.Empty(t, f.TakeCalls())
	f.SetFault(nil)
	f.awaitRecovery()
	require.Empty(t, f.Problem())
}

func TestOneBadTextOrOneHastyCallerBeginsNoOutage(t *testing.T) {
	t.Parallel()
	f, release := newFixture(t), make(chan struct{})
	defer close(release)
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
		switch asked.Input[0] {
		case "poison":
			_, _ = f.QueryVector(f.Context(), "flood") // another search is served meanwhile
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		case "slow":
			<-release
		}
		return false
	})
	_, err := f.OptionalQueryVector(f.Context(), "poison")
	require.Error(t, err)
	require.Nil(t, f.outage.cause())

	hasty, cancel := context.WithDeadline(f.Context(), time.Now().Add(50*time.Millisecond))
	defer cancel()
	_, err = f.OptionalQueryVector(hasty, "slow")
	require.ErrorContains(t, err, "in time")
	require.Nil(t, f.outage.cause())
}

func TestEveryPartOfATextHasItsPrefixOnce(t *testing.T) {
	t.Parallel()
	const window = 1000
	for name, limit := range map[string]embedtest.Fault{
		"a service that refuses long texts": func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
			isLong := slices.ContainsFunc(asked.Input, func(text string) bool { return len(text) > window })
			if isLong {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			}
			return isLong
		},
		"one that cuts them": func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
			asked.Input = slices.Clone(asked.Input)
			for i, text := range asked.Input {
				asked.Input[i] = text[:min(len(text), window)]
			}
			embedtest.Answer(w, asked)
			return true
		},
	} {
		f, text := newFixture(t), strings.Join(numbered(2000, ""), " ")
		f.space.QueryPrefix, f.space.PassagePrefix = "query: ", "passage: "
		f.SetFault(limit)
		requireAllHave := func(prefix string) {
			var read string
			for _, call := range f.TakeCalls() {
				for _, input := range call.Input {
					if strings.Contains(input, "clause") {
						require.True(t, strings.HasPrefix(input, prefix) && strings.Count(input, ": ") == 1, "%s: %.40q", name, input)
						read += input[:min(len(input), window)] + " "
					}
				}
			}
			require.Contains(t, read, "clause1999 ", name)
		}
		_, err := f.Vectors(f.Context(), []string{text})
		require.NoError(t, err, name)
		requireAllHave("passage: ")
		_, err = f.QueryVector(f.Context(), text[len(text)-3*window:])
		require.NoError(t, err, name)
		requireAllHave("query: ")
	}
}

func TestTheErrorsOfLocalServicesAreSorted(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
		want   failureKind
	}{
		{400, `{"error": {"message": "Post \"http://127.0.0.1:41873/tokenize\": dial tcp 127.0.0.1:41873: connect: connection refused"}}`, passing},
		{400, `do embedding request: Post "http://127.0.0.1:41873/embedding": EOF`, passing},
		{400, "unexpected server status: llm server loading model", passing},
		{400, "invalid input: the connection refused the claim", unexplained},
		{499, "request canceled", passing},
		{424, "CUDA_ERROR_OUT_OF_MEMORY", passing},
		{422, "batch size 33 > maximum allowed batch size 32", tooLarge},
		{422, "`inputs` must have less than 512 tokens. Given: 600", tooLarge},
		{501, "This server does not support embeddings.", lasting},
	} {
		failure, _ := statusFailure(c.status, []byte(c.body))
		require.Equal(t, c.want, failure.kind, c.body)
	}
}
