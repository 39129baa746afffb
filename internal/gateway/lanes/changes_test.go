package lanes

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/clock"
)

// An application's searches become slow, through no fault of a key that then sends many large revocations.
func TestSlowSearchesHoldUpNoWriteOfPermissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(nil)
		ctx, stop := context.WithCancel(t.Context())
		var background, writers sync.WaitGroup
		defer background.Wait()
		defer stop()
		background.Go(func() { l.Regulate(ctx) })
		slowFrom := time.Now().Add(3 * time.Second)
		background.Go(func() {
			clock.Every(ctx, 20*time.Millisecond, func() {
				background.Go(func() {
					ticket, _ := l.reads.Open("app")
					defer ticket.Close()
					_ = l.BeginSearch(context.WithValue(ctx, TicketKey{}, ticket), "ana", 1)
					time.Sleep(min(5*time.Millisecond+max(0, time.Since(slowFrom)), 40*time.Millisecond))
				})
			})
		})
		time.Sleep(time.Until(slowFrom))
		for range 40 {
			writers.Go(func() {
				ticket, _ := l.Changes.Open("hr")
				defer ticket.Close()
				if ticket.BeginIn(ctx, l.bulk, 2*admission.SmallRequest/changeBytesPerCost) == nil {
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		writers.Wait()
		require.LessOrEqual(t, time.Since(slowFrom), 200*time.Millisecond)
	})
}

// One key's grants wait for a slow store until the gateway refuses more. That key's revocations must still be read.
func TestWaitingGrantsLeaveRoomForTheirKeysRevocations(t *testing.T) {
	l := New(nil)
	for refused := error(nil); connect.CodeOf(refused) != connect.CodeResourceExhausted; {
		ticket, err := l.Changes.Open("feed")
		require.NoError(t, err)
		_, refused = l.OpenGrant(context.WithValue(t.Context(), TicketKey{}, ticket))
	}
	for range 1000 {
		_, err := l.Changes.Open("feed")
		require.NoError(t, err)
	}
}
