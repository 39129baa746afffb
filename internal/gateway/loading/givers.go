package loading

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// A giver is a document that another names in moved_from or text_from. The store records a link from each.

// links has those that are stored between some pairs of documents.
type links map[pair][]*wire.MoveRecord

type pair struct{ from, to string }

func giversOf(doc *picketv1.Document) []string {
	return slices.Concat(doc.GetMovedFrom(), doc.GetTextFrom())
}

// isTakenMove reports whether a load of a link's new id has named the old one, and found it.
func isTakenMove(link *wire.MoveRecord) bool {
	return link.Kind == wire.MoveRecord_KIND_NAMED && !link.Belated
}

// readLinks returns the links that stored documents have from their givers.
func (s Service) readLinks(ctx context.Context, docs []*picketv1.Document, stored records) (links, error) {
	req := &wire.GetRequest{}
	for _, doc := range docs {
		for _, from := range giversOf(doc) {
			if stored.of[doc.GetId()] != nil && stored.of[from] != nil {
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
// stored, since a feed may name its givers every night, and a person may have lifted what they passed on.
// Nor does an edit take anything again from a feed's old id that has nothing new.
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
			isRepeat := linked && !slices.Contains(l.put.MergedAgain, from) && (unchanged || l.hasAllOf(from) || slices.Contains(l.parted, from))
			if l.giver(from) != nil && !taken[from] && !isRepeat {
				counted, taken[from] = append(counted, from), true
			}
		}
		return counted
	}
	if l.GetFiles() {
		l.put.MadeFrom = take(l.doc.GetMovedFrom(), func(kind wire.MoveRecord_Kind) bool { return kind != wire.MoveRecord_KIND_PART })
	} else {
		l.put.MovedFrom = take(l.doc.GetMovedFrom(), func(kind wire.MoveRecord_Kind) bool { return kind == wire.MoveRecord_KIND_NAMED })
	}
	l.put.TextFrom = take(l.doc.GetTextFrom(), func(wire.MoveRecord_Kind) bool { return true })
	l.movedFrom = slices.Concat(l.put.MovedFrom, l.put.MadeFrom)
	l.put.Inherits = slices.Concat(l.movedFrom, l.put.TextFrom)
	for _, from := range l.put.Inherits {
		if giver := l.first[from]; giver != nil {
			l.put.GiversPutFirst = append(l.put.GiversPutFirst, from)
			for _, earlier := range giver.ids {
				if !taken[earlier] && l.stored.hasRetractions(earlier) {
					l.put.Inherits, taken[earlier] = append(l.put.Inherits, earlier), true
				}
			}
		}
	}
	if !l.GetFiles() && !l.GetOnlyExpiries() {
		l.put.AbsentGivers = slices.DeleteFunc(slices.Clone(l.doc.GetMovedFrom()), func(from string) bool {
			return from == id || l.giver(from) != nil
		})
	}
	l.ids = append([]string{id}, l.put.Inherits...)
}

// findSkipped looks among the givers of text for those with an expiry to which one of the document's old ids has moved.
func (l *load) findSkipped(ctx context.Context) error {
	expiring := slices.DeleteFunc(slices.Clone(l.put.TextFrom), func(from string) bool { return l.giver(from).Expires == nil })
	if l.GetFiles() || len(expiring) == 0 {
		return nil
	}
	tracer := l.tracer(ctx)
	later := tracer.LaterIDs(l.doc.GetMovedFrom(), l.doc.GetId())
	l.skipped = slices.DeleteFunc(expiring, func(from string) bool { return !later[from] })
	return tracer.Err()
}

// giver returns the record that a giver has by the time that the document is put, or nil.
func (l *load) giver(id string) *wire.Version {
	if first := l.first[id]; first != nil && first.writes {
		return first.next
	}
	return l.stored.of[id]
}

// hasAllOf reports whether a feed has moved an id to the document, and that has not been put or closed since the
// document last was. Only a load that names the old id takes its retractions, so for those no other write counts.
func (l *load) hasAllOf(from string) bool {
	old, latest := l.stored.of[from], l.latest
	if first := l.first[from]; first != nil && (first.writes || len(first.ids) > 1) {
		return false
	}
	changed := max(old.Written, old.RetractedAt)
	hasInherited := slices.ContainsFunc(l.stored.links[pair{from, l.doc.GetId()}], func(link *wire.MoveRecord) bool {
		return link.Kind == wire.MoveRecord_KIND_NAMED && (!keys.HasRetractions(old) || changed <= link.Inherited)
	})
	return !l.GetFiles() && hasInherited && changed <= latest.Written && old.ExpiryWritten <= max(latest.Written, latest.ExpiryWritten)
}

// named returns the documents whose records the load depends on. A giver that isn't stored might be by its commit.
func (l *load) named() []string {
	absent := slices.DeleteFunc(giversOf(l.doc), func(from string) bool { return l.stored.of[from] != nil })
	return slices.Concat(l.ids, absent)
}
