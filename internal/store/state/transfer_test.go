package state

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

// grow applies the entries that every fixture has at those revisions.
func (f fixture) grow(through uint64) fixture {
	for at, _ := f.Applied(); at.Index < through; at.Index++ {
		entry := &wire.LogEntry{Protocol: wire.Protocol}
		f.apply(setKey, entry, &wire.Command{Body: fmt.Append(nil, "key", at.Index)})
	}
	return f
}

// fetch transfers another's state, as a replica does whose log ends at logEnd.
func (f fixture) fetch(from fixture, logEnd uint64) fixture {
	next, err := f.Successor(f.Generation + 1)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, next.Close()) })
	own, _ := next.Applied()
	req, view := &wire.TransferRequest{History: &wire.Revisions{After: own.Index, Through: logEnd}}, from.view()
	for {
		page := &wire.TransferPage{Start: req.Start}
		require.NoError(f.t, view.TransferPage(req, 100, page))
		require.NoError(f.t, next.Load(page, req.History))
		if req.Start = page.Next; page.Next == nil {
			return fixture{next, f.t}
		}
	}
}

// backfill takes what history another has, until it has none of the next page.
func (f fixture) backfill(from fixture) {
	for gap := f.Gaps().Newest(); gap != nil; gap = f.Gaps().Newest() {
		req := &wire.HistoryRequest{After: gap.After, Through: &wire.Point{Revision: gap.Through}}
		page, err := from.view().HistoryPage(req, 100)
		require.NoError(f.t, err)
		if page.After == gap.Through {
			return
		}
		require.NoError(f.t, f.Fill(page))
	}
}

func (f fixture) lacks() (text string) {
	for _, gap := range f.Gaps() {
		text += fmt.Sprintf("(%d,%d]", gap.After, gap.Through)
	}
	return text
}

func (f fixture) dump() (pairs []string) {
	ops, _, err := f.view().Raw(nil, math.MaxInt)
	require.NoError(f.t, err)
	for _, op := range ops {
		pairs = append(pairs, fmt.Sprintf("%q=%q", op.Key, op.Value))
	}
	return pairs
}

func emptyFixture(t testing.TB) fixture {
	s, err := Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return fixture{s, t}
}

func TestATransferKeepsTheHistoryThatAReplicaHasAndLeavesTheRestForLater(t *testing.T) {
	leader := newFixture(t).grow(50)
	f := newFixture(t).grow(10).fetch(leader, 15)
	require.Equal(t, "(15,50]", f.lacks())
	f = f.grow(60).fetch(leader.grow(90), 60)
	require.Equal(t, "(15,50](60,90]", f.lacks())

	batch, err := f.view().Changes(&wire.Point{History: history, Revision: 1}, math.MaxInt)
	require.NoError(t, err)
	require.EqualValues(t, 15, batch.Through, "a read stops at a gap")
	require.Len(t, batch.Changes, 14)
	_, err = f.view().Changes(&wire.Point{History: history, Revision: 15}, math.MaxInt)
	require.ErrorIs(t, err, ErrHistoryMissing)

	empty := emptyFixture(t).fetch(f, 0)
	empty.backfill(f)
	require.Equal(t, "(0,90]", empty.lacks(), "nobody hands on a gap as history")
	require.Equal(t, "(10,90]", newFixture(t).grow(10).fetch(f, 20).lacks())

	for _, partial := range []fixture{f, empty} {
		partial.backfill(leader)
		require.Equal(t, leader.dump(), partial.dump())
	}
}

func TestATransferDropsTheHistoryOfAnotherLog(t *testing.T) {
	f, leader := newFixture(t).grow(10), newFixture(t)
	for revision := uint64(2); revision <= 20; revision++ {
		_, err := leader.Apply(nil, &wire.EntryID{Term: 2, Index: revision}, nil)
		require.NoError(t, err)
	}
	f = f.fetch(leader, 10)
	require.Equal(t, "(0,20]", f.lacks())
	f.backfill(leader)
	require.Equal(t, leader.dump(), f.dump())
}

func TestGapsAgeOutWithTheHistory(t *testing.T) {
	leader := newFixture(t).grow(20)
	f := emptyFixture(t).fetch(leader, 0)
	late, err := leader.view().HistoryPage(&wire.HistoryRequest{Through: &wire.Point{Revision: 20}}, math.MaxInt)
	require.NoError(t, err)
	for _, each := range []fixture{leader, leader, f, f} {
		each.apply(nil, &wire.LogEntry{ElapsedMs: ms(time.Hour), HistoryKeepMs: ms(time.Minute)}, nil)
	}
	require.Empty(t, f.Gaps())
	require.NoError(t, f.Fill(late))
	require.Equal(t, leader.dump(), f.dump())
}

func TestAStateWithoutHistoryKnowsWhoseAnOldReceiptIs(t *testing.T) {
	leader := newFixture(t)
	leader.apply(setKey, &wire.LogEntry{}, &wire.Command{RequestId: "1", Author: "ana", Body: []byte("key")})
	used, err := emptyFixture(t).fetch(leader, 0).RequestIDUsed("ben", "1")
	require.NoError(t, err)
	require.False(t, used)
}

// linklessFS answers as FAT and some network file systems do.
type linklessFS struct{ vfs.FS }

func (linklessFS) Link(from, to string) error {
	return &os.LinkError{Op: "link", Old: from, New: to, Err: syscall.EPERM}
}

func TestATransferNeedsNoHardLinks(t *testing.T) {
	s, err := Open(disk.Disk{FS: disk.NewWatchedFS(linklessFS{vfs.NewMem()}), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	behind, leader := fixture{s, t}, newFixture(t).grow(50)
	behind.apply(nil, &wire.LogEntry{Mint: history}, nil)
	require.Equal(t, leader.dump(), behind.grow(20).fetch(leader, 50).dump())
}
