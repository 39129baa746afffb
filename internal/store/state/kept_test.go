package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestKeptSinceClaimsWhatIsKeptAndNoMore(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(5, 6))
	now, keep := time.Hour, time.Minute
	times := []time.Duration{0, 0} // by revision
	var promised time.Duration
	for range 3000 {
		pause := []time.Duration{time.Second, time.Second, time.Second, 5 * time.Minute}[random.IntN(4)]
		if random.IntN(50) == 0 {
			keep = []time.Duration{10 * time.Second, time.Minute, time.Hour}[random.IntN(3)]
		}
		now += pause
		times, promised = append(times, now), max(promised, now-keep)
		entry := &wire.LogEntry{
			Protocol: retentionProtocol - 1, Time: now.Microseconds(), ElapsedMs: ms(pause), HistoryKeepMs: ms(keep),
		}
		f.apply(setKey, entry, &wire.Command{Body: []byte("key")})
		at := f.header.Position
		require.GreaterOrEqual(t, at.KeptSince, times[at.KeptAfter].Microseconds(), "it claims a dropped change")
		require.LessOrEqual(t, at.KeptSince, promised.Microseconds(), "it claims less than history_keep")
	}
	require.NotZero(t, f.header.Position.KeptAfter)
}
