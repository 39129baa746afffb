package loading

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A giver is a document that another names in moved_from or text_from. The store records a link from each.

// links has those that are stored between some pairs of documents.
type links map[pair][]*wire.MoveRecord

type pair struct{ from, to string }

func giversOf(doc *picketv1.Document) []string {
	return slices.Concat(doc.GetMovedFrom(), doc.GetTextFrom())
}

// readLinks returns the links that stored documents have from their givers.
func (s Service) readLinks(ctx context.Context, load *picketv1.Load, docs []*picketv1.Document, stored records) (links, error) {
	req := &wire.GetRequest{}
	for _, doc := range docs {
		for _, from := range giversOf(doc) {
			// A feed's moves have a record of their own, and their links matter only to takeFromNewcomers.
			matters := load.GetFiles() || stored.hasRetractions(from) || slices.Contains(doc.GetTextFrom(), from)
			if stored.of[doc.GetId()] != nil && stored.of[from] != nil && matters {
				req.Prefixes = append(req.Prefixes, keys.LinksBetweenPrefix(from, doc.GetId()))
			}
		}
	}
	found := links{}
	if len(req.Prefixes) == 0 {
		return found, nil
	}
	resp, err := s.Backend.Read(ctx, req)
	for _, op := range resp.GetOps() {
		var link wire.MoveRecord
		if err := link.UnmarshalVT(op.GetValue()); err != nil {
			return nil, fmt.Errorf("the link %q: %w", keys.Name(op.GetKey()), err)
		}
		to, from, _ := keys.ParseLinkKey(op.GetKey())
		found[pair{from, to}] = append(found[pair{from, to}], &link)
	}
	return found, err
}

// findGivers says whom the document inherits from. One that is unchanged takes nothing again over a link that is
// stored, since a load may name its givers every night, and a person may have lifted what they passed on.
func (l *load) findGivers() {
	id := l.doc.GetId()
	unchanged := bytes.Equal(l.next.Digest, l.latest.GetDigest()) && !l.latest.GetWithdrawn() && l.latest.GetMovedTo() == ""
	taken := map[string]bool{id: true}
	// take returns the givers that count. saysAsMuch reports whether a stored link makes the new one needless.
	take := func(givers []string, saysAsMuch func(wire.MoveRecord_Kind) bool) (counted []string) {
		for _, from := range givers {
			linked := slices.ContainsFunc(l.stored.links[pair{from, id}], func(link *wire.MoveRecord) bool {
				return saysAsMuch(link.Kind) && !link.Belated
			})
			if l.stored.of[from] != nil && !taken[from] && (!linked || !unchanged) {
				counted, taken[from] = append(counted, from), true
			}
		}
		return counted
	}
	textFrom := l.doc.GetTextFrom()
	if l.GetFiles() {
		l.put.MadeFrom = take(l.doc.GetMovedFrom(), func(kind wire.MoveRecord_Kind) bool { return kind != wire.MoveRecord_KIND_PART })
		l.movedFrom = l.put.MadeFrom
	} else {
		l.movedFrom = take(l.stored.moves.givers[id], func(wire.MoveRecord_Kind) bool { return false })
		textFrom = feedmoves.TextGivers(textFrom, func(from string) []string { return l.stored.moves.named[from] })
		if !l.GetRestrictionsCopied() { // or else the caller, which knows all its input, has added them
			textFrom = append(textFrom, l.stored.moves.Unnamed(id)...)
		}
	}
	l.put.TextFrom = take(textFrom, func(wire.MoveRecord_Kind) bool { return true })
	l.put.Inherits = slices.Concat(l.movedFrom, l.put.TextFrom)
	l.ids = append([]string{id}, l.put.Inherits...)
}

// findSkipped finds the givers of text whose expiry comes with it. Between files all do, and in a feed those to which
// one of the document's old ids has moved.
func (l *load) findSkipped(ctx context.Context) error {
	expiring := slices.DeleteFunc(slices.Clone(l.put.TextFrom), func(from string) bool { return l.stored.of[from].Expires == nil })
	if l.GetFiles() || len(expiring) == 0 {
		l.skipped = expiring
		return nil
	}
	tracer := l.tracer(ctx)
	later := tracer.LaterIDs(l.doc.GetMovedFrom(), l.doc.GetId())
	l.skipped = slices.DeleteFunc(expiring, func(from string) bool { return !later[from] })
	return tracer.Err()
}

// named returns the documents whose records the load depends on. A giver that isn't stored might be by its commit.
func (l *load) named() []string {
	absent := slices.DeleteFunc(giversOf(l.doc), func(from string) bool { return l.stored.of[from] != nil })
	return slices.Concat(l.ids, absent)
}
