package endpoint

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/embed"
)

const dimensions = embedtest.NativeDimensions

type fixture struct {
	*testing.T
	*Client
	*embedtest.Service
}

func newFixture(t *testing.T) fixture {
	service, keyFile := embedtest.Start(t), filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyFile, []byte("\uFEFF"+embedtest.Key+"\r\n"), 0o600))
	space := embed.Space{Dimensions: dimensions, Model: embedtest.Model}
	c, err := New(Config{URL: service.URL + "/", KeyFile: keyFile}, space)
	require.NoError(t, err)
	c.RecordModelIn(func(context.Context, []float32, bool) ([]float32, error) {
		return embedtest.Vector(Probe, dimensions), nil
	})
	return fixture{t, c, service}
}

func (f fixture) requireVectors(least float32, texts ...string) {
	f.Helper()
	vectors, err := f.Vectors(f.Context(), texts)
	require.NoError(f, err)
	require.Len(f, vectors, len(texts))
	for i, got := range vectors {
		want := embedtest.Vector(texts[i], dimensions)
		require.NoError(f, content.Normalize(want, want))
		require.NoError(f, content.Normalize(got, got))
		var cosine float32
		for d := range want {
			cosine += want[d] * got[d]
		}
		require.Greater(f, cosine, least, "text %d", i)
	}
	require.Empty(f, f.Problem())
}

func numbered(count int, filler string) (texts []string) {
	for i := range count {
		texts = append(texts, fmt.Sprint("clause", i, filler))
	}
	return texts
}

func TestAnyNumberAndLengthOfTextsKeepsWithinThePublishedLimits(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.requireVectors(0.999)
	require.Empty(t, f.TakeCalls())
	f.requireVectors(0.999, numbered(2500, "")...)
	require.Len(t, f.TakeCalls(), 10)
	f.requireVectors(0.999, numbered(100, strings.Repeat("x", 7000))...)
	f.requireVectors(0.98, strings.Repeat("flood ", 3000)+strings.Repeat("fire ", 3600), "short")

	f.TakeCalls()
	_, err := f.Vectors(t.Context(), []string{
		strings.Repeat("洪", 10_001), strings.Repeat(" ", 20_000), "a" + strings.Repeat(" ", 40_000) + "b",
	})
	require.NoError(t, err)
	for _, input := range f.TakeCalls()[0].Input {
		require.NotContains(t, input, string(utf8.RuneError))
	}
}

func TestAServiceWithLowerLimitsAndFewerParameters(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
		switch {
		case asked.Dimensions != nil:
			embedtest.Refuse(w, 400, "", "This model does not support specifying dimensions.")
		case asked.EncodingFormat != "":
			embedtest.Refuse(w, 422, "", "unknown field encoding_format")
		case len(asked.Input) > 32:
			embedtest.Refuse(w, 413, "", "")
		case slices.ContainsFunc(asked.Input, func(text string) bool { return len(text) > 512 }):
			embedtest.Refuse(w, 400, "", "This model's maximum context length is 512 tokens")
		default:
			return false
		}
		return true
	})
	f.requireVectors(0.98, append(numbered(100, ""), strings.Repeat("flood damage ", 200))...)
	f.TakeCalls()
	f.requireVectors(0.999, "flood")
	require.Len(t, f.TakeCalls(), 1, "it remembers which parameters to leave out")
}

func TestPassingFailuresAreTriedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var calls atomic.Int32
	var limitedAt, nextAt atomic.Int64
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, _ embedtest.Request) bool {
		switch calls.Add(1) {
		case 1:
			limitedAt.Store(time.Now().UnixNano())
			w.Header().Set("Retry-After", "1")
			embedtest.Refuse(w, 429, "rate_limit_exceeded", "Rate limit reached on tokens per min")
		case 2:
			nextAt.Store(time.Now().UnixNano())
			embedtest.Refuse(w, 503, "", "overloaded")
		case 3:
			panic(http.ErrAbortHandler)
		default:
			return false
		}
		return true
	})
	f.requireVectors(0.999, "flood")
	require.GreaterOrEqual(t, time.Duration(nextAt.Load()-limitedAt.Load()), time.Second)
}

func TestACallIsRepeatedHoweverOftenItFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var calls atomic.Int32
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, _ embedtest.Request) bool {
		if calls.Add(1) > 7 {
			return false
		}
		embedtest.Refuse(w, http.StatusServiceUnavailable, "", "restarting")
		return true
	})
	f.requireVectors(0.999, "flood")
}

