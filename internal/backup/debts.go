package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Retracted text is not in a backup. So its fingerprints must be, and the titles and metadata that repeat it must be known.
// Gateways see to both soon after a retraction, but may be down, so a backup does what is left itself.

const (
	debtBatch = 256
	// debtPatience is how long a backup goes on without seeing any of its debts paid.
	debtPatience = time.Minute
	debtPause    = 250 * time.Millisecond
	// forgetAfter is how long text must be missing before it is given up for lost. A repeated put may yet bring it back.
	forgetAfter = 5 * time.Second
)

// payDebts moves the snapshot on to a pair in which no document has retracted text that is yet to be looked at.
func (snap *snapshot) payDebts(ctx context.Context, s *operator.Session) error {
	since := map[string]time.Time{}
	for progressed := time.Now(); ; {
		owing, err := snap.debtors(ctx)
		if err != nil || len(owing) == 0 {
			return err
		}
		earlier := since
		since = map[string]time.Time{}
		for _, id := range owing {
			if since[id] = earlier[id]; since[id].IsZero() {
				since[id] = time.Now()
			}
			delete(earlier, id)
		}
		if len(earlier) > 0 {
			progressed = time.Now()
		} else if time.Since(progressed) > debtPatience {
			return errUnmarked(owing)
		}
		err = withIndex(ctx, s, int64(len(owing)), func(x *index) error { return x.mark(ctx, owing, since) })
		if err != nil {
			return err
		}
		if !clock.Sleep(ctx, debtPause) {
			return context.Cause(ctx)
		}
		at, err := s.Fence(ctx, token.Versions)
		if err != nil {
			return err
		}
		if err := snap.close(ctx, s, at.Revision); err != nil {
			return err
		}
	}
}

func errUnmarked(ids []string) error {
	for i, id := range ids {
		ids[i] = strconv.Quote(id)
	}
	return fmt.Errorf("the text that was retracted from %s has no fingerprints yet, and can't be read: "+
		"bring the index nodes back, and take the backup again", refusal.List(ids))
}

func (snap *snapshot) debtors(ctx context.Context) (ids []string, _ error) {
	err := snap.each(ctx, token.Versions, func(e entry) error {
		if v, id := recordOf(e), string(keys.Name(e.key)); v != nil && keys.LabelUnchecked(id, v) {
			ids = append(ids, id)
		}
		return nil
	})
	return ids, err
}

// mark does a gateway's work on some documents' debts, as far as their text can be read.
func (x *index) mark(ctx context.Context, ids []string, owedSince map[string]time.Time) error {
	_, layout, err := x.layout(ctx)
	if err != nil {
		return err
	}
	inForce, _, err := x.session.Protocols(ctx)
	if err != nil {
		return err
	}
	marker := loading.Service{
		Backend: markingBackend{x: x, layout: layout}, Space: x.session.Cluster.Config().Settings.Embedding.String(), Protocol: inForce,
	}
	for batch := range slices.Chunk(ids, debtBatch) {
		notes, tooSoon := marker.MarkRetracted(ctx, batch, nil), map[string]bool{}
		for _, note := range notes {
			tooSoon[note.Id] = tooSoon[note.Id] || note.Learned.GetForgotten() && time.Since(owedSince[note.Id]) < forgetAfter
		}
		if notes = slices.DeleteFunc(notes, func(note *wire.VersionCommand_Note) bool { return tooSoon[note.Id] }); len(notes) > 0 {
			if _, err := x.session.Send(ctx, token.Versions, operator.Write{}, &wire.VersionCommand{Notes: notes}); err != nil {
				return err
			}
		}
		x.done.Add(int64(len(batch)))
	}
	return nil
}

// erasureFor returns the erasure that another cluster's record calls for in the content that is here, or nil. That cluster's
// own erasure won't do: it has other seals, and under protocol 7 it passes over the chunks' metadata.
func (x *index) erasureFor(ctx context.Context, id string, theirs, ours *wire.Version) (*wire.LabelErasure, error) {
	if loading.Erasable(theirs) == (content.Omission{}) {
		return nil, nil
	}
	_, layout, err := x.layout(ctx)
	if err != nil {
		return nil, err
	}
	blob, err := markingBackend{x: x, layout: layout}.blob(ctx, id, ours)
	if errors.Is(err, loading.ErrErased) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	inForce, _, err := x.session.Protocols(ctx)
	if err != nil {
		return nil, err
	}
	next := proto.CloneOf(theirs)
	next.LabelErasure = ours.LabelErasure // which some replica may have yet to apply
	e := loading.ErasureOf(next, blob.Document(), inForce)
	if e == nil {
		return ours.LabelErasure, nil
	}
	return e, x.sealer.SealErasure(blob, e)
}

// markingBackend is the part of a loading.Backend that marking uses.
type markingBackend struct {
	loading.Backend
	x      *index
	layout *fanout.Layout
}

func (b markingBackend) Read(ctx context.Context, req *wire.GetRequest) (*wire.GetResponse, error) {
	at, err := b.x.session.Fence(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	req.AtLeast = at.Revision
	return b.x.session.Stores[token.Versions].Get(ctx, req)
}

func (b markingBackend) blob(ctx context.Context, id string, v *wire.Version) (blob content.Blob, _ error) {
	err := operator.Retry(ctx, func() (err error) {
		if blob, err = b.x.FetchRemains(ctx, b.layout, content.Key{Doc: id, ID: v.Content}, int(v.Shard)); errors.Is(err, fanout.ErrAbsent) {
			return loading.ErrErased
		}
		return err
	})
	return blob, err
}

func (b markingBackend) Content(ctx context.Context, id string, v *wire.Version) (*picketv1.Document, error) {
	blob, err := b.blob(ctx, id, v)
	if err != nil {
		return nil, err
	}
	return blob.Document(), nil
}

func (b markingBackend) SealErasure(ctx context.Context, id string, v *wire.Version, e *wire.LabelErasure) error {
	blob, err := b.blob(ctx, id, v)
	if err != nil {
		return err
	}
	return b.x.sealer.SealErasure(blob, e)
}
