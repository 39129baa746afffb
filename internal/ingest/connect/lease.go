package connect

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	rpc "connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/ingest/importer"
)

// All that a source grants passes through a leased membership, whose end each whole pass postpones. Every search compares that
// end with its own time, so a source that lags serves nothing, whatever has become of its connector.

// NotePrefix begins the name of the source that owns a lease and its Note. A connected source's own name follows.
const NotePrefix = RuleSource + "."

// A Note is written in one step with each of its source's writes. This is a stored format, as JSON.
type Note struct {
	Format int `json:"format"`
	// Kind is the scheme of the source's address.
	Kind string `json:"kind"`
	// ReadAt is when the last whole pass began, and Until when the source stops being served. Both are by the cluster's clock.
	ReadAt time.Time `json:"read_at"`
	Until  time.Time `json:"until"`

	// Writer stands for the connector's state, Pass for one of its passes, and Writes counts that one's writes (turn.go).
	Writer string `json:"writer,omitempty"`
	Pass   string `json:"pass,omitempty"`
	Writes int    `json:"writes,omitempty"`
	// KeepsRunning says that the connector will see a question, unless it has died.
	KeepsRunning bool `json:"keeps_running,omitempty"`

	// Question asks the other side for a reading, and WaitsFor has the directories that have yet to answer a share (order.go).
	// Answers has, by the other side's sources, the questions that stood before the last reading began.
	Question string            `json:"question,omitempty"`
	WaitsFor []string          `json:"waits_for,omitempty"`
	Answers  map[string]string `json:"answers,omitempty"`

	// Domain and Trusts are a Directory's.
	Domain string   `json:"domain,omitempty"`
	Trusts []string `json:"trusts,omitempty"`
}

func (n Note) encode() []byte {
	n.Format = 1
	encoded, _ := json.Marshal(n) // these types always encode
	return encoded
}

// isShare is false of a directory, and of a source that is retired.
func (n Note) isShare() bool { return n.Kind != "" && n.Kind != "ldaps" }

// A board is the connected sources' notes at one revision, by their names.
type board struct {
	notes  map[string]Note
	stored map[string][]byte
	// time is the cluster's, or zero. takesSwaps is false until its upgrade from release 0.4.0 is finalized.
	time       time.Time
	takesSwaps bool
}

// readBoard refuses a cluster whose stores don't yet keep others from opening a connector's rows.
func readBoard(ctx context.Context, cluster importer.Cluster) (board, error) {
	b := board{notes: map[string]Note{}, stored: map[string][]byte{}}
	for req := (&picketv1.ListPermissionsRequest{OnlyNotes: true, OnlyHeld: true}); ; {
		page, err := Patiently(ctx, cluster.ListPermissions, req)
		if err != nil {
			return board{}, err
		}
		if !page.GetDatesMissingRows() { // both came with wire.RulesProtocol
			return board{}, errors.New("this needs every node to be upgraded: run picket upgrade finalize")
		}
		if b.takesSwaps = page.GetTakesNoteSwaps(); page.GetTime() != nil {
			b.time = page.GetTime().AsTime()
		}
		for source, stored := range page.GetSourceNotes() {
			if name, isConnected := strings.CutPrefix(source, NotePrefix); isConnected {
				var note Note
				_ = json.Unmarshal(stored, &note) // another program's counts as retired
				b.notes[name], b.stored[name] = note, stored
			}
		}
		if req.PageToken = page.GetNextPageToken(); req.PageToken == "" {
			return b, nil
		}
	}
}

// Sources returns the names of those that are connected to a cluster.
func Sources(ctx context.Context, cluster importer.Cluster) ([]string, error) {
	b, err := readBoard(ctx, cluster)
	maps.DeleteFunc(b.notes, func(_ string, note Note) bool { return note.Kind == "" }) // these are retired
	return slices.Collect(maps.Keys(b.notes)), err
}

// Now is the cluster's time, or this machine's if the cluster has yet to tell.
func (t *Turn) Now() time.Time { return time.Now().Add(t.lead) }

// learnTime asks again for the cluster's time, if the turn began without. Only a gateway of release 0.4.0 never tells.
func (t *Turn) learnTime(ctx context.Context) error {
	const attempts = 30
	for attempt, b := 0, t.first; b.time.IsZero() && b.takesSwaps; attempt++ {
		if attempt == attempts || !clock.Sleep(ctx, time.Duration(attempt)*50*time.Millisecond) {
			return errors.New("the cluster can't vouch for its time; see picket status")
		}
		var err error
		if b, err = readBoard(ctx, t.config.Cluster); err != nil {
			return err
		} else if !b.time.IsZero() {
			t.lead = time.Until(b.time)
		}
	}
	return nil
}

// renew ends a whole pass.
func (t *Turn) renew(ctx context.Context, source Source) error {
	const failed = "renewing the source's lease: %w"
	if took := time.Since(t.began); took >= t.config.MaxLag {
		return fmt.Errorf("the pass took %v, which is longer than --max-lag, so the source serves nothing yet", took.Round(time.Second))
	}
	if err := t.learnTime(ctx); err != nil {
		return fmt.Errorf(failed, err)
	}
	readAt := t.began.Add(t.lead).UTC()
	until := readAt.Add(t.config.MaxLag)
	req := &picketv1.WritePermissionsRequest{AllowUnknown: true, Source: NotePrefix + t.config.Name, Authoritative: true}
	for _, m := range source.Leased() {
		row := &picketv1.Relationship{Object: m.Group, Relation: "member", Subject: m.Member, Until: timestamppb.New(until)}
		req.Changes = append(req.Changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: row}})
	}
	resp, err := t.write(ctx, req, opens, func(note *Note) {
		note.ReadAt, note.Until, note.Question, note.WaitsFor = readAt, until, "", nil
		if directory, ok := source.(Directory); ok {
			note.Domain, note.Trusts = directory.Domains()
			note.Question, note.Answers = directory.Question(), questionsOf(t.first.notes, Note.isShare)
		}
	})
	if err != nil {
		return fmt.Errorf(failed, err)
	}
	if held := resp.GetHeld(); len(held) > 0 {
		return fmt.Errorf("somebody has revoked or ended the source's lease; to serve it again, run picket lift %s", held[0].GetChange().GetAdd().GetObject())
	}
	return nil
}

// Patiently repeats a call for as long as the cluster is overloaded. The client paces the repeats.
func Patiently[Req, Resp any](ctx context.Context, call func(context.Context, Req) (Resp, error), req Req) (Resp, error) {
	for {
		if resp, err := call(ctx, req); err == nil || rpc.CodeOf(err) != rpc.CodeResourceExhausted {
			return resp, err
		}
	}
}
