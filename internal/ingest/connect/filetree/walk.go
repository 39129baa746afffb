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
)

// earlyPause gathers the closings that one change to a folder's rules brings, so that they can share that folder's rows.
const earlyPause = 250 * time.Millisecond

// walk replaces latest. A file whose rule has gained a gate gets that on the way, and keeps it even if the walk never ends.
func (p *pass) walk(ctx context.Context) error {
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
		ended <- p.server.Walk(ctx, wants, func(found []*Entry) {
			advance(len(found))
			mu.Lock()
			defer mu.Unlock()
			entries = append(entries, found...)
			for _, e := range found {
				name := norm.NFC.String(e.Path)
				if both := before[name].narrowedBy(e); both != nil {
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
		if len(some) > 0 && p.view != nil {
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
			if err == nil {
				p.latest, p.passedOver = newListing(p.Name, entries), passedOver
			} else if errors.As(err, new(Unreadable)) {
				p.latest = listing{}
				return errors.Join(fmt.Errorf("%w; nothing is served until it does", err), p.closeByLatest(ctx))
			}
			return errors.Join(err, unwritten)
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
