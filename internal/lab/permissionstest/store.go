// Package permissionstest runs the real permission store in memory, behind the calls that a gateway offers.
package permissionstest

import (
	"context"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/read/export"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/state"
)

// A Store is for one goroutine at a time.
type Store struct {
	// NoLift stands for a caller without the scope lift.
	NoLift bool
	// NoConnect stands for a caller without the scope connect.
	NoConnect bool
	// Replaying applies writes as entries that release 0.1.0 left in the log.
	Replaying bool
	// Protocol is that of the release whose entries the writes are. It begins as this one's.
	Protocol uint32
	// Basis, if set, makes the writes copies that were sent at that point.
	Basis *wire.Point
	// Premises, if set, makes the writes those of a key that is confined to folders.
	Premises []*wire.RawWrite_Entry
	// OwnPrefixes and OwnFolders, if set, make the writes those of a key that is confined to them.
	OwnPrefixes, OwnFolders []string
	// Ahead is how far the stores' clocks are past this machine's.
	Ahead time.Duration
	// Reads counts the lookups and scans that writes have made, and the keys that those scans visited.
	Reads int
	// Looks, if it is set, counts the calls of HasPrefix for each prefix.
	Looks map[string]int

	t     testing.TB
	state *state.State
}

// New returns an empty store, which lasts as long as the test.
func New(t testing.TB) *Store {
	opened, err := state.Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return &Store{Protocol: wire.Protocol, t: t, state: opened}
}

func (s *Store) encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	require.NoError(s.t, err)
	return encoded
}

// WritePermissions is that of the API.
func (s *Store) WritePermissions(
	_ context.Context, req *picketv1.WritePermissionsRequest,
) (*picketv1.WritePermissionsResponse, error) {
	if err := validate.WritePermissions(req); err != nil {
		return nil, err
	}
	return s.WriteUnchecked(req)
}

// WriteUnchecked takes what only a gateway itself sends, such as the rename of a user.
func (s *Store) WriteUnchecked(req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
	return s.WriteWithRecords(req, nil)
}

// WriteWithRecords also stores some keys as they are, as SCIM does.
func (s *Store) WriteWithRecords(req *picketv1.WritePermissionsRequest, raw *wire.RawWrite) (*picketv1.WritePermissionsResponse, error) {
	return s.commit(&wire.PermissionCommand{Request: s.encode(req), Raw: raw})
}

// Answer applies this store's part of an answer to a question.
func (s *Store) Answer(answer *wire.Answer) error {
	_, err := s.commit(&wire.PermissionCommand{Answer: answer})
	return err
}

func (s *Store) commit(cmd *wire.PermissionCommand) (*picketv1.WritePermissionsResponse, error) {
	cmd.Premises, cmd.OwnPrefixes, cmd.OwnFolders = s.Premises, s.OwnPrefixes, s.OwnFolders
	cmd.Confined = len(s.OwnPrefixes)+len(s.OwnFolders) > 0
	cmd.MayLift, cmd.Time = !s.NoLift && !s.Replaying, time.Now().Add(s.Ahead).UnixMicro()
	cmd.PastTime, cmd.LacksConnect = cmd.Time, s.NoConnect
	entry := &wire.LogEntry{Command: s.encode(&wire.Command{Body: s.encode(cmd), Basis: s.Basis}), Protocol: s.Protocol}
	if s.Replaying {
		entry.Protocol = 0
	}
	at, _ := s.state.Applied()
	effect, err := s.state.Apply(counter{reads: &s.Reads, looks: s.Looks}, &wire.EntryID{Term: 1, Index: at.Index + 1}, s.encode(entry))
	require.NoError(s.t, err)
	if effect.Rejection != nil {
		return nil, effect.Rejection
	}
	var result wire.PermissionResult
	require.NoError(s.t, result.UnmarshalVT(effect.Outcome.Result))
	resp := &picketv1.WritePermissionsResponse{Token: "p", Changed: result.Changed}
	return resp, resp.UnmarshalVT(result.Details)
}

