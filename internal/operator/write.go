package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Write sets and deletes keys of one store, in one step.
type Write struct {
	Entries []*wire.RawWrite_Entry
	// After, if set, is a point of the other store that no snapshot may lack once it has this write.
	After *wire.Point
	// Epoch is the staging epoch of any content that the entries name.
	Epoch *uint64
	Bulk  bool
	// IfEmpty has the write refused if the store holds anything but control records.
	IfEmpty bool
	// Author is the name in the store's history, if not cluster.Admin.
	Author string
	// PastTime, if set, is a time that is known to have passed, in microseconds since 1970. It raises the time floor.
	PastTime int64
	// resetsTimeFloor is for ResetTimeFloor.
	resetsTimeFloor bool
	// raisesProtocol is for RaiseProtocol.
	raisesProtocol uint32
}

// RaiseProtocol returns a write that raises a store's protocol, unless it is that high already.
func RaiseProtocol(to uint32) Write { return Write{raisesProtocol: to} }

// Swap returns a write that fails unless the key holds old. Empty means absent, for both values.
func Swap(key, old, value []byte) Write {
	entry := &wire.RawWrite_Entry{Key: key, Value: value, Delete: len(value) == 0, Expected: append([]byte{}, old...)}
	return Write{Entries: []*wire.RawWrite_Entry{entry}}
}

// Write returns the write's point, once a majority has applied it.
func (s *Session) Write(ctx context.Context, to token.Store, w Write) (*wire.Point, error) {
	raw := &wire.RawWrite{Entries: w.Entries, IfEmpty: w.IfEmpty}
	var body transport.Message = &wire.PermissionCommand{Raw: raw}
	if to == token.Versions {
		body = &wire.VersionCommand{Raw: raw, Epoch: w.Epoch}
	}
	return s.Send(ctx, to, w, body)
}

// Send is Write for any command of the store's state machine. It ignores w's entries, Epoch and IfEmpty.
func (s *Session) Send(ctx context.Context, to token.Store, w Write, body transport.Message) (*wire.Point, error) {
	if cmd, ok := body.(*wire.PermissionCommand); ok {
		cmd.Time = time.Now().UnixMicro() // the store judges moves by which ends have passed
	}
	encoded, err := body.MarshalVT()
	if err != nil {
		return nil, err
	}
	command := &wire.Command{
		RequestId: rand.Text(), Author: cmp.Or(w.Author, cluster.Admin),
		Stamp: cmp.Or(w.After, &wire.Point{}), Body: encoded, Bulk: w.Bulk,
		PastTime: w.PastTime, ResetTimeFloor: w.resetsTimeFloor, RaiseProtocol: w.raisesProtocol,
	}
	var outcome *wire.Outcome
	var final error
	err = Retry(ctx, func() error {
		if outcome, final = s.Stores[to].Write(ctx, command); refusal.ReasonOf(final) == refusal.EpochClosed {
			return nil // only staging again can help
		}
		return final
	})
	return outcome.GetPoint(), cmp.Or(err, final)
}

// Changed reports whether a write was refused because a key didn't hold what it expected.
func Changed(err error) bool { return refusal.ReasonOf(err) == refusal.Conflict }
