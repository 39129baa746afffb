package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
)

// Whatever the skews and delays, a request that began before an acknowledgment is never dated after it.
func TestTheStoresClocksNeverMisorderTwoGateways(t *testing.T) {
	random, origin := rand.New(rand.NewPCG(7, 8)), time.Unix(1e9, 0)
	within := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	ordered := 0
	for round := range 20_000 {
		var skews [2][3]time.Duration
		for i := range 6 {
			skews[i/3][i%3] = within(time.Microsecond << (round % 22))
		}
		poll := func(asked time.Time) (all readings, done time.Time) {
			for _, of := range token.Stores {
				for _, replica := range random.Perm(3)[:2] {
					read := asked.Add(within(2 * time.Millisecond))
					heard := read.Add(within(2 * time.Millisecond))
					all[of] = append(all[of], reading{read.Add(skews[of][replica]).UnixMicro(), asked, heard})
				}
			}
			return all, asked.Add(4 * time.Millisecond)
		}
		reader, heard := poll(origin)
		began, acknowledged := heard.Add(within(50*time.Millisecond)), heard.Add(within(50*time.Millisecond))
		writer, _ := poll(acknowledged.Add(within(100 * time.Millisecond)))
		before, ok := writer.before(acknowledged)
		require.True(t, ok)
		if reader.after(began) > before {
			require.True(t, began.After(acknowledged), "round %d", round)
			ordered++
		}
	}
	require.Greater(t, ordered, 2000, "most that come later should be seen to")
}
