package node

import (
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAStatusFailsOnlyWhileTheDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, thawed := &process{}, make(chan error)
		go p.watchDisk(t.Context(), func() error { return <-thawed })
		faultsAfter := func(wait time.Duration) []string {
			time.Sleep(wait)
			var status wire.NodeStatus
			require.NoError(t, status.UnmarshalVT(p.appendDisk(nil)))
			return status.Faults
		}
		require.Empty(t, faultsAfter(durable.HangAfter))
		require.Len(t, faultsAfter(2*probeDiskEvery), 1)
		close(thawed)
		require.Empty(t, faultsAfter(time.Second))
	})
}

func TestADiskThatRefusesWritesIsUnfitForAPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, outcomes := &process{}, make(chan error, 1)
		go p.watchDisk(t.Context(), func() error { return <-outcomes })
		isUnfitAfter := func(outcome error) bool {
			outcomes <- outcome
			time.Sleep(probeDiskEvery)
			synctest.Wait()
			var status wire.NodeStatus
			require.NoError(t, status.UnmarshalVT(p.appendDisk(nil)))
			return status.DiskUnfit
		}
		require.True(t, isUnfitAfter(&os.PathError{Err: syscall.EROFS}))
		require.False(t, isUnfitAfter(nil))
		require.True(t, isUnfitAfter(syscall.EIO))
		require.False(t, isUnfitAfter(syscall.EPERM), "only a directory's owner may set its times")
	})
}
