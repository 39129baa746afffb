package connect

import (
	"context"
	"crypto/rand"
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
	"larkmoor.example/picket/internal/ingest/importer"
)

// All that a source grants passes through a leased membership, whose end each whole pass postpones. Every search compares that
// end with its own time, so a source that lags serves nothing, whatever has become of its connector.

// NotePrefix begins the name of the source that owns a lease and its Note. A connected source's own name follows.
const NotePrefix = RuleSource + "."

// A Note is written in one step with each renewal. This is a stored format, as JSON.
type Note struct {
	Format int `json:"format"`
	// Kind is the scheme of the source's address.
	Kind string `json:"kind"`
	// ReadAt is when the last whole pass began, and Until when the source stops being served.
	ReadAt time.Time `json:"read_at"`
	Until  time.Time `json:"until"`

	// A share sets Question in the midst of a pass, and WaitsFor has the directories that have yet to answer (order.go).
	Question string   `json:"question,omitempty"`
	WaitsFor []string `json:"waits_for,omitempty"`

	// Domain and Trusts are a Directory's. Answers has, by the share, the questions that stood before the pass began.
	Domain  string            `json:"domain,omitempty"`
	Trusts  []string          `json:"trusts,omitempty"`
	Answers map[string]string `json:"answers,omitempty"`
}

func (n Note) encode(config Config) []byte {
	n.Format, n.Kind = 1, config.URL.Scheme
	encoded, _ := json.Marshal(n) // these types always encode
	return encoded
}

// readNotes returns those of the connected sources, by their names. It refuses a cluster whose stores don't yet keep others
// from opening a connector's rows.
func readNotes(ctx context.Context, cluster importer.Cluster) (map[string]Note, error) {
	page, err := Patiently(ctx, cluster.ListPermissions, &picketv1.ListPermissionsRequest{OnlyNotes: true})
	if err != nil {
		return nil, err
	}
	if !page.GetDatesMissingRows() { // both came with wire.RulesProtocol
		return nil, errors.New("this needs every node to be upgraded: run picket upgrade finalize")
	}
	notes := map[string]Note{}
	for source, stored := range page.GetSourceNotes() {
		var note Note
		if name, ok := strings.CutPrefix(source, NotePrefix); ok && json.Unmarshal(stored, &note) == nil {
			notes[name] = note
		}
	}
	return notes, nil
}

// Sources returns the names of those that are connected to a cluster.
func Sources(ctx context.Context, cluster importer.Cluster) ([]string, error) {
	notes, err := readNotes(ctx, cluster)
	maps.DeleteFunc(notes, func(_ string, note Note) bool { return note.Kind == "" }) // these are retired
	return slices.Collect(maps.Keys(notes)), err
}

func renew(ctx context.Context, config Config, leased []Membership, note Note) error {
	var changes []*picketv1.PermissionChange
	for _, m := range leased {
		row := &picketv1.Relationship{Object: m.Group, Relation: "member", Subject: m.Member, Until: timestamppb.New(note.Until)}
		changes = append(changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: row}})
	}
	resp, err := Patiently(ctx, config.Cluster.WritePermissions, &picketv1.WritePermissionsRequest{
		Changes: changes, RequestId: rand.Text(), AllowUnknown: true, Source: NotePrefix + config.Name, Authoritative: true, SourceNote: note.encode(config),
	})
	if err != nil {
		return fmt.Errorf("renewing the source's lease: %w", err)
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
