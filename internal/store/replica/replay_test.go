package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAPowerLossLeavesLittleToReplay(t *testing.T) {
	for name, load := range map[string]struct{ writes, bytes int }{
		"many small writes": {maxReplaySteps, 1},
		"a few large ones":  {4, maxReplayBytes / 4},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 1)
			s.tick(1)
			encoded, _ := (&wire.Command{Stamp: &wire.Point{}, Body: make([]byte, load.bytes)}).MarshalVT()
			for range load.writes {
				w, err := NewWrite(encoded, 0, func(*wire.Outcome, error) {})
				require.NoError(t, err)
				s.Write(w)
			}
			s.tick(flushEvery + 1)
			applied := s.applied
			require.Greater(t, applied, uint64(load.writes))
			s.startOn(s.synced())
			require.Equal(t, applied, s.applied)
		})
	}
}
