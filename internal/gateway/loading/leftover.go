package loading

import (
	"context"
	"regexp"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/metadata"
	"larkmoor.example/picket/internal/succession"
	"larkmoor.example/picket/internal/wire"
)

// mostLeftovers bounds a record. A sentence that it lacks may be taken for another document's.
const mostLeftovers = 24

// noteLeftovers records the sentences that an id keeps when a feed moves another's text to it, such as a footer.
// It records none if a text can't be read, or if the document has anything that neither id had: that may be a third's, reworded.
func (l *load) noteLeftovers(ctx context.Context) {
	if l.GetFiles() || l.latest == nil || l.latest.Retracted {
		return
	}
	id, givers := l.doc.GetId(), giversOf(l.doc)
	ctx, cancel := context.WithTimeout(ctx, sketchTimeout) // the put needn't wait for the giver's shard
	defer cancel()
	stored := func(id string, v *wire.Version) *picketv1.Document {
		doc, _ := l.Backend.Content(ctx, id, v)
		return doc
	}
	if from := l.latest.ReplacedBy; !slices.ContainsFunc(givers, func(giver string) bool { return giver != from }) {
		if from != "" && isMadeOf(l.doc, stored(id, l.latest)) {
			l.next.ReplacedBy, l.next.KeptPassages = from, succession.TextOf(l.doc).Passages.Among(l.latest.KeptPassages)
		}
		return
	}
	from := givers[0]
	if old := l.stored.of[from]; len(givers) > 1 || old == nil || old.Retracted || len(l.stored.links[pair{from, id}]) > 0 {
		return
	}
	own := stored(id, l.latest)
	had, has := succession.TextOf(own).Passages, succession.TextOf(l.doc).Passages
	kept := had.Among(has)
	if len(kept) > 0 && 2*len(kept) <= len(had) && len(kept) < len(has) && isMadeOf(l.doc, own, stored(from, l.stored.of[from])) {
		l.next.ReplacedBy, l.next.KeptPassages = from, kept[:min(len(kept), mostLeftovers)]
	}
}

// isMadeOf reports whether some documents have all that one says, word for word.
func isMadeOf(doc *picketv1.Document, sources ...*picketv1.Document) bool {
	known := map[string]bool{"": true}
	for _, source := range sources {
		for _, statement := range statementsOf(source) {
			known[statement] = true
		}
	}
	return !slices.ContainsFunc(statementsOf(doc), func(statement string) bool { return !known[statement] })
}

var statementEnd = regexp.MustCompile(`[.!?](\s+|$)|\s*[\n。]\s*`)

// statementsOf returns the sentences, however short, of a document's chunks, title and metadata.
func statementsOf(doc *picketv1.Document) (all []string) {
	add := func(text string, pairs map[string]string) {
		all = append(all, statementEnd.Split(text, -1)...)
		for key, value := range pairs {
			all = append(all, key, value)
		}
	}
	add(doc.GetTitle(), doc.GetMetadata())
	for _, chunk := range doc.GetChunks() {
		add(chunk.GetText(), chunk.GetMetadata())
	}
	for key, list := range doc.GetMetadataLists() {
		all = append(append(all, key), metadata.Items(list)...)
	}
	return all
}
