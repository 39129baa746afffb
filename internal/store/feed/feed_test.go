package feed

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

var seven = &wire.Lineage{History: 7}

func serving() *Feed {
	f := New(time.Now)
	f.Reset(seven, 10)
	f.SetServing(true)
	return f
}

func point(revision uint64) *wire.Point { return &wire.Point{History: 7, Revision: revision} }

func change(revision uint64, size int) *wire.Change {
	return &wire.Change{Revision: revision, Author: "x", Ops: []*wire.Op{{Key: []byte("key"), Value: make([]byte, size), Existed: true, Old: []byte("old")}}}
}

func TestPagesHoldEveryChangeOnce(t *testing.T) {
	f, r := serving(), rand.New(rand.NewPCG(1, 1))
	var want, got []uint64
	for revision := uint64(11); revision < 500; revision++ {
		if r.IntN(3) == 0 {
			f.Publish(seven, revision, nil)
			continue
		}
		f.Publish(seven, revision, change(revision, r.IntN(100)))
		want = append(want, revision)
	}
	for after := uint64(10); after < 499; {
		batch := f.Changes(point(after), r.IntN(300))
		for _, c := range batch.Changes {
			require.True(t, c.Author == "" && c.Ops[0].Old == nil && c.Revision <= batch.Through)
			got = append(got, c.Revision)
		}
		after = batch.Through
	}
	require.Equal(t, want, got)
	require.Nil(t, f.Changes(point(9), 1))
	require.Nil(t, f.Changes(&wire.Point{History: 8, Revision: 10}, 1))
}

func TestOldChangesLeaveMemory(t *testing.T) {
	f := serving()
	for revision := uint64(11); revision <= 11+maxChanges; revision++ {
		f.Publish(seven, revision, change(revision, 0))
	}
	require.Nil(t, f.Changes(point(10), 1))
	require.EqualValues(t, 12, f.Changes(point(11), 1).Changes[0].Revision)
}

func TestPolls(t *testing.T) {
	f := serving()
	var resp *wire.PollResponse
	var err error
	poll := func(req *wire.PollRequest) {
		resp, err = nil, nil
		f.Poll(req, 1, func(r *wire.PollResponse, e error) { resp, err = r, e })
	}
	poll(&wire.PollRequest{Await: 11, BringAfter: point(10)})
	require.True(t, resp == nil && err == nil, "it waits")
	f.Publish(seven, 11, change(11, 1))
	require.Len(t, resp.Batch.Changes, 1)

	f.Publish(seven, 12, change(12, maxBrought))
	poll(&wire.PollRequest{BringAfter: point(10)})
	require.True(t, resp.Batch == nil && resp.Point.Revision == 12, "too much to bring")

	poll(&wire.PollRequest{Await: 13})
	f.Tick()
	require.Error(t, err)
	poll(&wire.PollRequest{Await: 13})
	f.SetServing(false)
	require.ErrorIs(t, err, ErrNotServing)
}

func TestAwaitingARequest(t *testing.T) {
	f, woken := serving(), 0
	wake := func() { woken++ }
	f.AwaitRequest("a", 2, wake)
	f.Publish(seven, 11, nil)
	f.Served("b")
	require.Zero(t, woken)
	f.Served("a")
	require.Equal(t, 1, woken)

	for n := range keptRequests {
		f.Served(strconv.Itoa(n))
	}
	f.AwaitRequest("a", 2, wake)
	require.Equal(t, 2, woken, "the command overtook its poll")

	f.AwaitRequest("never", 1, wake)
	f.Tick()
	require.Equal(t, 3, woken)
}
