package connect

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	rpc "connectrpc.com/connect"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/importer"
)

// A connector may be paused, and another take its place. So each write replaces its source's note, and the store refuses it
// unless that is the one which the pass has last seen. A pass that finds another's note is overtaken: what it has read may be
// older than what the other has written. It goes on closing, and opens nothing. See journal/a-connector-writes-in-its-turn.md.

var (
	// ErrOvertaken ends a pass. The next one begins afresh.
	ErrOvertaken = errors.New("another picket connect has written for this source during the pass, which opens nothing more; run only one for each --source")
	// errLateWrite is for a write of an earlier pass with the same state, which was given up and has yet landed.
	errLateWrite = errors.New("a write of an earlier pass has landed during this one, which opens nothing more")
	// ErrNamesChanged says that Claim has written nothing.
	ErrNamesChanged = errors.New("another directory has claimed names since they were listed")
)

// A Turn is one pass's right to write for its source. It is safe for concurrent use.
type Turn struct {
	config Config
	// first is the board from before the pass read anything, at began. lead is how far the cluster's clock is ahead of ours.
	first board
	began time.Time
	lead  time.Duration
	// own has the fields by which a note shows that this pass wrote it.
	own Note

	// mu is held for the whole of a write, and guards the rest.
	mu sync.Mutex
	// note and stored are the source's, as last seen.
	note   Note
	stored []byte
	// overtaken is nil, ErrOvertaken or errLateWrite.
	overtaken error
}

func beginTurn(ctx context.Context, config Config, keepsRunning bool) (*Turn, error) {
	b, err := readBoard(ctx, config.Cluster)
	if err != nil {
		return nil, err
	}
	t := &Turn{config: config, first: b, began: time.Now(), note: b.notes[config.Name], stored: b.stored[config.Name]}
	if !b.time.IsZero() {
		t.lead = b.time.Sub(t.began)
	}
	host, _ := os.Hostname() // without these two, an overtaken pass may be made again rather than fail
	state, _ := filepath.Abs(config.StateDir)
	t.own = Note{Kind: config.URL.Scheme, Writer: strconv.FormatUint(xxh3.HashString(host+state), 36), Pass: rand.Text(), KeepsRunning: keepsRunning}
	return t, nil
}

// Follows reports whether nothing has written for the source since an earlier turn, which may be nil. A restore counts as a write.
func (t *Turn) Follows(earlier *Turn) bool {
	return earlier != nil && earlier.overtaken == nil && bytes.Equal(earlier.stored, t.first.stored[t.config.Name])
}

// FollowsUsers reports whether a write may tell the cluster of a user's new name.
func (t *Turn) FollowsUsers() bool { return t.first.takesSwaps }

type direction bool

const closes, opens direction = false, true

// Close makes a write that lets nobody read more, even if the pass is overtaken.
func (t *Turn) Close(ctx context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
	return t.write(ctx, req, closes, nil)
}

// Open makes any other write.
func (t *Turn) Open(ctx context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
	return t.write(ctx, req, opens, nil)
}

// amend changes only the note.
func (t *Turn) amend(ctx context.Context, edit func(*Note)) error {
	_, err := t.write(ctx, &picketv1.WritePermissionsRequest{Source: RuleSource}, opens, edit)
	return err
}

// NamesNote is the source whose note changes whenever a directory claims a user's name. No connected source can have it.
const NamesNote = NotePrefix + ".names"

// Claim is Close for the rows by which a directory takes users' names. It takes the NamesNote that was listed with the other
// directories' rows, and replaces it. So of two that claim one name, the later must have seen the earlier's row.
func (t *Turn) Claim(ctx context.Context, req *picketv1.WritePermissionsRequest, listed *[]byte) (*picketv1.WritePermissionsResponse, error) {
	swap := &picketv1.NoteSwap{Source: NamesNote, Expected: *listed, Note: Note{Pass: rand.Text()}.encode()}
	req.NoteSwaps = []*picketv1.NoteSwap{swap}
	resp, err := t.write(ctx, req, closes, nil)
	if err == nil {
		*listed = swap.Note
	}
	return resp, err
}

