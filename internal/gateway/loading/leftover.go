package loading

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/succession"
)

// mostLeftovers bounds a record. A sentence that it lacks may be taken for another document's.
const mostLeftovers = 24

// noteLeftovers records the sentences that an id keeps when a feed moves another's text to it, such as a footer.
// It records none if a text can't be read.
func (l *load) noteLeftovers(ctx context.Context) {
	if l.GetFiles() || l.latest == nil || l.latest.Retracted {
		return
	}
	id, givers := l.doc.GetId(), giversOf(l.doc)
	if from := l.latest.ReplacedBy; !slices.ContainsFunc(givers, func(giver string) bool { return giver != from }) {
		if from != "" {
			l.next.ReplacedBy, l.next.KeptPassages = from, succession.TextOf(l.doc).Passages.Among(l.latest.KeptPassages)
		}
		return
	}
	from := givers[0]
	if old := l.stored.of[from]; len(givers) > 1 || old == nil || old.Retracted || len(l.stored.links[pair{from, id}]) > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sketchTimeout) // the put needn't wait for the giver's shard
	defer cancel()
	sentences := func(id string) fingerprint.Passages {
		doc, _ := l.Backend.Content(ctx, id, l.stored.of[id])
		_, all := fingerprint.Outline(doc.GetChunks())
		return all
	}
	had, has := sentences(id), succession.TextOf(l.doc).Passages
	if kept := had.Among(has); len(kept) > 0 && 2*len(kept) <= len(had) && has.Without(had).Count(sentences(from)) > 0 {
		l.next.ReplacedBy, l.next.KeptPassages = from, kept[:min(len(kept), mostLeftovers)]
	}
}
