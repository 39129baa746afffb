package audit

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A disk that was quick stops answering, and the callers give up after a second.
func TestAWaitForTheTrailCountsBeforeItEndsAndIfItsCallerGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Service
		require.NoError(t, s.waits.measure(t.Context(), func() error { time.Sleep(time.Millisecond); return nil }))
		require.Equal(t, time.Millisecond, s.Wait())

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() { _ = s.waits.measure(ctx, func() error { <-ctx.Done(); return ctx.Err() }) }()
		time.Sleep(400 * time.Millisecond)
		require.Equal(t, 400*time.Millisecond, s.Wait())
		time.Sleep(time.Second)
		require.Equal(t, time.Second, s.Wait())

		require.Error(t, s.waits.measure(t.Context(), func() error { return errors.New("the disk is full") }))
		require.Equal(t, time.Second, s.Wait(), "a quick failure is no quick disk")
	})
}
