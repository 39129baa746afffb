package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

func TestAReplicaStopsAtAnEntryThatItDoesNotWhollyUnderstand(t *testing.T) {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	inStamp := protowire.AppendBytes(protowire.AppendTag(nil, 4, protowire.BytesType), unknown)
	entry := func(protocol uint32, command []byte) []byte {
		data, err := (&wire.LogEntry{Protocol: protocol, Command: command}).MarshalVT()
		require.NoError(t, err)
		return data
	}
	for name, test := range map[string]struct {
		data  []byte
		stops bool
	}{
		"a newer protocol":               {entry(wire.Protocol+1, nil), true},
		"a field of the entry":           {slices.Concat(entry(wire.Protocol, nil), unknown), true},
		"a field of the command":         {entry(wire.Protocol, unknown), true},
		"a field within the command":     {entry(wire.Protocol, inStamp), true},
		"what protocol 1 always ignored": {entry(0, unknown), false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			s.hearAll(0, nil)
			s.appendFirst()
			one, two := new(uint64(1)), new(uint64(2))
			message := raftFrom(1, raftpb.MsgApp, 1, &raftpb.Message{LogTerm: one, Index: one, Commit: two,
				Entries: []*raftpb.Entry{{Term: one, Index: two, Data: test.data}}})
			message.Incarnation, message.ToIncarnation = s.peers[0].incarnation, s.incarnation
			s.Receive(1, message)
			s.Settle()
			for _, job := range s.jobs {
				job()
			}
			applied, _ := s.state.Load().Applied()
			if !test.stops {
				require.NoError(t, s.Err())
				require.EqualValues(t, 2, applied.Index)
				return
			}
			require.ErrorContains(t, s.Err(), "needs a newer release")
			require.False(t, disk.IsDamage(s.Err()), "damage would have the files set aside")
			require.EqualValues(t, 1, applied.Index)
		})
	}
}
