package filetree

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/unicode/norm"

	"larkmoor.example/picket/internal/ingest/connect"
)

// earlyPause gathers the closings that one change to a folder's rules brings, so that they can share that folder's rows.
const earlyPause = 250 * time.Millisecond

// A sight is the outcome of one walk.
type sight struct {
	listing
	err error
}

// watch is the one loop that walks the server and closes what that closes. It runs beside all else that a pass does, and waits
// for none of it. It returns the last walk's error once walking ends, or at once if the server refuses the account.
// A write that has begun ends only with ctx.
func (p *pass) watch(ctx, walking context.Context) (last error) {
	for {
		var answer chan<- sight
		select {
		case answer = <-p.asked:
		case <-time.After(p.Every):
		case <-walking.Done():
			return last
		}
		l, err := p.walkAndAnswer(ctx, walking)
		switch {
		case walking.Err() != nil && err != nil:
			return last
		case errors.Is(err, connect.ErrLogin), errors.As(err, new(Unreadable)):
			return err
		case answer != nil:
			answer <- sight{l, err}
			err = nil
		case err != nil && fmt.Sprint(err) != fmt.Sprint(last) && p.Warn != nil:
			p.Warn(fmt.Errorf("what the share closes is not being closed: %w", err))
		}
		last = err
	}
}

// witness has the loop make one of the walks that a file's stamp must be in.
func (p *pass) witness(ctx context.Context) error {
	answer := make(chan sight, 1)
	select {
	case p.asked <- answer:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case s := <-answer:
		p.walks = append(p.walks, s.listing)
		return s.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// walk replaces latest, and closes by it. A file whose rule has gained a gate gets that on the way, and keeps it even if the walk never ends.
func (p *pass) walk(ctx, walking context.Context) (listing, error) {
	var mu sync.Mutex
	var entries []*Entry
	before, narrowed, advance, ended := p.latest, listing{}, p.Progress("reading rules", -1), make(chan error)
	passedOver := map[string]int{}
	wants := func(name string) bool {
		if p.wants(name) {
			return true
		}
		mu.Lock()
		defer mu.Unlock()
		if !p.kinds.Reads(name) {
			passedOver[strings.ToLower(path.Ext(name))]++
		}
		return false
	}
	go func() {
		ended <- p.server.Walk(walking, wants, func(found []*Entry) {
			advance(len(found))
			mu.Lock()
			defer mu.Unlock()
			entries = append(entries, found...)
			for _, e := range found {
				name := norm.NFC.String(e.Path)
				if both := before[name].narrowedBy(e); both != nil && !e.IsPassedOver {
					narrowed[name] = both
				}
			}
		})
	}()
	var unwritten error
	closeNarrowed := func() {
		mu.Lock()
		some := narrowed
		narrowed = listing{}
		mu.Unlock()
		if len(some) == 0 {
			return
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.view != nil {
			p.latest = maps.Clone(p.latest)
			maps.Copy(p.latest, some)
			unwritten = p.close(ctx, p.latestDemands())
		}
	}
	for {
		select {
		case <-time.After(earlyPause):
			closeNarrowed()
		case err := <-ended:
			closeNarrowed()
			if errors.As(err, new(Unreadable)) {
				return nil, errors.Join(fmt.Errorf("%w; nothing is served until it does", err), p.closeBy(ctx, listing{}, nil))
			} else if err != nil {
				return nil, errors.Join(err, unwritten)
			}
			l := newListing(p.Name, entries)
			return l, p.closeBy(ctx, l, passedOver)
		}
	}
}

// narrowedBy returns an entry with the gates or the refusal of a later one too, or nil if that closes no more. The receiver may be nil.
func (e *Entry) narrowedBy(later *Entry) *Entry {
	if e != nil && e.Refused == "" && later.Refused != "" {
		return new(*later)
	}
	if e == nil || e.Rule == nil || later.Rule == nil || len(gates(later.Rule.Gates).without(e.Rule.Gates)) == 0 {
		return nil
	}
	both := *e
	both.Rule = &Rule{Gates: gates(e.Rule.Gates).with(later.Rule.Gates), Doubts: later.Rule.Doubts}
	return &both
}
