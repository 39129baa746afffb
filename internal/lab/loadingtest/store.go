// Package loadingtest runs the real version store in memory, behind the calls that a gateway offers.
package loadingtest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/read/export"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/state"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/text/embed"
)

// A Store erases retracted and withdrawn text the moment that nothing is owed on it. It is safe for concurrent use.
type Store struct {
	loading.Service
	// Replaying applies writes as release 0.1.0 did.
	Replaying bool
	// IndexDown fails every read of content.
	IndexDown bool
	// Unreachable fails the reads of some contents.
	Unreachable map[uint64]bool
	// Basis, if set, is that of every write.
	Basis *wire.Point
	// Amend, if set, changes the command of a put, as an earlier release's gateway would have planned it.
	Amend func(*wire.VersionCommand)
	// BeforeCommit, if set, runs between the planning of a put and its commit, and may fail it.
	BeforeCommit func() error
	// Permissions, if set, is the permission store that DescribeAccess reads. Without it, there are no permissions.
	Permissions interface {
		Read(*wire.GetRequest) *wire.GetResponse
	}
	// Carry, if set, makes the writes of permissions that come before a put.
	Carry func(context.Context, *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error)
	// Lacks, if set, reports whether the caller lacks a scope.
	Lacks func(scope string) bool

	t        testing.TB
	mu       sync.Mutex
	state    *state.State
	protocol uint32
	content  map[uint64]*picketv1.Document
	// erasedUnmarked has the documents with a retraction by release 0.1.0, which waited for no marks.
	erasedUnmarked map[string]bool
	// anyHeld has every command applied as a dry run is, which needs no copies of held versions.
	anyHeld atomic.Bool
}

// New returns an empty store, which lasts as long as the test.
func New(t testing.TB) *Store { return NewAt(t, wire.Protocol) }

// NewAt returns one with a protocol in force.
func NewAt(t testing.TB, protocol uint32) *Store {
	opened, err := state.Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	s := &Store{t: t, protocol: protocol, state: opened, content: map[uint64]*picketv1.Document{}, erasedUnmarked: map[string]bool{}}
	s.Backend = backend{s}
	_, err = opened.Apply(versions.Machine{}, &wire.EntryID{Term: 1, Index: 1}, s.encode(&wire.LogEntry{Mint: 1, MintProtocol: protocol, Protocol: protocol}))
	require.NoError(t, err)
	return s
}

func (s *Store) encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	require.NoError(s.t, err)
	return encoded
}

// Commit applies a command as it is.
func (s *Store) Commit(cmd *wire.VersionCommand) (saved string, result *wire.VersionResult, err error) {
	return s.commitAs(&wire.Command{}, cmd)
}

func (s *Store) commitAs(command *wire.Command, cmd *wire.VersionCommand) (saved string, result *wire.VersionResult, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	cmd.Time, cmd.DryRun = time.Now().UnixMicro(), cmd.DryRun || s.anyHeld.Load()
	command.Body, command.Basis = s.encode(cmd), s.Basis
	entry := &wire.LogEntry{Command: s.encode(command), Protocol: s.protocol, Time: time.Now().UnixMicro()}
	if s.Replaying {
		entry.Protocol = 0
	}
	at, _ := s.state.Applied()
	effect, err := s.state.Apply(versions.Machine{}, &wire.EntryID{Term: 1, Index: at.Index + 1}, s.encode(entry))
	require.NoError(s.t, err)
	if effect.Rejection != nil {
		return "", nil, effect.Rejection
	}
	result = &wire.VersionResult{}
	require.NoError(s.t, result.UnmarshalVT(effect.Outcome.Result))
	return s.Backend.Token(token.PointOf(effect.Outcome.Point)), result, nil
}

// PutDocuments is that of the API.
func (s *Store) PutDocuments(
	ctx context.Context,
	req *picketv1.PutDocumentsRequest,
) (*picketv1.PutDocumentsResponse, error) {
	if err := validate.PutDocuments(req, embed.DefaultDimensions); err != nil {
		return nil, err
	}
	body, err := proto.MarshalOptions{Deterministic: true}.Marshal(req)
	require.NoError(s.t, err)
	digest := sha256.Sum256(body)
	command := &wire.Command{RequestId: req.GetRequestId(), Fingerprint: digest[:]}
	for again := false; ; again = true {
		plan, err := s.Plan(ctx, req, again)
		if err == nil && plan.Recording != nil {
			plan, err = s.record(ctx, req, plan)
		}
		if refusal.ReasonOf(err) == versions.Replan {
			continue
		} else if err != nil {
			return nil, err
		}
		if err := s.carry(ctx, plan.Copies()); err != nil {
			return nil, err
		}
		s.stage(plan.Command, req.GetDocuments())
		if s.Amend != nil {
			s.Amend(plan.Command)
		}
		if s.BeforeCommit != nil {
			if err := s.BeforeCommit(); err != nil {
				return nil, err
			}
		}
		saved, result, err := s.commitAs(command, plan.Command)
		if err == nil {
			stays, err := s.Stays(ctx, plan)
			if err = cmp.Or(err, s.carry(ctx, stays)); err != nil {
				return nil, err
			}
			return plan.Response(saved, result)
		}
		if refusal.ReasonOf(err) != versions.Replan {
			return nil, err
		}
	}
}

