package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
)

func TestAWaitingCheckIsNeverDropped(t *testing.T) {
	for name, test := range map[string]struct {
		ahead uint64
		next  func(*world)
		want  string
	}{
		"the model reads that far":  {1, func(*world) {}, "but took effect at 0"},
		"the other store goes back": {1, func(w *world) { w.rewind(token.Versions) }, "but took effect at 0"},
		"its own store goes back":   {1, func(w *world) { w.rewind(token.Permissions) }, "no replica has shown"},
		"the run ends":              {1000, func(*world) {}, "no replica has shown"},
	} {
		w := newWorld(1, nil)
		result := w.play(shape{voters: [2]int{3, 3}, logKeep: 1000, pageBytes: 2000, weather: fairWeather}, func() {
			w.await("the cluster is up", w.allReady)
			l := &w.model.logs[token.Permissions]
			neverMade := &write{store: token.Permissions}
			l.unchecked = append(l.unchecked, effect{neverMade, token.Point{History: l.history, Revision: l.through + test.ahead}})
			test.next(w)
			w.recover()
		})
		require.ErrorContains(t, result.Violation, test.want, name)
	}
}
