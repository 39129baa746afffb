package store

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// A crashableFile tells what was written from what a power loss would leave.
type crashableFile struct {
	mu              sync.Mutex
	written, synced []byte
}

func (f *crashableFile) contents() (written, synced []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.written, f.synced
}

func (f *crashableFile) afterPowerLoss() []byte {
	_, synced := f.contents()
	return synced
}

func (f *crashableFile) WriteAt(data []byte, _ int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.written = slices.Clone(data)
	return len(data), nil
}

func (f *crashableFile) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.synced = f.written
	return nil
}

func TestAWitnessSyncsALoneChangeAtOnceAndItsLastOneAtTheStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, file := &Witness{changed: make(chan struct{}, 1)}, &crashableFile{}
		ctx, stop := context.WithCancel(t.Context())
		go w.keepIn(ctx, file, time.Second, func(error) {})
		see := func(revision uint64) []byte {
			_, hear := w.Attest(&wire.PollRequest{})
			hear(&wire.PollResponse{Point: &wire.Point{History: 1, Revision: revision}, PointTerm: 1})
			synctest.Wait()
			return encodeWitness(w.Seen())
		}
		first := see(1)
		require.Equal(t, first, file.afterPowerLoss())
		second := see(2)
		written, _ := file.contents()
		require.Equal(t, second, written)
		require.Equal(t, first, file.afterPowerLoss())
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, second, file.afterPowerLoss())

		last := see(3)
		stop()
		synctest.Wait()
		require.Equal(t, last, file.afterPowerLoss())
	})
}

func TestAReplyFromBeforeATestimonyDoesNotCount(t *testing.T) {
	var w Witness
	reply := &wire.PollResponse{Point: &wire.Point{History: 1, Revision: 9}, PointTerm: 1}
	_, hearEarlier := w.Attest(&wire.PollRequest{})
	require.Nil(t, w.Testify())
	require.False(t, hearEarlier(reply))
	require.Nil(t, w.Seen())

	_, hearLater := w.Attest(&wire.PollRequest{})
	require.True(t, hearLater(reply))
	require.EqualValues(t, 9, w.Testify().Revision)
}