// record makes a plan's moves take effect, and returns the next plan.
func (s *Store) record(ctx context.Context, req *picketv1.PutDocumentsRequest, first *loading.Plan) (*loading.Plan, error) {
	err := s.carry(ctx, first.Copies())
	if err == nil && s.BeforeCommit != nil {
		err = s.BeforeCommit()
	}
	if err != nil {
		return nil, err
	}
	saved, _, err := s.Commit(first.Recording)
	if err != nil {
		return nil, err
	}
	at, err := s.Backend.Point(saved)
	require.NoError(s.t, err)
	return s.PlanAfter(ctx, req, first, at.Revision)
}

// PatchDocuments is that of the API.
func (s *Store) PatchDocuments(ctx context.Context, req *picketv1.PatchDocumentsRequest) (*picketv1.PatchDocumentsResponse, error) {
	if err := validate.PatchDocuments(req); err != nil {
		return nil, err
	}
	for {
		cmd, docs, err := s.PlanPatch(ctx, req, func(context.Context, int) error { return nil })
		if err != nil {
			return nil, err
		} else if cmd.Refusal != "" {
			return nil, errors.New(cmd.Refusal)
		}
		s.stage(cmd, docs)
		if saved, result, err := s.Commit(cmd); refusal.ReasonOf(err) != versions.Replan {
			return &picketv1.PatchDocumentsResponse{Token: saved, Versions: result.GetVersions()}, err
		}
	}
}

func (s *Store) carry(ctx context.Context, writes [][]*picketv1.PermissionChange) error {
	if s.Carry == nil {
		return nil
	}
	var err error
	for i := 0; i < len(writes) && err == nil; i++ {
		_, err = s.Carry(ctx, &picketv1.WritePermissionsRequest{Changes: writes[i], Source: keys.DefaultSource, AllowUnknown: true, KeepPins: true})
	}
	return err
}

func (s *Store) stage(cmd *wire.VersionCommand, docs []*picketv1.Document) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, put := range cmd.Puts {
		if put.Version == nil {
			continue
		}
		if s.Replaying {
			put.Version.Origin, put.Version.Marks, put.Unscreened, put.Revives = 0, nil, false, false
		}
		put.Version.Content = rand.Uint64()
		s.content[put.Version.Content] = docs[i]
	}
}

// Retract withdraws chunks of a document's latest version, or with none given all of it.
func (s *Store) Retract(id string, chunks ...uint32) error {
	cmd := &wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: id, Chunks: chunks}}}
	if s.Replaying {
		s.erasedUnmarked[id] = true
	} else {
		cmd.Notes = s.MarkRetracted(
			s.t.Context(),
			[]string{id},
			[]*picketv1.Retraction{{DocumentId: id, Chunks: chunks}},
		)
	}
	_, _, err := s.Commit(cmd)
	return err
}

// PayDebts does what a gateway's housekeeping does for some documents.
func (s *Store) PayDebts(ids ...string) {
	for _, id := range ids {
		if notes := s.MarkRetracted(s.t.Context(), []string{id}, nil); len(notes) > 0 {
			_, _, err := s.Commit(&wire.VersionCommand{Notes: notes})
			require.NoError(s.t, err)
		}
	}
}

// Rewrite changes a document's record as it is stored.
func (s *Store) Rewrite(id string, change func(*wire.Version)) {
	found, err := s.Backend.Read(s.t.Context(), &wire.GetRequest{Keys: [][]byte{keys.VersionKey(id)}})
	require.NoError(s.t, err)
	var v wire.Version
	require.NoError(s.t, v.UnmarshalVT(found.Ops[0].Value))
	change(&v)
	entry := &wire.RawWrite_Entry{Key: keys.VersionKey(id), Value: s.encode(&v)}
	_, _, err = s.Commit(&wire.VersionCommand{Raw: &wire.RawWrite{Entries: []*wire.RawWrite_Entry{entry}}})
	require.NoError(s.t, err)
}

