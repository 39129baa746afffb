package replica

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/state"
)

// A script runs one real replica, voter 0, and plays all the others by hand.
type script struct {
	*Replica
	t       testing.TB
	voters  int
	fs      *vfs.MemFS
	rand    *rand.Rand
	notepad Notepad
	sent    []sent
	jobs    []func()
	onSend  func(sent)
	clock   time.Duration
	// notices is what the replica sent when it was stopped.
	notices []sent
}

type sent struct {
	to int
	*wire.Envelope
	raft *raftpb.Message
}

type nothing struct{}

func (nothing) Apply(state.Txn, []byte) ([]byte, error) { return nil, nil }

func newScript(t testing.TB, voters int) *script {
	s := &script{t: t, voters: voters, rand: rand.New(rand.NewPCG(1, 2))}
	s.startOn(vfs.NewCrashableMem())
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

// startOn begins a new incarnation on a disk.
func (s *script) startOn(fs *vfs.MemFS) {
	if s.Replica != nil {
		require.NoError(s.t, s.Close())
	}
	s.fs, s.sent, s.jobs = fs, nil, nil
	require.NoError(s.t, disk.MakeDir(fs, "/d"))
	r, err := Open(Config{Voters: []string{"a", "b", "c", "d", "e"}[:s.voters], Machine: nothing{}, Host: s, Rand: s.rand, Notepad: s.notepad,
		Disk: disk.Disk{FS: fs, Dir: "/d", Log: slog.New(slog.DiscardHandler)}})
	require.NoError(s.t, err)
	s.Replica = r
}

func (s *script) synced() *vfs.MemFS { return s.fs.CrashClone(vfs.CrashCloneCfg{}) }

func (s *script) Now() time.Time { return time.Unix(0, 0) }

func (s *script) Elapsed() time.Duration { return s.clock }

func (s *script) Go(work, done func()) { s.jobs = append(s.jobs, work, done) }

func (s *script) Send(to int, m *wire.Envelope) {
	out := sent{to, m, new(raftpb.Message)}
	require.NoError(s.t, proto.Unmarshal(m.Raft, out.raft))
	if s.sent = append(s.sent, out); s.onSend != nil {
		s.onSend(out)
	}
}

func (s *script) settle() {
	for s.Settle(); len(s.jobs) > 0; s.Settle() {
		job := s.jobs[0]
		s.jobs = s.jobs[1:]
		job()
	}
	require.NoError(s.t, s.Err())
}

func (s *script) tick(n int) {
	for range n {
		s.Tick()
		s.settle()
	}
}

// deliver sends a message between both ends' present incarnations, and returns what comes back.
func (s *script) deliver(from int, m *wire.Envelope) []sent {
	if m.Incarnation == 0 {
		m.Incarnation = s.peers[from-1].incarnation
	}
	if m.ToIncarnation == 0 {
		m.ToIncarnation = s.incarnation
	}
	if m.Roster == nil {
		m.Roster = s.rosterWith(from, rosterEntry{incarnation: m.Incarnation})
	}
	s.sent = nil
	s.Receive(from, m)
	s.settle()
	return s.sent
}

func place(term, index uint64) *wire.EntryID { return &wire.EntryID{Term: term, Index: index} }

// hear has a voter answer the start-up question, in its first incarnation.
func (s *script) hear(from int, term uint64, last *wire.EntryID) {
	s.greetAs(from, 1, &wire.Greeting{Term: term, Last: last})
}

func (s *script) hearAll(term uint64, last *wire.EntryID) {
	for from := 1; from < s.voters; from++ {
		s.hear(from, term, last)
	}
}

// greetAs greets the replica from an incarnation that knows its challenge, and returns the answer.
func (s *script) greetAs(from int, incarnation uint64, greeting *wire.Greeting) *wire.Greeting {
	greeting.Echo, greeting.WantsReply = s.peers[from-1].challenge, true
	out := s.deliver(from, &wire.Envelope{Incarnation: incarnation, Greeting: greeting})
	return out[slices.IndexFunc(out, func(m sent) bool { return m.Greeting != nil })].Greeting
}

func raftFrom(from int, kind raftpb.MessageType, term uint64, m *raftpb.Message) *wire.Envelope {
	m.Type, m.From, m.To, m.Term = kind.Enum(), new(raftID(from)), new(raftID(0)), &term
	encoded, _ := proto.Marshal(m)
	return &wire.Envelope{Raft: encoded}
}

func find(out []sent, kind raftpb.MessageType) *raftpb.Message {
	for _, m := range slices.Backward(out) {
		if len(m.Raft) > 0 && m.raft.GetType() == kind {
			return m.raft
		}
	}
	return nil
}

func (s *script) votesFor(candidate int, term uint64, last *wire.EntryID) bool {
	ask := raftFrom(candidate, raftpb.MsgVote, term, &raftpb.Message{LogTerm: new(last.GetTerm()), Index: new(last.GetIndex())})
	reply := find(s.deliver(candidate, ask), raftpb.MsgVoteResp)
	return reply != nil && !reply.GetReject()
}

// stands reports whether the replica stands for election within five seconds.
func (s *script) stands() bool {
	s.sent = nil
	for i := 0; i < 100 && find(s.sent, raftpb.MsgPreVote) == nil; i++ {
		s.tick(1)
	}
	return find(s.sent, raftpb.MsgPreVote) != nil
}

// lead makes the replica the leader of the next term, which it returns.
func (s *script) lead() uint64 {
	require.True(s.t, s.stands())
	term := s.log.Header().Term + 1
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for from := 1; from <= s.voters/2; from++ {
			s.deliver(from, raftFrom(from, kind, term, &raftpb.Message{}))
		}
	}
	require.Equal(s.t, term, s.Leading())
	return term
}

func (s *script) ack(from int, index uint64) *wire.Envelope {
	return raftFrom(from, raftpb.MsgAppResp, s.Leading(), &raftpb.Message{Index: &index})
}

// appendFirst has voter 1, as leader of term 1, send and commit the entry that mints the history id.
func (s *script) appendFirst() []sent {
	mint, _ := (&wire.LogEntry{Mint: 7}).MarshalVT()
	entries := []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: mint}}
	return s.deliver(1, raftFrom(1, raftpb.MsgApp, 1, &raftpb.Message{Entries: entries, Commit: new(uint64(1))}))
}

func (s *script) serves() bool {
	_, err := s.Applied()
	return err == nil
}
