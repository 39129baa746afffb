package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/state"
)

// leadersState returns a state made of one entry for each of the terms. The first mints the history id.
func (s *script) leadersState(terms ...uint64) *state.View {
	d := s.cfg.Disk
	d.FS = vfs.NewMem()
	require.NoError(s.t, disk.MakeDir(d.FS, d.Dir))
	source, err := state.Open(d, 0)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, source.Close()) })
	mint, _ := (&wire.LogEntry{Mint: 7}).MarshalVT()
	for i, term := range terms {
		_, err := source.Apply(nothing{}, place(term, uint64(i+1)), mint)
		require.NoError(s.t, err)
	}
	view, err := source.View()
	require.NoError(s.t, err)
	s.t.Cleanup(func() { view.Close() })
	return view
}

// fetchWithoutHistory has voter 2, which leads that term and has no history itself, offer its state and send the pages.
func (s *script) fetchWithoutHistory(view *state.View, term uint64) {
	at := place(term, view.Position.Point.Revision)
	s.deliver(2, raftFrom(2, raftpb.MsgHeartbeat, term, &raftpb.Message{}))
	s.deliver(2, raftFrom(2, raftpb.MsgSnap, term, &raftpb.Message{Snapshot: s.log.SnapshotAt(at)}))
	for s.incoming != nil {
		req := &wire.TransferRequest{Id: s.incoming.id, Start: s.incoming.next}
		page := &wire.TransferPage{Id: req.Id, Start: req.Start, Term: term}
		require.NoError(s.t, view.TransferPage(req, 1<<20, page))
		page.WithHistory = false
		require.False(s.t, s.incoming.whole)
		s.deliver(2, &wire.Envelope{TransferPage: page})
	}
}

// The replica doesn't know that entries 2 and 3 are committed, and the disk that had their other copy is lost.
// Entry 4 never was committed.
func TestAFetchedStateDoesNotReplaceTheLastCopyOfSomeHistory(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.appendFirst()
	var entries []*raftpb.Entry
	for index := uint64(2); index <= 4; index++ {
		entries = append(entries, &raftpb.Entry{Term: new(uint64(1)), Index: &index})
	}
	s.deliver(1, raftFrom(1, raftpb.MsgApp, 1, &raftpb.Message{LogTerm: new(uint64(1)), Index: new(uint64(1)), Entries: entries}))

	view := s.leadersState(1, 1, 1, 2, 2, 2)
	for range 2 { // the leader repeats its offer
		s.fetchWithoutHistory(view, 2)
	}
	require.EqualValues(t, 6, s.applied)
	gaps := s.state.Load().Gaps()
	require.Len(t, gaps, 1)
	require.Equal(t, [2]uint64{3, 6}, [2]uint64{gaps[0].After, gaps[0].Through})
}
