package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

// beginSearchFor begins a search by the one key, and returns what closes it.
func beginSearchFor(ctx context.Context, l *lanes, user string, cost int) (done func(), err error) {
	ticket, err := l.reads.Open("key")
	if err != nil {
		return nil, err
	}
	if err := l.beginSearch(context.WithValue(ctx, ticketKey{}, ticket), user, cost); err != nil {
		ticket.Close()
		return nil, err
	}
	return ticket.Close, nil
}

func TestOneUsersFloodHoldsUpNoOtherUserOfTheKey(t *testing.T) {
	for _, cost := range []int{1, 26} { // plain searches, and pasted pages
		synctest.Test(t, func(t *testing.T) {
			const flood = 10_000
			l, finish := newLanes(), make(chan struct{})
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

			time.Sleep(2 * readTimeout)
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
		l := newLanes()
		for range 2 {
			ticket, err := l.reads.Open("key")
			require.NoError(t, err)
			for range 3 {
				require.NoError(t, l.beginSearch(context.WithValue(t.Context(), ticketKey{}, ticket), "ana", usersShare))
			}
			ticket.Close()
		}
	})
}
