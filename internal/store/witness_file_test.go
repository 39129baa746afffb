package store

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/wire"
)

// A crashableFile tells what was written from what a power loss would leave.
type crashableFile struct{ written, synced []byte }

func (f *crashableFile) WriteAt(data []byte, _ int64) (int, error) {
	f.written = slices.Clone(data)
	return len(data), nil
}

func (f *crashableFile) Sync() error {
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
		require.Equal(t, first, file.synced)
		second := see(2)
		require.Equal(t, second, file.written)
		require.Equal(t, first, file.synced)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, second, file.synced)

		last := see(3)
		stop()
		synctest.Wait()
		require.Equal(t, last, file.synced)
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
