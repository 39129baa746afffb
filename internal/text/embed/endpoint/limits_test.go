package endpoint

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/text/embed"
)

func TestWordsAboutSizeCountOnlyWhereTheyAreSure(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
		want   failureKind
	}{
		{429, "Too many tokens, please wait before trying again.", limited},
		{504, "The server took too long to respond.", passing},
		{429, "Request too large for the model on tokens per min", tooLarge},
		{500, "input (600 tokens) is too large to process", tooLarge},
		{400, "Too many tokens", tooLarge},
	} {
		failure, _ := statusFailure(c.status, []byte(c.body))
		require.Equal(t, c.want, failure.kind, c.body)
	}
}

func TestABatchIsHalvedWhateverTheServiceCallsItsLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
		if len(asked.Input) > 10 {
			embedtest.Refuse(w, 400, "", "höchstens zehn")
		}
		return len(asked.Input) > 10
	})
	f.requireVectors(0.999, numbered(101, "")...)
}

func TestEachRepeatUnderAQuotaGetsFurther(t *testing.T) {
	t.Parallel()
	const texts = 1000
	for _, quota := range []int{600, 100} { // the second is less than one whole call
		f := newFixture(t)
		var mu sync.Mutex
		var left, billed int
		f.SetFault(func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
			mu.Lock()
			defer mu.Unlock()
			if len(asked.Input) > left {
				w.Header().Set("Retry-After", "60")
				w.WriteHeader(http.StatusTooManyRequests)
				return true
			}
			left, billed = left-len(asked.Input), billed+len(asked.Input)-1 // one is Probe
			return false
		})
		for minute := 0; billed < texts; minute++ {
			require.Less(t, minute, 100, quota)
			left = quota
			f.notBefore.Store(0)
			if _, err := f.Vectors(t.Context(), numbered(texts, "")); err != nil {
				require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
				require.Less(t, billed, texts, "it has paid for them all")
			}
		}
		require.Equal(t, texts, billed)
		require.Empty(t, f.paid.newer)
	}
}

func TestACallThatTakesTooLongIsMadeSmaller(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.callTimeout = time.Second
	f.SetFault(func(_ http.ResponseWriter, r *http.Request, asked embedtest.Request) bool {
		if len(asked.Input) > 100 {
			<-r.Context().Done()
		}
		return len(asked.Input) > 100
	})
	f.requireVectors(0.999, numbered(120, "")...)
	require.LessOrEqual(t, len(f.TakeCalls()[1].Input)-1, 120/4, "a half may take too long as well")
}

// A lapsing context reaches its deadline when it is cancelled.
type lapsing struct{ context.Context }

func (l lapsing) Err() error {
	if l.Context.Err() != nil {
		return context.DeadlineExceeded
	}
	return nil
}

func TestARequestThatRanOutOfTimeGoesOnWhenRepeated(t *testing.T) {
	t.Parallel()
	f, texts := newFixture(t), numbered(20, "")
	ctx, lapse := context.WithCancel(t.Context())
	defer lapse()
	var answered atomic.Bool
	f.SetFault(func(w http.ResponseWriter, r *http.Request, asked embedtest.Request) bool {
		switch {
		case len(asked.Input) > 10+1:
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		case len(asked.Input) == 1: // Probe
			return false
		case answered.Swap(true):
			lapse()
			<-r.Context().Done()
		default:
			return false
		}
		return true
	})
	_, err := f.Vectors(lapsing{ctx}, texts)
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
	f.SetFault(func(http.ResponseWriter, *http.Request, embedtest.Request) bool { return false })
	f.TakeCalls()
	f.requireVectors(0.999, texts...)
	require.Equal(t, append(texts[10:], Probe), f.TakeCalls()[0].Input)
}

func TestAMissingIndexIsZero(t *testing.T) {
	f, vectors := newFixture(t), make([][]float32, 2)
	a, b := embedtest.Vector("a", dimensions), embedtest.Vector("b", dimensions)
	body := fmt.Sprintf(`{"data": [{"index": 1, "embedding": %q}, {"embedding": %q}]}`, embedtest.Base64(b), embedtest.Base64(a))
	require.Nil(t, f.decode([]byte(body), vectors))
	require.Equal(t, [][]float32{a, b}, vectors)
}

func TestAzuresKeyGoesInItsOwnHeader(t *testing.T) {
	for _, c := range []struct{ query, key, want string }{{"?api-version=1", "k", "k"}, {"?api-version=1", "a.b.c", ""}, {"", "k", ""}} {
		t.Setenv(KeyVariable, c.key)
		client, err := New(Config{URL: "https://embedder.invalid/v1" + c.query}, embed.Space{}) // it is never called
		require.NoError(t, err)
		req, err := client.newRequest(t.Context(), nil, 0)
		require.NoError(t, err)
		require.Equal(t, c.want, req.Header.Get("Api-Key"))
	}
}
