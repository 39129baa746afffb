package backup

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/state"
)

// A shadow is a permission store in memory. Its own state machine says what some moves would have closed there.
type shadow struct {
	state *state.State
	// before has what each record held before the first request, if one has changed it.
	before map[string]*wire.Op
	// err is a fault of the store itself.
	err error
}

func newShadow() (*shadow, error) {
	opened, err := state.Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	return &shadow{state: opened, before: map[string]*wire.Op{}}, err
}

func (s *shadow) apply(cmd *wire.PermissionCommand) state.Effect {
	cmd.Time = time.Now().UnixMicro()
	body, _ := cmd.MarshalVT() // these messages always encode
	command, _ := (&wire.Command{Body: body}).MarshalVT()
	entry, _ := (&wire.LogEntry{Command: command, Protocol: wire.Protocol}).MarshalVT()
	at, _ := s.state.Applied()
	effect, err := s.state.Apply(permissions.Machine{}, &wire.EntryID{Term: 1, Index: at.Index + 1}, entry)
	s.err = cmp.Or(s.err, err)
	return effect
}

// load takes records by their keys. A nil one is absent.
func (s *shadow) load(records map[string]*wire.Op) {
	var entries []*wire.RawWrite_Entry
	for key, record := range records {
		if record != nil && keys.BucketOf([]byte(key)) != keys.Control {
			entries = append(entries, &wire.RawWrite_Entry{Key: []byte(key), Value: record.Value, OpensNothing: true, ClosesNothing: true})
		}
	}
	for some := range slices.Chunk(entries, batchRecords) {
		s.err = cmp.Or(s.err, s.apply(&wire.PermissionCommand{Raw: &wire.RawWrite{Entries: some}}).Rejection)
	}
}

// write makes changes as a person without the scope lift does, and returns those that the store refuses.
func (s *shadow) write(changes []*picketv1.PermissionChange) (refused []*picketv1.PermissionChange) {
	if len(changes) == 0 || s.err != nil {
		return nil
	}
	if len(changes) <= batchRecords {
		request, _ := (&picketv1.WritePermissionsRequest{Changes: changes, AllowUnknown: true, KeepWalls: true}).MarshalVT() // names are valid text
		if effect := s.apply(&wire.PermissionCommand{Request: request}); effect.Rejection == nil {
			s.noteOverwritten(effect.Change.GetOps())
			return nil
		}
	}
	if len(changes) == 1 {
		return changes
	}
	half := len(changes) / 2
	return slices.Concat(s.write(changes[:half]), s.write(changes[half:]))
}

func (s *shadow) noteOverwritten(ops []*wire.Op) {
	for _, op := range ops {
		if _, isKnown := s.before[string(op.Key)]; isKnown {
			continue
		}
		s.before[string(op.Key)] = nil
		if op.Existed {
			s.before[string(op.Key)] = &wire.Op{Value: slices.Clone(op.Old)}
		}
	}
}

// get returns nil for an absent record.
func (s *shadow) get(key []byte) *wire.Op {
	view, err := s.state.View()
	if err != nil {
		s.err = cmp.Or(s.err, err)
		return nil
	}
	defer view.Close()
	found, err := view.Get([][]byte{key}, nil)
	if s.err = cmp.Or(s.err, err); len(found) == 0 {
		return nil
	}
	return found[0]
}