// write gives the request an id. edit may be nil.
func (t *Turn) write(ctx context.Context, req *picketv1.WritePermissionsRequest, d direction, edit func(*Note)) (*picketv1.WritePermissionsResponse, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for d == closes || t.overtaken == nil {
		t.own.Writes++
		next := t.note
		next.Kind, next.Writer, next.Pass, next.Writes, next.KeepsRunning = t.own.Kind, t.own.Writer, t.own.Pass, t.own.Writes, t.own.KeepsRunning
		if edit != nil {
			edit(&next)
		}
		swap := &picketv1.NoteSwap{Source: NotePrefix + t.config.Name, Expected: t.stored, Note: next.encode()}
		resp, err := t.send(ctx, req, append([]*picketv1.NoteSwap{swap}, req.NoteSwaps...))
		if err == nil {
			t.note, t.stored = next, swap.Note
		}
		if rpc.CodeOf(err) == rpc.CodePermissionDenied {
			return nil, fmt.Errorf("%w; %w", err, ErrScopes)
		}
		if refusal.ReasonOf(err) != refusal.Conflict {
			return resp, err
		}
		if err := t.catchUp(ctx, req, err); err != nil {
			return nil, err
		}
	}
	return nil, t.overtaken
}

// ErrScopes says what a key lacks.
var ErrScopes = errors.New("the key needs the scopes documents, permissions, lift and connect")

// catchUp follows a conflict. It returns nil if the source's own note was the cause.
func (t *Turn) catchUp(ctx context.Context, req *picketv1.WritePermissionsRequest, conflict error) error {
	b, err := readBoard(ctx, t.config.Cluster)
	if err != nil {
		return err
	}
	if bytes.Equal(b.stored[t.config.Name], t.stored) {
		if len(req.NoteSwaps) > 0 && !bytes.Equal(b.stored[NamesNote[len(NotePrefix):]], req.NoteSwaps[0].Expected) {
			return ErrNamesChanged
		}
		return conflict
	}
	t.note, t.stored = b.notes[t.config.Name], b.stored[t.config.Name]
	switch {
	case t.note.Pass == t.own.Pass: // the answer to one of its own writes was lost
	case t.note.Writer == t.own.Writer && t.overtaken == nil:
		t.overtaken = errLateWrite
	default:
		t.overtaken = ErrOvertaken
	}
	return nil
}

// send makes the swaps by requests of their own, just before the changes, if the cluster can't yet take them in one.
func (t *Turn) send(ctx context.Context, req *picketv1.WritePermissionsRequest, swaps []*picketv1.NoteSwap) (resp *picketv1.WritePermissionsResponse, err error) {
	req = proto.CloneOf(req)
	req.RequestId, req.NoteSwaps = rand.Text(), swaps
	if t.first.takesSwaps {
		return Patiently(ctx, t.config.Cluster.WritePermissions, req)
	}
	req.NoteSwaps = nil
	for i := len(swaps) - 1; i >= 0; i-- { // the source's own comes last, since a conflict must find it unchanged
		alone := &picketv1.WritePermissionsRequest{
			RequestId: rand.Text(), Source: swaps[i].Source, SourceNote: swaps[i].Note, ExpectedSourceNote: append([]byte{}, swaps[i].Expected...),
		}
		if alone.Source == req.Source {
			req.SourceNote, req.ExpectedSourceNote = alone.SourceNote, alone.ExpectedSourceNote
		} else if resp, err = Patiently(ctx, t.config.Cluster.WritePermissions, alone); err != nil {
			return nil, err
		}
	}
	if len(req.Changes) == 0 {
		return resp, nil
	}
	resp, err = Patiently(ctx, t.config.Cluster.WritePermissions, req)
	if refusal.ReasonOf(err) == refusal.Conflict && req.SourceNote == nil {
		return nil, errors.New(err.Error()) // no note was its cause
	}
	return resp, err
}

// Cluster returns the cluster for an import, whose writes end once the pass is overtaken.
func (t *Turn) Cluster() importer.Cluster { return fenced{t.config.Cluster, t} }

type fenced struct {
	importer.Cluster
	turn *Turn
}

func (f fenced) WritePermissions(ctx context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
	if err := f.turn.amend(ctx, nil); err != nil {
		return nil, err
	}
	return f.Cluster.WritePermissions(ctx, req)
}

// WithdrawFiles names the versions that it withdraws, so no later one is at stake.
func (f fenced) WithdrawFiles(ctx context.Context, req *picketv1.WithdrawFilesRequest) (*picketv1.WithdrawFilesResponse, error) {
	if err := f.turn.amend(ctx, nil); err != nil {
		return nil, err
	}
	return f.Cluster.WithdrawFiles(ctx, req)
}

// PutDocuments goes to the other store. It is based on a revision from when the turn still held, so it replaces no successor's put.
func (f fenced) PutDocuments(ctx context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	if req.BasedOn == "" && len(req.Documents) > 0 {
		before, err := f.ListDocuments(ctx, &picketv1.ListDocumentsRequest{DocumentIds: []string{req.Documents[0].GetId()}})
		if err != nil {
			return nil, err
		}
		req.BasedOn = before.GetToken()
	}
	if err := f.turn.amend(ctx, nil); err != nil {
		return nil, err
	}
	return f.Cluster.PutDocuments(ctx, req)
}
