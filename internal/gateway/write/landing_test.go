package write

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A holdUp is how long the gateway stands still just before the kernel measures, and just after.
type holdUp struct{ before, after time.Duration }

// misdating returns how much too late a request is dated, if each question to the kernel meets the next hold-up.
func misdating(t *testing.T, unread time.Duration, holdUps ...holdUp) (late time.Duration) {
	synctest.Test(t, func(*testing.T) {
		landed := time.Now()
		time.Sleep(unread)
		a := arrival{read: time.Now()}
		a.land(func() time.Duration {
			var h holdUp
			if len(holdUps) > 0 {
				h, holdUps = holdUps[0], holdUps[1:]
			}
			time.Sleep(h.before)
			defer time.Sleep(h.after)
			return time.Since(landed)
		})
		late = a.landed.Sub(landed)
	})
	return late
}

func TestNoHoldUpDatesARequestLate(t *testing.T) {
	var holdUps []holdUp
	for _, before := range []time.Duration{0, time.Millisecond / 2, 60 * time.Millisecond} {
		for _, after := range []time.Duration{0, time.Millisecond / 2, 60 * time.Millisecond, time.Minute} {
			holdUps = append(holdUps, holdUp{before, after})
		}
	}
	for _, unread := range []time.Duration{0, 30 * time.Millisecond, 400 * time.Millisecond} {
		for _, first := range holdUps {
			for _, next := range holdUps {
				require.LessOrEqual(t, misdating(t, unread, first, next, next), time.Duration(0), "%v, then %v and %v", unread, first, next)
			}
		}
	}
}

// A date that is early would have an honest write refused, if it follows at once on one that it undoes.
func TestARequestIsDatedByTheQuestionThatWasHeldUpLeast(t *testing.T) {
	const unread = 400 * time.Millisecond
	long, short := holdUp{before: time.Second}, holdUp{before: 5 * time.Millisecond}
	require.Zero(t, misdating(t, unread))
	require.Zero(t, misdating(t, unread, long, long))
	require.Equal(t, -short.before, misdating(t, unread, long, short, long))
}
