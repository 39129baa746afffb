package connect

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"

	rpc "connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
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
}

func renew(ctx context.Context, config Config, leased []Membership, readAt time.Time) error {
	until := readAt.Add(config.MaxLag)
	note, _ := json.Marshal(Note{Format: 1, Kind: config.URL.Scheme, ReadAt: readAt.UTC(), Until: until.UTC()}) // these types always encode
	var changes []*picketv1.PermissionChange
	for _, m := range leased {
		row := &picketv1.Relationship{Object: m.Group, Relation: "member", Subject: m.Member, Until: timestamppb.New(until)}
		changes = append(changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: row}})
	}
	resp, err := Patiently(ctx, config.Cluster.WritePermissions, &picketv1.WritePermissionsRequest{
		Changes: changes, RequestId: rand.Text(), AllowUnknown: true, Source: NotePrefix + config.Name, Authoritative: true, SourceNote: note,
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
