package fanout

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// A flushFunc is a transport.Call.
type flushFunc func()

func (f flushFunc) Flush() { f() }

func (flushFunc) Cancel() {}

func TestCallsWaitOnlyForAWriteThatIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o outbox
		s := &shard{replicas: []*replica{{}, {}, {}, {}}}
		slow, flushed := make(chan struct{}), make(chan struct{}, 1)
		o.add(&s.replicas[0].routes[lightRoute], flushFunc(func() { <-slow }))
		go o.send()
		synctest.Wait()

		o.add(&s.replicas[2].routes[lightRoute], flushFunc(func() { flushed <- struct{}{} }))
		o.send()
		require.Empty(t, flushed)
		for range 20 {
			require.Equal(t, 2, s.choose(lightRoute, 0, token.Pair{}), "a later call shares that write")
		}
		close(slow)
		<-flushed
	})
}

func TestSearchesWaitForNoClock(t *testing.T) {
	runScript(t, 4, 3, func(s *script) {
		for range 10 {
			_, took := s.search(Caller{}, 10)
			require.Equal(s.t, time.Millisecond, took)
		}
	})
}

func TestCallsAreCancelledWhenTheirSearchEnds(t *testing.T) {
	runScript(t, 2, 1, func(s *script) {
		pause(s.nodes[1]...)
		ctx, cancel := context.WithTimeout(s.t.Context(), 20*time.Millisecond)
		defer cancel()
		s.Search(ctx, s.layout, &wire.ShardSearchRequest{Limit: 10}, token.Pair{})
		require.Zero(s.t, s.nodes[0][0].cancelled.Load())
		require.EqualValues(s.t, 1, s.nodes[1][0].cancelled.Load())
	})
}

func TestOverlappingSearchesSpaceTheSendsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o outbox
		for range 100 {
			o.begin(6)
		}
		began, sent := time.Now(), make(chan time.Duration, 3)
		for range 3 {
			o.add(&route{}, flushFunc(func() { sent <- time.Since(began) }))
			o.send()
		}
		require.Equal(t, []time.Duration{0, longestGap, longestGap}, []time.Duration{<-sent, <-sent, <-sent})
	})
}

func TestAReplicaIsNotSilentAboutACallThatHasNotLeft(t *testing.T) {
	var o outbox
	r := &replica{}
	s := &shard{replicas: []*replica{r}}
	r.silence.owed.Add(1)
	o.add(&r.routes[lightRoute], flushFunc(func() {}))
	s.countSilence(true, 0)
	require.Zero(t, r.silence.ticks.Load())
	o.send()
	s.countSilence(true, 0)
	require.EqualValues(t, 1, r.silence.ticks.Load())
}

func TestAGapIsShortenedForOneSendOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o outbox
		o.gap.Set(longestGap)
		began, sent := time.Now(), make(chan time.Duration, 4)
		call := func(longest time.Duration) {
			o.add(&route{}, flushFunc(func() { sent <- time.Since(began) }))
			o.shorten(longest)
			o.send()
		}
		for _, longest := range []time.Duration{longestGap, longestGap, time.Millisecond, time.Hour} {
			call(longest)
		}
		require.Zero(t, <-sent)
		for range 3 {
			require.Equal(t, time.Millisecond, <-sent)
		}
		call(time.Hour)
		require.Equal(t, time.Millisecond+longestGap, <-sent)
	})
}
