package shard

import (
	"slices"
	"sync"

	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

// On a large node, a search by words of very many rows is cut into shares, which it and some idle cores take in
// turn. Each share is ranked by itself, above the least points of the best so far, so the result is the same.

// mostHelpers bounds the cores that one search borrows.
const mostHelpers = 7

// A split is one part's search while it has helpers.
type split struct {
	part    uint32
	working sync.WaitGroup

	mu      sync.Mutex
	ranking *ranking
	// shares are those that nobody has taken, and failed those in which a helper met damage.
	shares, failed [][]sets.Run
}

// rankWithHelpers is rank, unless it returns false: the search is too small, or no core is idle.
func (w wordSearch) rankWithHelpers(r *ranking, part uint32, runs []sets.Run) bool {
	if !w.isWorthSplitting(runs) {
		return false
	}
	p := &split{part: part, ranking: r, shares: w.sharesOf(runs)}
	hired, wanted := 0, min(mostHelpers, len(p.shares)-1)
	for hired < wanted && w.hire(p) {
		hired++
	}
	if hired == 0 {
		return false
	}
	defer p.dismiss() // if this goroutine meets damage, the helpers must still leave the view before it does
	for share, own := p.take(); share != nil && !w.abandoned; share, own = p.take() {
		w.rank(own, part, share)
		p.merge(own)
	}
	p.dismiss()
	for _, share := range p.failed {
		w.rank(r, part, share)
	}
	return true
}

// isWorthSplitting is false for the later passes of a search, since a helper knows only the request. So it is for a
// query with operators, whose proofs belong to one searcher.
func (w wordSearch) isWorthSplitting(runs []sets.Run) bool {
	shareRows := w.shard.tuning.shareRows
	isPlain := len(w.req.Vector) == 0 && w.scorer.Condition == nil && len(w.full) == 0 && w.window.part == nil
	if shareRows == 0 || w.part.Rows() < 2*shareRows || !isPlain || nearest.CountRows(runs) < 2*shareRows {
		return false
	}
	x := w.part.segment.words().acquire()
	defer x.Release()
	return x.Postings(w.scorer.Terms) >= shareRows/8 // rare words are quick in any number of rows
}

// sharesOf cuts runs into shares of about tuning.shareRows, between documents.
func (w wordSearch) sharesOf(runs []sets.Run) (shares [][]sets.Run) {
	var share []sets.Run
	room := w.shard.tuning.shareRows
	for _, run := range runs {
		for int(run.End-run.Start) >= room {
			end := min(run.End, w.part.RowsOf(w.part.SlotOf(run.Start+uint32(room)-1)).End)
			shares = append(shares, append(share, sets.Run{Start: run.Start, End: end}))
			share, room, run.Start = nil, w.shard.tuning.shareRows, end
		}
		if run.End > run.Start {
			share, room = append(share, run), room-int(run.End-run.Start)
		}
	}
	return slices.DeleteFunc(append(shares, share), func(share []sets.Run) bool { return share == nil })
}

// hire reports whether a core was idle.
func (w wordSearch) hire(p *split) bool {
	shard, view, req := w.shard, w.view, w.req
	var helper wordSearch
	step := func() (more bool) {
		share, own := p.take()
		if share == nil {
			return false
		}
		err := shard.guard(func() {
			if helper.searcher == nil {
				q := shard.searchers.Get().(*searcher)
				q.start(view, req)
				q.part, helper = &view.parts[p.part], q.newWordSearch(req.Keywords, q.goOn)
				helper.planWords() // which readies allows
			}
			helper.rank(own, p.part, share)
		})
		if err != nil {
			helper.searcher = nil // it is in no state for another search
			p.giveBack(share)
			return false
		}
		p.merge(own)
		return true
	}
	done := func() {
		if helper.searcher != nil {
			helper.finish()
		}
		p.working.Done()
	}
	p.working.Add(1)
	hired := w.turn.Borrow(step, done)
	if !hired {
		p.working.Done()
	}
	return hired
}

// take returns the next share, or nil, and an empty ranking for it.
func (p *split) take() ([]sets.Run, *ranking) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.shares) == 0 {
		return nil, nil
	}
	share := p.shares[0]
	p.shares = p.shares[1:]
	return share, &ranking{limit: p.ranking.limit, least: p.ranking.least}
}

func (p *split) merge(ofShare *ranking) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range ofShare.best {
		if !p.ranking.passesOver(&m) {
			p.ranking.add(m)
		}
	}
}

func (p *split) giveBack(share []sets.Run) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failed = append(p.failed, share)
}

// dismiss returns once the helpers have ended the shares that they have.
func (p *split) dismiss() {
	p.mu.Lock()
	p.shares = nil
	p.mu.Unlock()
	p.working.Wait()
}
