package state

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

const history = 7

type machineFunc func(Txn, []byte) ([]byte, error)

func (f machineFunc) Apply(tx Txn, body []byte) ([]byte, error) { return f(tx, body) }

var setKey = machineFunc(func(tx Txn, body []byte) ([]byte, error) { return nil, tx.Set(body, body) })

type fixture struct {
	*State
	t testing.TB
}

func newFixture(t testing.TB) fixture {
	s, err := Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	f := fixture{s, t}
	f.apply(nil, &wire.LogEntry{Mint: history}, nil)
	return f
}

func (f fixture) apply(m Machine, entry *wire.LogEntry, command *wire.Command) Effect {
	entry.Command, _ = command.MarshalVT()
	data, _ := entry.MarshalVT()
	at, _ := f.Applied()
	effect, err := f.Apply(m, &wire.EntryID{Term: 1, Index: at.Index + 1}, data)
	require.NoError(f.t, err)
	return effect
}

func (f fixture) view() *View {
	view, err := f.View()
	require.NoError(f.t, err)
	return view
}

func ms(d time.Duration) uint64 { return uint64(d.Milliseconds()) }

// TestTxnAgainstAMap also checks that a change's ops lead from one state to the next.
func TestTxnAgainstAMap(t *testing.T) {
	f, r := newFixture(t), rand.New(rand.NewPCG(1, 1))
	draw := func(least int) (s string) {
		for range least + r.IntN(3) {
			s += []string{"\x00", "a", "\xff"}[r.IntN(3)]
		}
		return s
	}
	committed := map[string]string{}
	for round := range 500 {
		naive, reject := maps.Clone(committed), r.IntN(4) == 0
		effect := f.apply(machineFunc(func(tx Txn, _ []byte) ([]byte, error) {
			for range r.IntN(20) {
				step(t, tx, naive, r.IntN(4), draw(2), draw(0))
			}
			if reject {
				return nil, errors.New("rejected")
			}
			return nil, nil
		}), &wire.LogEntry{}, &wire.Command{Author: "x"})
		require.Equal(t, reject, effect.Rejection != nil)
		for _, op := range effect.Change.GetOps() {
			old, existed := committed[string(op.Key)]
			require.Equal(t, []any{old, existed}, []any{string(op.Old), op.Existed})
			require.True(t, existed == op.Deleted || old != string(op.Value), "an op changed nothing")
			if committed[string(op.Key)] = string(op.Value); op.Deleted {
				delete(committed, string(op.Key))
			}
		}
		require.True(t, reject || maps.Equal(naive, committed))
		if round%50 == 0 {
			require.NoError(t, f.Flush())
		}
	}
	stored, view := map[string]string{}, f.view()
	for start := []byte{}; start != nil; {
		ops, next, err := view.Scan(nil, start, 30)
		require.NoError(t, err)
		for _, op := range ops {
			stored[string(op.Key)] = string(op.Value)
		}
		start = next
	}
	require.Equal(t, committed, stored)
}

func step(t *testing.T, tx Txn, naive map[string]string, kind int, key, other string) {
	switch kind {
	case 0:
		naive[key] = other
		require.NoError(t, tx.Set([]byte(key), []byte(other)))
	case 1:
		delete(naive, key)
		require.NoError(t, tx.Delete([]byte(key)))
	case 2:
		want, exists := naive[key]
		got, ok, err := tx.Get([]byte(key))
		require.Equal(t, []any{want, exists, nil}, []any{string(got), ok, err})
	default:
		got, err := tx.HasPrefix([]byte(key))
		require.NoError(t, err)
		require.Equal(t, slices.ContainsFunc(slices.Collect(maps.Keys(naive)), func(k string) bool { return strings.HasPrefix(k, key) }), got)
	}
}

func TestRequestIDsLastAnHourWhateverClocksSay(t *testing.T) {
	for _, age := range []time.Duration{0, 89 * time.Minute, 100 * time.Hour} {
		f, command := newFixture(t), &wire.Command{RequestId: "r", Body: []byte("key")}
		first := f.apply(setKey, &wire.LogEntry{ElapsedMs: ms(age)}, command).Outcome.Point.Revision
		for _, wall := range []int64{math.MaxInt64, 0, math.MinInt64} {
			again := f.apply(setKey, &wire.LogEntry{Time: wall, ElapsedMs: ms(25 * time.Minute)}, command)
			require.Nil(t, again.Change)
			require.Equal(t, first, again.Outcome.Point.Revision)
		}
		f.apply(nil, &wire.LogEntry{ElapsedMs: ms(2 * time.Hour)}, nil)
		pairs, _, err := f.view().Raw([]byte{spaceReceipts}, 1)
		require.NoError(t, err)
		require.Empty(t, pairs, "receipts don't pile up")
	}
}

func TestARejectedRequestStaysRejected(t *testing.T) {
	for code, stays := range map[connect.Code]bool{connect.CodeFailedPrecondition: true, connect.CodeNotFound: true, connect.CodeUnavailable: false} {
		f, command := newFixture(t), &wire.Command{RequestId: "r", Body: []byte("key")}
		rejection := refusal.New(code, refusal.Conflict, "not now")
		f.apply(machineFunc(func(Txn, []byte) ([]byte, error) { return nil, rejection }), &wire.LogEntry{}, command)
		again := f.apply(setKey, &wire.LogEntry{}, command)
		require.Equal(t, stays, again.Change == nil)
		if stays {
			require.EqualError(t, again.Rejection, rejection.Error())
			require.Equal(t, refusal.Conflict, refusal.ReasonOf(again.Rejection))
		}
	}
}

