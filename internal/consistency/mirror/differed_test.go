package mirror

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestNoMirrorOutlivesADifferenceBetweenReplicas(t *testing.T) {
	differed := []*wire.Op{{Key: keys.DifferedKey, Value: []byte{1}}}
	at := [2]*wire.Position{{Point: &wire.Point{History: 7, Revision: 5}}, {Point: &wire.Point{History: 7, Revision: 5}}}
	verdictAt := func(revision uint64) *wire.Batch {
		change := &wire.Change{Revision: revision, Stamp: &wire.Point{}, Ops: differed}
		return &wire.Batch{History: 7, After: revision - 1, Through: revision, Changes: []*wire.Change{change}}
	}
	for _, s := range token.Stores {
		m := New()
		require.NoError(t, m.Load(s, differed))
		m.Start(at)
		require.NoError(t, m.Progress().Err, "it was loaded after that one")
		m.Offer(s, verdictAt(6))
		assert.Contains(t, fmt.Sprint(m.Progress().Err), "differed")

		saved := &Replay{mirror: New(), reached: [2]uint64{4, 4}, goals: at}
		require.ErrorContains(t, saved.Apply(s, verdictAt(5)), "differed")
	}
}
