package lanes

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	api "larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/gateway/write/loading"
)

// beginSearchFor begins a search by the one key, and returns what closes it.
func beginSearchFor(ctx context.Context, l *Lanes, user string, cost int) (done func(), err error) {
	ticket, err := l.reads.Open("key")
	if err != nil {
		return nil, err
	}
	if err := l.BeginSearch(context.WithValue(ctx, TicketKey{}, ticket), user, cost); err != nil {
		ticket.Close()
		return nil, err
	}
	return ticket.Close, nil
}

func TestOneUsersFloodHoldsUpNoOtherUserOfTheKey(t *testing.T) {
	for _, cost := range []int{1, 26} { // plain searches, and pasted pages
		synctest.Test(t, func(t *testing.T) {
			const flood = 10_000
			l, finish := New(nil), make(chan struct{})
			var working, refused atomic.Int64
			for range flood {
				go func() {
					done, err := beginSearchFor(t.Context(), l, "flood", cost)
					if connect.CodeOf(err) == connect.CodeResourceExhausted {
						refused.Add(1)
						return
					}
					working.Add(1)
					<-finish
					done()
				}()
			}
			synctest.Wait()

			began := time.Now()
			for i := range 100 {
				done, err := beginSearchFor(t.Context(), l, fmt.Sprint("user", i), cost)
				require.NoError(t, err)
				done()
			}
			require.Zero(t, time.Since(began))

			time.Sleep(2 * ReadTimeout)
			require.EqualValues(t, usersShare/cost, working.Load())
			require.EqualValues(t, flood, working.Load()+refused.Load())
			close(finish)
			synctest.Wait()
			done, err := beginSearchFor(t.Context(), l, "flood", cost)
			require.NoError(t, err)
			done()
		})
	}
}

// A gateway runs a search again when the cluster's nodes have changed under it.
func TestASearchThatIsRunAgainHoldsItsUsersShareOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(nil)
		for range 2 {
			ticket, err := l.reads.Open("key")
			require.NoError(t, err)
			for range 3 {
				require.NoError(t, l.BeginSearch(context.WithValue(t.Context(), TicketKey{}, ticket), "ana", usersShare))
			}
			ticket.Close()
		}
	})
}

// A put that needs no other node stands for any: nothing of it is computed without a processor.
func TestWritesWaitForAProcessorAndRevocationsDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, finish := New(nil), make(chan struct{})
		defer close(finish)
		request := func(lane *admission.Lane, bytes int) context.Context {
			ticket, err := lane.Open("key")
			require.NoError(t, err)
			require.NoError(t, ticket.Charge(bytes))
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), TicketKey{}, ticket), time.Second)
			t.Cleanup(cancel)
			return ctx
		}
		for range max(admission.LeastThreads, runtime.GOMAXPROCS(0)) {
			go admission.Compute(request(l.Marking, 0), 0, func(context.Context) error { //nolint:errcheck // some never get a turn
				<-finish
				return nil
			})
		}
		synctest.Wait()
		decode := func(lane *admission.Lane, procedure string, bytes int) error {
			return DecodeInTurn(request(lane, bytes), procedure, func(context.Context) error { return nil })
		}
		require.NoError(t, decode(l.reads, api.SearchServiceSearchProcedure, 1<<20))
		require.NoError(t, decode(l.Changes, api.PermissionServiceWritePermissionsProcedure, admission.SmallRequest))
		require.NoError(t, decode(l.Changes, api.DocumentServiceRetractDocumentsProcedure, admission.SmallRequest))
		require.ErrorIs(t, decode(l.Puts, api.DocumentServicePutDocumentsProcedure, 1<<20), context.DeadlineExceeded)
		_, err := loading.Service{}.Plan(request(l.Puts, 0), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{{Id: "a"}}}, false)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