func TestHistoryIsKeptForItsTimeAndNoLonger(t *testing.T) {
	const keep = 32 // hours, and so revisions
	f := newFixture(t)
	for i := range 200 {
		revision := f.apply(setKey, &wire.LogEntry{ElapsedMs: ms(time.Hour), HistoryKeepMs: ms(keep * time.Hour)},
			&wire.Command{Body: fmt.Append(nil, "key", i)}).Change.Revision
		view := f.view()
		after := view.Position.KeptAfter
		batch, err := view.Changes(&wire.Point{History: history, Revision: after}, math.MaxInt)
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(batch.Changes), min(i+1, keep+1))
		require.LessOrEqual(t, revision-after, uint64(keep+4))
		pairs, _, err := view.Raw(nil, 1)
		require.NoError(t, err)
		require.Equal(t, historyKey(batch.Changes[0].Revision), pairs[0].Key, "older changes are deleted")
		if after > 0 {
			batch, err = view.Changes(&wire.Point{History: history, Revision: after - 1}, math.MaxInt)
			require.NoError(t, err)
			require.True(t, batch.Gone)
		}
	}
}

func TestPositionKeepsWhatTheStateDependsOn(t *testing.T) {
	f := newFixture(t)
	stamped := func(stamp *wire.Point) Effect {
		return f.apply(setKey, &wire.LogEntry{}, &wire.Command{Stamp: stamp, Body: []byte("key")})
	}
	stamped(&wire.Point{History: 9, Revision: 5})
	unstamped := stamped(nil).Change.Revision
	stamped(&wire.Point{History: 9, Revision: 4})
	require.NotNil(t, stamped(&wire.Point{}).Change.Stamp, "housekeeping isn't unstamped")
	f.apply(nil, &wire.LogEntry{Mint: history + 1}, nil)

	position := f.view().Position
	require.Equal(t, []uint64{history, 5, unstamped}, []uint64{position.Point.History, position.HighestStamp.Revision, position.LastUnstamped})

	// A stamp of another history is never compared with the old one's, and readers must fence past its write.
	for _, other := range []*wire.Point{{History: 11, Revision: 6}, {History: 12, Revision: 1}} {
		effect := stamped(other)
		require.NoError(t, effect.Rejection)
		position = f.view().Position
		require.Equal(t, effect.Change.Revision, position.LastUnstamped)
		require.EqualExportedValues(t, other, position.HighestStamp)
		require.Nil(t, position.Announced)
	}

	// The other store has gone back, so a reader must take a fence of it, and have this point confirmed.
	announcement := &wire.Point{History: 10, Revision: 2, Term: 7}
	revision := stamped(announcement).Change.Revision
	position = f.view().Position
	require.Equal(t, revision, position.LastUnstamped)
	require.EqualExportedValues(t, announcement, position.HighestStamp)
	require.EqualExportedValues(t, announcement, position.Announced)
}

func TestViewsEndWithTheirState(t *testing.T) {
	f := newFixture(t)
	view := f.view()
	require.NoError(t, f.Close())
	_, _, err := view.Scan(nil, nil, 1)
	require.ErrorIs(t, err, ErrClosed)
	view.Close()
}

// FuzzApply: an entry either is called damaged or leaves a state that can be read.
func FuzzApply(f *testing.F) {
	command, _ := (&wire.Command{RequestId: "r", Stamp: &wire.Point{History: 1}, Body: []byte("key")}).MarshalVT()
	entry, _ := (&wire.LogEntry{Command: command, ElapsedMs: 5, HistoryKeepMs: 1}).MarshalVT()
	f.Add(entry, []byte{0xff, 1})
	f.Fuzz(func(t *testing.T, entry, buckets []byte) {
		s := newFixture(t)
		for index := range uint64(3) {
			if _, err := s.Apply(setKey, &wire.EntryID{Term: 1, Index: 2 + index}, entry); err != nil {
				require.ErrorIs(t, err, disk.ErrDamaged)
				return
			}
		}
		view := s.view()
		_, _, scanErr := view.Scan(buckets, buckets, 10)
		_, getErr := view.Get([][]byte{buckets}, [][]byte{buckets})
		_, followErr := view.Changes(&wire.Point{History: history, Revision: view.Position.KeptAfter}, 10)
		require.NoError(t, errors.Join(scanErr, getErr, followErr))
	})
}

func TestAChangeTooLargeToFollowIsRejected(t *testing.T) {
	f, value := newFixture(t), make([]byte, 1<<20)
	rewrite := machineFunc(func(tx Txn, key []byte) (_ []byte, err error) {
		for i := 0; i < 200 && err == nil; i++ {
			value[0] = byte(i)
			err = tx.Set(key, value)
		}
		return nil, err
	})
	effect := f.apply(rewrite, &wire.LogEntry{}, &wire.Command{Body: []byte("key")})
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(effect.Rejection))
	ops, err := f.view().Get([][]byte{[]byte("key")}, nil)
	require.NoError(t, err)
	require.Empty(t, ops)
}
