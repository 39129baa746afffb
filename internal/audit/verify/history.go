package verify

import (
	"bytes"
	"context"
	"maps"
	"sort"
	"sync"
	"time"

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// lookBack is how many revisions before a batch's oldest snapshot have their
	// stamps checked too. Only a write that was under way during a query can tear
	// its snapshot unless the snapshot is also below its floor.
	lookBack = 100
	// revisionPatience is how long a revision that one replica has applied may take to show in a fence.
	revisionPatience = 5 * time.Second
)

// A history is the past of one store.
type history struct {
	*past.Reader
	log       past.Log
	keptAfter uint64
	fence     func(context.Context) (*wire.Point, error)
	window    stampWindow

	mu     sync.Mutex
	newest uint64
	waited bool
}

func openHistory(ctx context.Context, s *operator.Session, of token.Store, undo past.Undo) (*history, error) {
	h := &history{fence: func(ctx context.Context) (*wire.Point, error) { return s.Fence(ctx, of) }}
	at, err := h.fence(ctx)
	if err != nil {
		return nil, err
	}
	h.newest, h.log = at.Revision, past.Log{Client: s.Stores[of], History: at.History, Retry: operator.Retry}
	h.Reader = past.NewReader(h.log, of, past.RuleBuckets(of), undo)
	return h, operator.Retry(ctx, func() error {
		now, err := s.Stores[of].Get(ctx, &wire.GetRequest{AtLeast: at.Revision})
		h.keptAfter = now.GetPosition().GetKeptAfter()
		return err
	})
}

// reaches reports whether the store has got as far as a revision.
func (h *history) reaches(ctx context.Context, revision uint64) (bool, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for giveUp := time.Now().Add(revisionPatience); revision > h.newest; time.Sleep(10 * time.Millisecond) {
		at, err := h.fence(ctx)
		if err != nil {
			return false, err
		}
		h.newest = max(h.newest, at.Revision)
		if h.waited = h.waited || time.Now().After(giveUp); h.waited {
			break
		}
	}
	return revision <= h.newest, nil
}

// A stamp says that the write at a revision depends on a revision of the other store.
type stamp struct{ revision, needs uint64 }

// stamps are keyed by the other store's history, since revisions of two histories can't be compared.
// Each list has only those that need more than all before them.
type stamps map[uint64][]stamp

// A stampWindow has the stamps in (after, through]. Batches mostly come in order, so they share it.
type stampWindow struct {
	sync.Mutex
	after, through uint64
	rising         stamps
}

func (h *history) stamps(ctx context.Context, within past.Span) (stamps, error) {
	w := &h.window
	w.Lock()
	defer w.Unlock()
	if after := max(
		h.keptAfter,
		within.First-min(within.First, lookBack),
	); after < w.after || after > w.through ||
		w.rising == nil || w.rising.count() > batchRevisions {
		w.after, w.through, w.rising = after, after, stamps{}
	}
	for w.through < within.Last {
		changes, through, err := h.log.Page(ctx, w.through, keys.NewSet(), false)
		if err != nil {
			return nil, err
		}
		for _, c := range changes {
			w.rising.add(c.Revision, c.Stamp)
		}
		w.through = through
	}
	return maps.Clone(w.rising), nil
}

func (s stamps) add(revision uint64, needs *wire.Point) {
	history := needs.GetHistory()
	if needs.GetRevision() > s.highest(revision, history).needs {
		s[history] = append(s[history], stamp{revision, needs.Revision})
	}
}

func (s stamps) count() (n int) {
	for _, rising := range s {
		n += len(rising)
	}
	return n
}

// highest returns the stamp up to a revision that demands most of one history of the other store.
func (s stamps) highest(revision, history uint64) stamp {
	rising := s[history]
	if n := sort.Search(len(rising), func(i int) bool { return rising[i].revision > revision }); n > 0 {
		return rising[n-1]
	}
	return stamp{}
}

// An anchorLog reads a chain's earlier anchors from the version store's history, as a walk needs them.
type anchorLog struct {
	*history
	chain *trail.Chain
	// ahead has the anchors up to revision after that haven't been asked for. The highest is of entry reached.
	ahead          map[uint64]*wire.Anchor
	after, reached uint64
}

func (a *anchorLog) of(ctx context.Context, f trail.Frame) (*wire.Anchor, error) {
	if a.ahead == nil { // an entry's anchors were written after its segment was made
		a.ahead, a.after = map[uint64]*wire.Anchor{}, a.keptAfter
		for _, s := range a.chain.Segments {
			if s.Before < f.Number {
				a.after = max(a.keptAfter, s.Revision)
			}
		}
	}
	for a.reached < f.Number && a.after < min(a.chain.Latest.Revision+lookBack, a.newestKnown()) {
		if err := a.readPage(ctx, f.Number); err != nil {
			return nil, err
		}
	}
	defer delete(a.ahead, f.Number)
	return a.ahead[f.Number], nil
}

func (h *history) newestKnown() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.newest
}

func (a *anchorLog) readPage(ctx context.Context, from uint64) error {
	changes, through, err := a.log.Page(ctx, a.after, keys.NewSet(keys.Control), false)
	if err != nil {
		return err
	}
	key := trail.AnchorKey(a.chain.Gateway, a.chain.ID)
	for _, c := range changes {
		for _, op := range c.Ops {
			anchor := &wire.Anchor{}
			// The first word on an entry stands: a later one may be a forger's.
			if bytes.Equal(op.Key, key) && anchor.UnmarshalVT(op.Value) == nil && anchor.Number >= from &&
				a.ahead[anchor.Number] == nil {
				a.ahead[anchor.Number], a.reached = anchor, max(a.reached, anchor.Number)
			}
		}
	}
	a.after = through
	return nil
}