// A counter is the permission store's machine, and the Txn that it gives that.
type counter struct {
	state.Txn
	reads *int
	looks map[string]int
}

func (c counter) Apply(tx state.Txn, body []byte) ([]byte, error) {
	return permissions.Machine{}.Apply(counter{tx, c.reads, c.looks}, body)
}

func (c counter) Get(key []byte) ([]byte, bool, error) {
	*c.reads++
	return c.Txn.Get(key)
}

func (c counter) HasPrefix(prefix []byte) (bool, error) {
	if c.looks != nil {
		c.looks[string(prefix)]++
	}
	return c.Txn.HasPrefix(prefix)
}

func (c counter) Count(prefix []byte, most int) (int, error) {
	n, err := c.Txn.Count(prefix, most)
	*c.reads += 1 + n
	return n, err
}

func (c counter) Scan(prefix []byte, visit func(key, value []byte)) error {
	*c.reads++
	return c.Txn.Scan(prefix, func(key, value []byte) {
		*c.reads++
		visit(key, value)
	})
}

// Point is that of the last write.
func (s *Store) Point() *wire.Point {
	at, history := s.state.Applied()
	return &wire.Point{History: history, Revision: at.Index}
}

// Keys returns the keys and values in some buckets, or with none given in all.
func (s *Store) Keys(buckets keys.Set) []*wire.Op {
	view, err := s.state.View()
	require.NoError(s.t, err)
	defer view.Close()
	ops, _, err := view.Scan(buckets, nil, math.MaxInt)
	require.NoError(s.t, err)
	return ops
}

// ListPermissions gives everything on one page.
func (s *Store) ListPermissions(
	_ context.Context, req *picketv1.ListPermissionsRequest,
) (*picketv1.ListPermissionsResponse, error) {
	page := &picketv1.ListPermissionsResponse{Token: "p", DatesMissingRows: s.Protocol >= wire.RulesProtocol}
	page.TakesNoteSwaps, page.Time = s.Protocol >= wire.MendsProtocol, timestamppb.New(time.Now().Add(s.Ahead))
	if req.GetOnlyDepartures() {
		var err error
		waiting := s.Read(&wire.GetRequest{Prefixes: [][]byte{keys.WaitingKeys}}).GetOps()
		page.Departures, err = export.DeparturesIn(append(waiting, s.Keys(export.PermissionBuckets(req))...), func(key []byte) []byte {
			return s.Read(&wire.GetRequest{Keys: [][]byte{key}}).GetOps()[0].GetValue()
		})
		return page, err
	}
	return page, export.AddPermissions(page, req, s.Keys(export.PermissionBuckets(req)))
}

// CheckNames knows the names that permissions have mentioned. It knows of no content.
func (s *Store) CheckNames(_ context.Context, req *picketv1.CheckNamesRequest) (*picketv1.CheckNamesResponse, error) {
	known, byFolded := map[string]bool{}, map[string]string{}
	for _, op := range s.Keys(nil) {
		name := string(keys.Name(op.Key))
		if fact, err := keys.ParseFact(op.Key, op.Value); err == nil {
			name = fact.Name()
		} else if keys.BucketOf(op.Key) != keys.Seen {
			continue
		}
		known[name], byFolded[keys.Folded(name)] = true, name
	}
	resp := &picketv1.CheckNamesResponse{Longer: map[string]string{}}
	for _, name := range req.Names {
		for other := range known {
			if req.WithLonger && other != name && strings.HasPrefix(other, name) {
				resp.Longer[name] = other
			}
		}
		if !known[name] {
			resp.Unknown = append(resp.Unknown, &picketv1.UnknownName{Name: name, Similar: byFolded[keys.Folded(name)]})
		}
	}
	return resp, validate.CheckNames(req)
}
