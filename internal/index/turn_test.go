package index

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// poolOf has two cores. Each search is given the microseconds of its request's Time.
func poolOf(t *testing.T, search func(*turn, time.Duration)) *pool {
	p := newPool(2, 2, func(own *turn) func(*call) {
		return func(c *call) {
			var req wire.ShardSearchRequest
			err := req.UnmarshalVT(c.body)
			search(own, time.Duration(req.Time)*time.Microsecond)
			c.reply(nil, err)
		}
	}, errors.New("overload"))
	t.Cleanup(p.stop)
	return p
}

func TestSearchesThatWaitForTheDiskKeepNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reading, working atomic.Int32
		p := poolOf(t, func(own *turn, wait time.Duration) {
			own.Wait(func() {
				reading.Add(1)
				time.Sleep(wait)
				reading.Add(-1)
			})
			assert.LessOrEqual(t, working.Add(1), int32(2))
			time.Sleep(time.Millisecond)
			working.Add(-1)
		})
		var cold sync.WaitGroup
		start := func(searches int) {
			for i := range searches {
				cold.Go(func() {
					_, err := timeSearch(t.Context(), p, fmt.Sprint("user", i), time.Second)
					assert.NoError(t, err)
				})
			}
			synctest.Wait()
		}
		start(20)
		took, err := timeSearch(t.Context(), p, "ana", 0)
		require.NoError(t, err)
		require.Equal(t, time.Millisecond, took)

		start(2 * mostAway)
		require.EqualValues(t, mostAway+2, reading.Load())
		cold.Wait()
	})
}

func TestABorrowedCoreIsGivenBackToAnyOtherSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 200 * time.Microsecond
		p := poolOf(t, func(own *turn, cost time.Duration) {
			if cost == 0 {
				return
			}
			done := make(chan struct{})
			assert.True(t, own.Borrow(func() bool { time.Sleep(step); return true }, func() { close(done) }))
			assert.False(t, own.Borrow(nil, nil), "both cores are busy")
			<-done
		})
		go func() { _, _ = timeSearch(t.Context(), p, "auditor", time.Second) }()
		time.Sleep(10 * time.Millisecond)
		took, err := timeSearch(t.Context(), p, "ana", 0)
		require.NoError(t, err)
		require.LessOrEqual(t, took, step)
	})
}
