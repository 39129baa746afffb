package versions

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// A forkTxn has only what Fork needs.
type forkTxn struct {
	store.Txn
	protocol uint32
	used     []byte
}

func (f *forkTxn) Protocol() uint32                 { return f.protocol }
func (f *forkTxn) Get([]byte) ([]byte, bool, error) { return f.used, true, nil }

func (f *forkTxn) Set(key, value []byte) error {
	if string(key) == string(keys.VersionsUsedKey) {
		f.used = value
	}
	return nil
}

func forkFrom(t *testing.T, protocol uint32, known uint64, now time.Time) uint64 {
	tx := &forkTxn{protocol: protocol, used: binary.AppendUvarint(nil, known)}
	require.NoError(t, Machine{}.Fork(tx, now))
	used, _ := binary.Uvarint(tx.used)
	return used
}

func TestNoNumberIsUsedAgainWhicheverDiskComesBack(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 0)), time.Unix(1_800_000_000, 0)
	disks := []uint64{0, forkFrom(t, 3, forkFrom(t, 3, 0, now), now)}
	highest := disks[1]
	for range 200 {
		now = now.Add(time.Duration(1+random.IntN(3600)) * time.Second)
		used := forkFrom(t, wire.Protocol, disks[random.IntN(len(disks))], now)
		require.Greater(t, used, highest)
		disks, highest = append(disks, used), used+1000
	}
	require.Greater(t, forkFrom(t, wire.Protocol, highest, time.Unix(0, 0)), highest+1000, "with a wrong clock")
}

func TestAnEarlierReleasesForkKeepsItsEffect(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	require.EqualValues(t, 1_800_000_000_000, forkFrom(t, 3, 0, now))
	require.EqualValues(t, 1_801_000_000_000, forkFrom(t, 3, 1_800_000_000_000, now))
}