func TestALongPauseIsKeptByEveryCaller(t *testing.T) {
	t.Parallel()
	for name, value := range map[string]string{
		"Retry-After": time.Now().Add(time.Hour).UTC().Format(http.TimeFormat), "Retry-After-Ms": "120000",
	} {
		f := newFixture(t)
		f.SetFault(func(w http.ResponseWriter, _ *http.Request, _ embedtest.Request) bool {
			w.Header().Set(name, value)
			w.WriteHeader(http.StatusTooManyRequests)
			return true
		})
		for range 2 {
			_, err := f.Vectors(t.Context(), []string{"flood"})
			require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
		}
		require.Len(t, f.TakeCalls(), 1)
	}
}

func TestBadAnswersAreRefusedWithoutRepeatingThem(t *testing.T) {
	t.Parallel()
	const secret = "the confidential clause"
	good, echo := embedtest.Vector("a", dimensions), secret+" "+embedtest.Key
	item := func(index any, v []float32) string {
		return fmt.Sprintf(`{"index": %v, "embedding": %q}`, index, embedtest.Base64(v))
	}
	beside := func(other string) string { return `{"data": [` + item(0, good) + "," + other + "]}" }
	with := func(x float64) []float32 { return append([]float32{float32(x)}, good[1:]...) }
	for _, c := range []struct {
		status     int
		body, want string
	}{
		{401, echo, "embedding key"},
		{404, echo, "url and model"},
		{307, echo, "url and model"},
		{400, echo, "400 Bad Request"},
		{429, `{"error": {"type": "insufficient_quota"}}`, "quota"},
		{200, "<html>" + echo, "other than a list"},
		{200, `{"data": []}`, "0 vectors for 2 texts"},
		{200, beside(item(0, good)), "repeated"},
		{200, beside(item(2, good)), "out of range"},
		{200, beside(item("null", good)), "missing"},
		{200, beside(item(1, good[1:])), "95 dimensions, not 96"},
		{200, beside(item(1, with(math.NaN()))), "NaN"},
		{200, beside(item(1, with(math.Inf(1)))), "infinity"},
		{200, beside(item(1, make([]float32, dimensions))), "zeros"},
		{200, beside(`{"index": 1, "embedding": [null` + strings.Repeat(",1", dimensions-1) + `]}`), "of numbers"},
		{200, beside(`{"index": 1, "embedding": "AAA"}`), "other than a list"},
		{200, beside(`{"index": 1}`), "0 dimensions"},
	} {
		f := newFixture(t)
		f.SetFault(func(w http.ResponseWriter, _ *http.Request, _ embedtest.Request) bool {
			w.Header().Set("Location", f.URL+"/embeddings")
			w.WriteHeader(c.status)
			_, _ = io.WriteString(w, c.body)
			return true
		})
		_, err := f.Vectors(t.Context(), []string{secret})
		require.ErrorContains(t, err, c.want)
		require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err), c.want)
		require.Equal(t, refusal.EmbeddingFailed, refusal.ReasonOf(err))
		require.Contains(t, f.Problem(), c.want)
		require.NotContains(t, err.Error(), secret)
		require.NotContains(t, err.Error(), embedtest.Key)
		calls := f.TakeCalls()
		require.LessOrEqual(t, len(calls), 2, c.want)
		require.Equal(t, 1, strings.Count(fmt.Sprint(calls), secret), "only Probe is tried after it: %s", c.want)
	}
}

func TestASilentServiceIsUnavailableAtTheDeadline(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.SetFault(func(_ http.ResponseWriter, r *http.Request, _ embedtest.Request) bool {
		<-r.Context().Done()
		return true
	})
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := f.Vectors(ctx, numbered(2000, ""))
	require.ErrorContains(t, err, "in time")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}

func TestWhereTheKeyComesFromAndMayGo(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.WriteFile(f.config.KeyFile, []byte("KEY = "+embedtest.Key), 0o600))
	_, err := f.Vectors(t.Context(), []string{"flood"})
	require.ErrorContains(t, err, "nothing else")
	require.NotContains(t, err.Error(), embedtest.Key)
	require.Empty(t, f.TakeCalls())

	t.Setenv(KeyVariable, embedtest.Key)
	f.config.KeyFile = ""
	f.requireVectors(0.999, "flood")

	// These are only parsed, and never called.
	_, err = Config{URL: "http://embedder.invalid/v1"}.key()
	require.ErrorContains(t, err, "in the clear")
	for _, url := range []string{
		"", "embedder.invalid", "ftp://embedder.invalid",
		"https://a:hunter2@embedder.invalid", "https://embedder.invalid?key=hunter2",
	} {
		err := Config{URL: url}.Check()
		require.Error(t, err, url)
		require.NotContains(t, err.Error(), "hunter2")
	}
	target, err := Config{URL: "https://embedder.invalid/d/embeddings?api-version=1"}.target()
	require.NoError(t, err)
	require.Equal(t, "https://embedder.invalid/d/embeddings?api-version=1", target.String())
}
