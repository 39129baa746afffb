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

// links has the kinds of some stored links, by their keys.
type links map[string]wire.MoveRecord_Kind

func linkKey(from, to string) []byte { return keys.Under(keys.MovesPrefix(to), from) }

func giversOf(doc *picketv1.Document) []string {
	return slices.Concat(doc.GetMovedFrom(), doc.GetTextFrom())
}

// readLinks returns the links that stored documents have from their givers.
func (s Service) readLinks(ctx context.Context, docs []*picketv1.Document, stored records) (links, error) {
	req := &wire.GetRequest{}
	for _, doc := range docs {
		for _, from := range giversOf(doc) {
			if stored.of[doc.GetId()] != nil && stored.of[from] != nil {
				req.Keys = append(req.Keys, linkKey(from, doc.GetId()))
			}
		}
	}
	found := links{}
	if len(req.Keys) == 0 {
		return found, nil
	}
	resp, err := s.Backend.Read(ctx, req)
	for _, op := range resp.GetOps() {
		var link wire.MoveRecord
		if err := link.UnmarshalVT(op.GetValue()); err != nil {
			return nil, fmt.Errorf("the link %q: %w", keys.Name(op.GetKey()), err)
		}
		found[string(op.GetKey())] = link.Kind
	}
	return found, err
}

// findGivers says whom the document inherits from. One that is unchanged takes nothing again over a link that is
// stored, since a feed may name its givers every night, and a person may have lifted what they passed on.
func (l *load) findGivers() {
	id := l.doc.GetId()
	unchanged := bytes.Equal(l.next.Digest, l.latest.GetDigest()) && !l.latest.GetWithdrawn() && l.latest.GetMovedTo() == ""
	l.ids = []string{id}
	for i, from := range giversOf(l.doc) {
		moved := i < len(l.doc.GetMovedFrom())
		exact := moved && !l.GetFiles()
		kind, linked := l.stored.links[string(linkKey(from, id))]
		if exact && kind == wire.MoveRecord_KIND_GUESSED {
			linked = false // the feed says more than is stored
		}
		if l.stored.of[from] == nil || slices.Contains(l.ids, from) || unchanged && linked {
			continue
		}
		l.ids, l.put.Inherits = append(l.ids, from), append(l.put.Inherits, from)
		if moved {
			l.movedFrom = append(l.movedFrom, from)
		}
		if exact {
			l.put.MovedFrom = append(l.put.MovedFrom, from)
		}
	}
}

// named returns the documents whose records the load depends on. A giver that isn't stored might be by its commit.
func (l *load) named() []string {
	absent := slices.DeleteFunc(giversOf(l.doc), func(from string) bool { return l.stored.of[from] != nil })
	return slices.Concat(l.ids, absent)
}
