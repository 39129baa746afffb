package replica

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// The backfill. After a state transfer a replica votes and serves, but lacks history. It fetches that from
// any peer that has it, a page at a time and newest first, which is what followers need. Until then it
// refuses reads of the gaps, and its status says that it is not whole: history can't be recomputed.

type backfill struct {
	asked   *wire.HistoryRequest // nil if no answer is awaited
	source  int                  // the peer to ask, as an index of peers
	nextAt  int                  // the tick at which to ask again
	filling bool
	// refusals counts the peers in a row that have said that they lack the page.
	refusals int
	// misses counts those in a row that have said so, or nothing.
	misses int
}

// MissingHistory returns the newest range of history that the replica has yet to fetch, or nil.
// Any goroutine may call it.
func (r *Replica) MissingHistory() *wire.Revisions { return r.state.Load().Gaps().Newest() }

// askForHistory asks for the next page, or asks the next peer if the last one is silent.
func (r *Replica) askForHistory() {
	b, gap := &r.backfill, r.MissingHistory()
	if gap == nil || b.filling || r.incoming != nil || r.ticks < b.nextAt || r.err != nil || r.silent {
		return
	}
	if len(r.peers) == 0 { // its disk was taken from a larger store
		r.historyLost = true
		r.historyAway.Store(true)
		return
	}
	if b.asked != nil {
		b.source, b.refusals = (b.source+1)%len(r.peers), 0
		r.missHistory()
	}
	through := &wire.Point{History: r.history, Revision: gap.Through, Term: state.TermAt(r.lineage, gap.Through)}
	b.asked, b.nextAt = &wire.HistoryRequest{Through: through, After: gap.After}, r.ticks+pageRetry
	r.send(r.peers[b.source], &wire.Envelope{HistoryRequest: b.asked})
}

// missHistory counts a peer that has not given the page.
func (r *Replica) missHistory() {
	if r.backfill.misses++; r.backfill.misses >= len(r.peers) {
		r.historyAway.Store(true)
	}
}

func (r *Replica) onHistoryRequest(p *peer, req *wire.HistoryRequest) {
	// A replica that is behind can't tell whether it will have the page.
	if p.readingHistory || req.Through == nil || !state.Continues(r.lineage, r.applied, req.Through) {
		return
	}
	p.readingHistory = true
	s := r.state.Load()
	var page *wire.HistoryPage
	r.background(func() error {
		view, err := s.View()
		if err == nil {
			defer view.Close()
			page, err = view.HistoryPage(req, r.cfg.PageBytes)
		}
		if errors.Is(err, state.ErrClosed) {
			page, err = nil, nil
		}
		return err
	}, func() {
		if p.readingHistory = false; page != nil {
			r.send(p, &wire.Envelope{HistoryPage: page})
		}
	})
}

// onHistoryPage takes an answer from any peer, since one that was thought silent may only be slow.
func (r *Replica) onHistoryPage(from *peer, page *wire.HistoryPage) {
	b := &r.backfill
	if b.asked == nil || !proto.Equal(page.Through, b.asked.Through) || r.incoming != nil || r.silent {
		return
	}
	if page.After >= page.Through.Revision {
		if from == r.peers[b.source] {
			r.onHistoryRefused()
		}
		return
	}
	*b = backfill{source: slices.Index(r.peers, from), filling: true}
	r.historyLost = false
	r.historyAway.Store(false)
	s := r.state.Load()
	r.background(func() error { return s.Fill(page) }, func() {
		if b.filling = false; r.MissingHistory() == nil {
			r.cfg.Disk.Log.Info("has all of the history")
		}
	})
}

// onHistoryRefused goes on to the next peer. Even when all lack the page it keeps asking, since a disk may come back.
func (r *Replica) onHistoryRefused() {
	b := &r.backfill
	b.asked, b.source = nil, (b.source+1)%len(r.peers)
	r.missHistory()
	if b.refusals++; b.refusals < len(r.peers) {
		b.nextAt = r.ticks
	} else {
		r.historyLost = true
	}
}

// historyProblem is empty if the replica has all of the history on its disk.
func (r *Replica) historyProblem() string {
	gaps := r.state.Load().Gaps()
	if len(gaps) == 0 && !r.backfill.filling {
		return ""
	}
	if len(gaps) > 0 && r.historyLost {
		return fmt.Sprintf("no replica has the history through revision %d: "+
			"put back a disk that has it, or give it up by shortening history_keep with picket settings", gaps.Newest().Through)
	}
	var missing uint64
	for _, gap := range gaps {
		missing += gap.Through - gap.After
	}
	return fmt.Sprintf("serving, and still copying the history (%d revisions to go): replace no other disk yet", missing)
}
