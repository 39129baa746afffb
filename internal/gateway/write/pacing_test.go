package write

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/write/inflow"
	"larkmoor.example/picket/internal/schema/wire"
)

// serviceOfLongDocuments has an index that takes in what is committed only at a Step.
func serviceOfLongDocuments() *Service {
	svc := &Service{}
	svc.pacing.Regulator = inflow.New(time.Second, mostWaitingBytes)
	svc.pacing.countChunks = func(ids []string) int { return 5000 * len(ids) }
	svc.pacing.intake.Store(&fanout.Intake{})
	return svc
}

var someRevision = token.Point{History: 1, Revision: 1}

func TestAPatchWaitsForTheIndexAsAPutOfItsDocumentsWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		svc := serviceOfLongDocuments()
		req := &picketv1.PatchDocumentsRequest{Patches: []*picketv1.Patch{{DocumentId: "a"}, {DocumentId: "b"}}}
		patch := func() (*pacedPut, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			flow, _ := svc.flowOf(ctx, req)
			return svc.awaitTurn(ctx, flow, svc.pacing.workOf(ctx, req), "")
		}
		first, err := patch()
		require.NoError(t, err)
		first.homes, first.committed = []int{0}, someRevision
		svc.pacing.leave(first)
		_, err = patch()
		require.ErrorIs(t, err, context.DeadlineExceeded)

		svc.pacing.Step(time.Now(), time.Second)
		_, err = patch()
		require.NoError(t, err)
	})
}

func TestOnlyVerdictsThatMakeRowsWaitForTheIndex(t *testing.T) {
	p := &serviceOfLongDocuments().pacing
	atOnce, cancel := context.WithCancel(t.Context())
	cancel()
	admits := func(costly ...string) bool {
		leave, ok := p.admitVerdicts(atOnce, "legal", costly, byFirstLetter)
		if ok {
			leave(someRevision)
		}
		return ok
	}
	require.True(t, admits("a"))
	require.False(t, admits("a2"))
	require.True(t, admits("b"), "another shard's wait for none of those")
	require.True(t, admits())
	p.Step(time.Now(), time.Second)
	require.True(t, admits("a2"))

	notes := []*wire.VersionCommand_Note{{Id: "struck"}, {Id: "innocent"}, {Id: "struck"}}
	free, costly := verdicts{notes, []string{"struck"}}.split()
	require.Equal(t, notes[1:2], free)
	require.Len(t, costly, 2)
}

// A thousand callers repeat each refused put at once.
func TestCallersWhoRepeatAtOnceCostFewRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, seconds = 1000, 40
		svc := &Service{}
		svc.pacing.refusals = newRefusalLimiter()
		var refused atomic.Int64
		handler := svc.SlowRefusals(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost && errNotSoon(r.Context()) != nil {
				refused.Add(1)
			}
		}))
		call := func(method string) time.Duration {
			began := time.Now()
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), method, "/", nil))
			return time.Since(began)
		}
		require.Zero(t, call(http.MethodPost), "a lone refusal comes at once")
		var running sync.WaitGroup
		end := time.Now().Add(seconds * time.Second)
		for range callers {
			running.Go(func() {
				for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					assert.LessOrEqual(t, call(http.MethodPost), longestRefusal)
				}
			})
		}
		time.Sleep(time.Second)
		require.Zero(t, call(http.MethodGet), "and so does any other answer")
		running.Wait()
		require.Less(t, refused.Load(), int64(callers*seconds/3))
	})
}
