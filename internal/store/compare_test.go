package store_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// signingMachine leaves its own mark with every command, so replicas with different marks come to differ.
type signingMachine struct{ mark string }

func (m signingMachine) Apply(tx store.Txn, body []byte) ([]byte, error) {
	if err := tx.Set(keys.VersionKey("mark"), []byte(m.mark)); err != nil {
		return nil, err
	}
	return opsMachine{}.Apply(tx, body)
}

func (opsMachine) EncodeRaw(write *wire.RawWrite) ([]byte, error) {
	return command(&wire.Op{Key: write.Entries[0].Key, Value: write.Entries[0].Value}).Body, nil
}

func TestAReplicaThatHasComeToDifferIsRepairedByTheOthers(t *testing.T) {
	for _, busy := range []bool{false, true} {
		t.Run(fmt.Sprint("busy=", busy), func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 3, 0)
			for i, mark := range []string{"odd", "usual", "usual"} {
				g.machine = signingMachine{mark}
				g.start(i)
			}
			signed := g.write(set("a", string(make([]byte, 300<<10)))) // so that a digest takes two pages
			for i := range g.names {
				require.NotEmpty(t, g.read(i, signed, "mark"))
			}
			for i := range g.names {
				require.NoError(t, g.stop(i))
			}
			g.machine, g.scrubPause = opsMachine{}, 200*time.Millisecond
			g.startAll()

			timesRepaired := func(i int) int {
				aside, _ := filepath.Glob(filepath.Join(g.member(i).dir, "damaged-*"))
				return len(aside)
			}
			for began := time.Now(); timesRepaired(0) == 0; time.Sleep(5 * time.Millisecond) {
				require.Less(t, time.Since(began), 3*patience)
				if busy {
					g.write(set("b", time.Now().String()))
				}
			}
			for i, repairs := range []int{1, 0, 0} {
				require.Equal(t, "usual", g.read(i, signed, "mark"))
				require.Equal(t, repairs, timesRepaired(i))
			}
			req := &wire.GetRequest{Keys: [][]byte{keys.DifferedKey}, AtLeast: g.write(set("c", "")).Revision}
			require.Eventually(t, func() bool {
				found, err := g.client.Get(t.Context(), req)
				return err == nil && len(found.Ops) == 1
			}, patience, 10*time.Millisecond, "the mirrors must be told")
		})
	}
}

// No scrub is due, and the store is idle. It must not be called alike before its odd replica is repaired.
func TestReplicasCompareThemselvesOnDemand(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	g.scrubPause = time.Hour
	for i, mark := range []string{"odd", "usual", "usual"} {
		g.machine = signingMachine{mark}
		g.start(i)
	}
	signed := g.write(set("a", string(make([]byte, 300<<10))))
	for i := range g.names {
		require.NotEmpty(t, g.read(i, signed, "mark"))
	}
	for i := range g.names {
		require.NoError(t, g.stop(i))
	}
	g.machine = opsMachine{}
	g.startAll()
	require.Eventually(t, func() bool { return g.client.AreAlike(t.Context()) }, 3*patience, 50*time.Millisecond)
	for i := range g.names {
		require.Equal(t, "usual", g.read(i, signed, "mark"))
	}
}
