package faults

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// A spare takes the place of a node that no fault has named, such as a new one that is slow to start.
// The node learns of that and exits, before any command has told the operator's directory.
func TestANodeThatASpareReplacedHasNotCrashed(t *testing.T) {
	rig.Reserve(t)
	var crash atomic.Pointer[history.Event]
	recorder := history.NewRecorder(io.Discard, history.Terms{}, func(e *history.Event) {
		if e.Kind == history.Crash {
			crash.Store(e)
		}
	})
	ctx, abandon := context.WithCancelCause(t.Context())
	defer abandon(nil)
	picket := command.Runner{Binary: rig.Binary(t), Dir: t.TempDir(), Recorder: recorder}
	r, err := Start(ctx, abandon, picket, Shape{Options: cluster.Options{Shards: 1, Gateways: 1}}, 8)
	require.NoError(t, err)
	defer r.Close()
	require.NoError(t, Recover(ctx, picket.Dir, recorder))
	_, err = r.picket.Run(ctx, "spare add", "--hosts", "127.0.0.1")
	require.NoError(t, err)
	_, err = r.picket.Run(ctx, "settings", "--repair-after", "10s")
	require.NoError(t, err)

	before, slow := r.currentConfig(), r.where(func(n *node) bool { return n.Name == "index-0-2" })[0]
	slow.pause()
	rig.Eventually(t, "the controller gives the place away", func() bool {
		return slices.ContainsFunc(r.all(), func(n *node) bool {
			log, _ := os.ReadFile(cluster.LogFile(n.dir, n.ProcessName()))
			return bytes.Contains(log, []byte("gave a node's place to a spare"))
		})
	})
	slow.resume()
	rig.Eventually(t, "the rig follows the spare", func() bool {
		return crash.Load() != nil || !staysPut(before, r.currentConfig(), slow)
	})
	require.Nil(t, crash.Load())
	require.NoError(t, context.Cause(ctx))
}