// SetExpiry takes microseconds since 1970, or nil for never.
func (s *Store) SetExpiry(id string, expires *int64) error {
	_, _, err := s.Commit(
		&wire.VersionCommand{Expire: &wire.VersionCommand_Expire{Ids: []string{id}, Expires: expires}},
	)
	return err
}

// ListDocuments gives everything on one page, with the content that is served.
func (s *Store) ListDocuments(
	_ context.Context,
	_ *picketv1.ListDocumentsRequest,
) (*picketv1.ListDocumentsResponse, error) {
	view, err := s.state.View()
	require.NoError(s.t, err)
	defer view.Close()
	ops, _, err := view.Scan(keys.Through(keys.Partitions-1), nil, math.MaxInt)
	resp := &picketv1.ListDocumentsResponse{}
	for _, op := range ops {
		id, v := string(keys.Name(op.Key)), &wire.Version{}
		require.NoError(s.t, v.UnmarshalVT(op.Value))
		doc := export.Describe(id, v)
		if !v.Retracted {
			doc.Content = s.without(id, v.Content, v.RetractedChunks)
			if keys.TitleWithheld(id, v) {
				doc.Content.Title = ""
			}
			doc.Content = proto.CloneOf(doc.Content)
			keys.WithheldValues(id, v).RemoveFrom(doc.Content)
		}
		resp.Documents = append(resp.Documents, doc)
	}
	return resp, err
}

// backend implements loading.Backend.
type backend struct{ *Store }

func (b backend) Read(_ context.Context, req *wire.GetRequest) (*wire.GetResponse, error) {
	view, err := b.state.View()
	require.NoError(b.t, err)
	defer view.Close()
	ops, err := view.Get(req.Keys, req.Prefixes)
	return &wire.GetResponse{Position: view.Position, Ops: ops}, err
}

func (backend) SealErasure(context.Context, string, *wire.Version, *wire.LabelErasure) error {
	return nil
}

func (b backend) Content(ctx context.Context, id string, asked *wire.Version) (*picketv1.Document, error) {
	found, err := b.Read(ctx, &wire.GetRequest{Keys: [][]byte{keys.VersionKey(id)}})
	require.NoError(b.t, err)
	var v wire.Version
	require.NoError(b.t, v.UnmarshalVT(found.Ops[0].Value))
	switch owed := keys.Owes(&v, asked.Content) && !b.erasedUnmarked[id]; {
	case b.IndexDown || b.Unreachable[asked.Content]:
		return nil, refusal.Unavailable(refusal.Unreachable, "no replica answered")
	case !b.hasContent(asked.Content): // another cluster had it
		return nil, loading.ErrErased
	case owed:
		return b.without(id, asked.Content, nil), nil
	case v.Retracted || v.Content != asked.Content:
		return nil, loading.ErrErased
	}
	return b.without(id, v.Content, v.RetractedChunks), nil
}

// without returns some content with the chunks at some positions empty.
func (s *Store) without(id string, contentID uint64, positions []uint32) *picketv1.Document {
	s.mu.Lock()
	defer s.mu.Unlock()
	doc := s.content[contentID]
	remains := &picketv1.Document{
		Id: id, Title: doc.Title, Metadata: maps.Clone(doc.Metadata), MetadataLists: maps.Clone(doc.MetadataLists), Chunks: slices.Clone(doc.Chunks),
	}
	for _, position := range positions {
		remains.Chunks[position] = &picketv1.Chunk{}
	}
	return remains
}

func (b backend) Write(_ context.Context, _ loading.Request, cmd *wire.VersionCommand) (string, error) {
	saved, _, err := b.Commit(cmd)
	return saved, err
}

func (backend) Search(_ context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	return &picketv1.SearchResponse{}, validate.Search(req)
}

func (backend) Token(at token.Point) string { return fmt.Sprint("v", at.History, " ", at.Revision) }

func (backend) Point(text string) (at token.Point, err error) {
	_, err = fmt.Sscanf(text, "v%d %d", &at.History, &at.Revision)
	return at, err
}

// RecordSize returns the bytes of a document's record.
func (s *Store) RecordSize(id string) (size int) {
	found, _ := backend{s}.Read(context.Background(), &wire.GetRequest{Keys: [][]byte{keys.VersionKey(id)}})
	for _, op := range found.GetOps() {
		size += len(op.Value)
	}
	return size
}

// Keys returns the keys and values in some buckets.
func (s *Store) Keys(buckets keys.Set) []*wire.Op {
	view, err := s.state.View()
	require.NoError(s.t, err)
	defer view.Close()
	ops, _, err := view.Scan(buckets, nil, math.MaxInt)
	require.NoError(s.t, err)
	return ops
}
