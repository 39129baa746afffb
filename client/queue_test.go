package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A fakeCluster answers 1,000 reads a second, in order, four at a time.
type fakeCluster struct {
	*readQueue
	t       *testing.T
	workers chan struct{}
}

func newFakeCluster(t *testing.T) *fakeCluster {
	return &fakeCluster{newReadQueue(readsPerGateway), t, make(chan struct{}, 4)}
}

// offer sends reads at a rate, and returns how many were answered within 80 ms, and how many were refused.
func (c *fakeCluster) offer(perSecond int, seconds int) (inTime, refused int) {
	var quick, failed atomic.Int32
	var reads sync.WaitGroup
	for range perSecond * seconds {
		reads.Go(func() {
			began := time.Now()
			leave, err := c.enter(c.t.Context())
			if err != nil {
				failed.Add(1)
				return
			}
			defer leave()
			c.workers <- struct{}{}
			time.Sleep(4 * time.Millisecond)
			<-c.workers
			if time.Since(began) <= 80*time.Millisecond {
				quick.Add(1)
			}
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	reads.Wait()
	return int(quick.Load()), int(failed.Load())
}

func TestOfThreeTimesTooManyReadsThoseThatAreAnsweredAreInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		inTime, _ := c.offer(3000, 20)
		require.Greater(t, inTime, 16_000, "all but the first seconds")

		time.Sleep(time.Minute)
		for range cap(c.workers) {
			c.workers <- struct{}{}
		}
		time.AfterFunc(700*time.Millisecond, func() {
			for range cap(c.workers) {
				<-c.workers
			}
		})
		_, refused := c.offer(700, 5)
		require.Zero(t, refused, "the overload is forgotten, and a stall is none")
	})
}
