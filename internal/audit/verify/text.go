package verify

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// sampleTexts is about how many of a batch's documents have their content fetched, within samplePatience.
	sampleTexts    = 200
	samplePatience = 10 * time.Second
)

// texts fetches stored content from the index nodes.
type texts struct {
	index  *fanout.Index
	layout *fanout.Layout
}

// openTexts keeps in touch with the index nodes until ctx ends.
func openTexts(ctx context.Context, s *operator.Session) (*texts, error) {
	index, _, err := s.Index(ctx)
	if err != nil {
		return nil, err
	}
	stored, err := s.ReadPlacement(ctx)
	if err != nil {
		return nil, err
	}
	t := &texts{index: index}
	go t.index.Run(ctx)
	t.layout, err = t.index.Layout(stored.Encoded)
	return t, err
}

// A quotation is a part of one response.
type quotation struct {
	response
	shown *wire.TrailEntry_Shown
}

type source struct {
	key   content.Key
	shard int
}

// checkTexts passes over content that can't be had: a superseded version's is erased by design.
func (v *verifier) checkTexts(ctx context.Context, b *batch, versions past.Versions) error {
	quotations := map[source][]quotation{}
	for _, i := range rand.Perm(len(b.responses)) {
		r := b.responses[i]
		if !v.AllText && len(quotations) >= sampleTexts {
			break
		}
		for _, shown := range r.Shown {
			version := versions.At(shown.Document, r.snapshot.Pair[token.Versions].Revision)
			if r.Call != wire.TrailEntry_CALL_CHECK && version != nil && version.Number == shown.Version {
				from := source{content.Key{Doc: shown.Document, ID: version.Content}, int(version.Shard)}
				quotations[from] = append(quotations[from], quotation{r, shown})
			}
		}
	}
	giveUp := time.Now().Add(samplePatience)
	var unread []content.Key
	for from, all := range quotations {
		if ctx.Err() != nil || !v.AllText && time.Now().After(giveUp) {
			break
		}
		if blob, err := v.texts.index.FetchRemains(ctx, v.texts.layout, from.key, from.shard); err == nil {
			v.compareTexts(blob, all)
		} else if v.AllText {
			unread = append(unread, from.key)
		}
	}
	return cmp.Or(ctx.Err(), v.checkErased(ctx, unread))
}

// checkErased reports the content that could not be had although it is still a document's live version.
func (v *verifier) checkErased(ctx context.Context, unread []content.Key) error {
	if len(unread) == 0 {
		return nil
	}
	h := v.stores[token.Versions]
	now, err := h.fence(ctx)
	if err != nil {
		return err
	}
	docs := make([]string, len(unread))
	for i, key := range unread {
		docs[i] = key.Doc
	}
	versions, err := h.Versions(ctx, docs, past.Span{First: now.Revision, Last: now.Revision})
	if err != nil {
		return err
	}
	for _, key := range unread {
		latest := versions.At(key.Doc, now.Revision)
		if latest != nil && latest.Content == key.ID && !latest.Retracted &&
			len(latest.RetractedChunks) < int(latest.Chunks) {
			v.tally.find(Unread, "the index", "no node sent the text of %q, so it was not compared", key.Doc)
		}
	}
	return nil
}

func (v *verifier) compareTexts(blob content.Blob, quotations []quotation) {
	chunks := blob.Document().Chunks
	var compared int64
	for _, q := range quotations {
		for i, chunk := range q.shown.Chunks {
			if int(chunk) >= len(chunks) || blob.IsBlank(int(chunk)) { // checkVersion reports the first
				continue
			}
			if compared++; !bytes.HasPrefix(
				q.shown.Hashes[i*trail.TextHashSize:],
				trail.AppendTextHash(nil, chunks[chunk].Text),
			) {
				v.tally.find(
					WrongText,
					q.id(),
					"its text of chunk %d of %q is not that of version %d",
					chunk,
					q.shown.Document,
					q.shown.Version,
				)
			}
		}
	}
	v.tally.count(func(r *Report) { r.TextsCompared += compared })
}
