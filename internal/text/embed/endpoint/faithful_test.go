package endpoint

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/embedtest"
)

// serveModel makes the service answer with other vectors, under the same name.
func (f fixture) serveModel(model func(text string) []float32) {
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
		var items []string
		for i, text := range asked.Input {
			items = append(items, fmt.Sprintf(`{"index": %d, "embedding": %q}`, i, embedtest.Base64(model(text))))
		}
		fmt.Fprintf(w, `{"model": %q, "data": [%s]}`, asked.Model, strings.Join(items, ","))
		return true
	})
}

func TestNoVectorOfAnotherModelIsReturned(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.requireVectors(0.999, "flood")

	f.serveModel(func(text string) []float32 { return embedtest.Vector(strings.ReplaceAll(text, "r", "x"), dimensions) })
	_, err := f.Vectors(t.Context(), numbered(600, ""))
	require.ErrorContains(t, err, "another model")
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	_, err = f.QueryVector(t.Context(), "flood")
	require.ErrorContains(t, err, "another model")
	require.Contains(t, f.Problem(), "another model")
	require.Empty(t, f.paid.newer, "a repeat must not get them either")

	t.Log("the same model, with its numbers a tenth off, is taken")
	random := rand.New(rand.NewPCG(1, 2))
	f.serveModel(func(text string) []float32 {
		v := embedtest.Vector(text, dimensions)
		for d := range v {
			v[d] *= 1 + float32(random.NormFloat64())/10
		}
		return v
	})
	f.requireVectors(0.98, "flood")
}

func TestAServiceThatTakesOneTextACallIsCheckedToo(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var swapped atomic.Bool
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
		if len(asked.Input) > 1 {
			embedtest.Refuse(w, 400, "", "Too many inputs")
			return true
		}
		if swapped.Load() {
			asked.Input = []string{strings.ReplaceAll(asked.Input[0], "r", "x")}
		}
		embedtest.Answer(w, asked)
		return true
	})
	f.requireVectors(0.999, numbered(5, "")...)
	f.TakeCalls()
	f.requireVectors(0.999, "flood", "fire")
	require.Len(t, f.TakeCalls(), 4)
	swapped.Store(true)
	_, err := f.QueryVector(t.Context(), "flood")
	require.ErrorContains(t, err, "another model")
}

func TestOneBadTextHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	isBad := func(text string) bool { return strings.Contains(text, "0 0 0") }
	refusing := func(status int) func(fixture) {
		return func(f fixture) {
			f.SetFault(func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
				refused := slices.ContainsFunc(asked.Input, isBad)
				if refused {
					embedtest.Refuse(w, status, "", "unsupported value: NaN")
				}
				return refused
			})
		}
	}
	giving := func(x float64) func(fixture) {
		return func(f fixture) {
			f.serveModel(func(text string) []float32 {
				if isBad(text) {
					return slices.Repeat([]float32{float32(x)}, dimensions)
				}
				return embedtest.Vector(text, dimensions)
			})
		}
	}
	for name, fault := range map[string]func(fixture){
		"400": refusing(400), "500": refusing(500), "NaN": giving(math.NaN()), "zeros": giving(0),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, texts := newFixture(t), numbered(12, "")
			texts[4] = "totals 0 0 0"
			fault(f)
			vectors, err := f.Vectors(t.Context(), texts)
			require.NoError(t, err)
			for i, text := range texts {
				if isBad(text) {
					require.Nil(t, vectors[i])
				} else {
					require.Greater(t, similarity(vectors[i], embedtest.Vector(text, dimensions)), float32(0.999))
				}
			}
			require.Equal(t, maxInputs, f.mostBesideProbe(), "a bad text is no limit on batches")
			_, err = f.QueryVector(t.Context(), texts[4])
			require.ErrorContains(t, err, "search by keyword")
			require.Empty(t, f.Problem())
		})
	}
}

func TestAllOfATextCountsWhereverTheServiceCutsIt(t *testing.T) {
	t.Parallel()
	for _, window := range []int{128, 300, 512, 2048} {
		f := newFixture(t)
		f.serveModel(func(text string) []float32 {
			words := strings.Fields(text)
			return embedtest.Vector(strings.Join(words[:min(len(words), window)], " "), dimensions)
		})
		f.requireVectors(0.95, "short", strings.Repeat("v w ", window/2)+strings.Repeat("y z ", window/3))
		f.requireVectors(0.999, strings.Join(numbered(min(window/2, 500), ""), " ")) // it fits, so it stays in one piece
	}
}

func TestAServiceThatCutsNothingGetsEachTextOnce(t *testing.T) {
	t.Parallel()
	ordinary, constant, texts := newFixture(t), newFixture(t), numbered(20, strings.Repeat(" flood", 300))
	constant.serveModel(func(string) []float32 { return embedtest.Vector(Probe, dimensions) })
	for _, f := range []fixture{ordinary, constant} {
		var calls []embedtest.Request
		for range 2 { // the first time, it also measures the window
			_, err := f.Vectors(t.Context(), texts)
			require.NoError(t, err)
			calls = f.TakeCalls()
		}
		require.Len(t, calls, 1)
		require.Equal(t, append(texts, Probe), calls[0].Input)
	}
}

func TestALimitOnBatchesIsRemembered(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
		if len(asked.Input) > 32 {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
		return len(asked.Input) > 32
	})
	f.requireVectors(0.999, numbered(256, "")...)
	f.TakeCalls()
	f.requireVectors(0.999, numbered(640, "")...)
	require.Len(t, f.TakeCalls(), 40, "16 at a time, and none refused")
}
