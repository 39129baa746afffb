package gate

import (
	"context"
	"maps"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/schema/content"
)

// These steer a search, and allow nothing.

// IsResaved reports whether the user may see a later version of some content, which has nothing withheld, of a document that is
// saved again and again.
func (s *Snapshot) IsResaved(key content.Key) bool {
	if !s.state.IsOftenSaved(key.Doc) {
		return false
	}
	latest, ok := s.state.Latest(key.Doc)
	return ok && latest.Content != key.ID && !latest.WithholdsAny()
}

// Kept says what a version has in common with an earlier one of the same title.
type Kept struct {
	// Chunks has the positions whose text and vector the earlier one had, at any position.
	Chunks map[uint32]bool
	Values bool
}

// KeptSince compares the version that a passage is part of with some earlier content of its document.
func (p *Passage) KeptSince(ctx context.Context, earlier uint64, fetch Fetcher) (kept Kept, _ error) {
	var old, latest Content
	var group errgroup.Group
	group.Go(func() (err error) {
		old, err = fetch(ctx, content.Key{Doc: p.key.Doc, ID: earlier}, p.version.Shard, nil)
		return err
	})
	group.Go(func() (err error) {
		latest, err = p.FetchContent(ctx, fetch)
		return err
	})
	if err := group.Wait(); err != nil || old.blob.Title() != latest.blob.Title() {
		return kept, err
	}
	had := map[uint64]bool{}
	for i := range old.blob.Chunks() {
		had[old.blob.ChunkHash(i)] = true
	}
	kept.Chunks = map[uint32]bool{}
	for i := range latest.blob.Chunks() {
		if !latest.blob.IsBlank(i) && had[latest.blob.ChunkHash(i)] {
			kept.Chunks[uint32(i)] = true
		}
	}
	oldValues, oldLists := old.blob.AllMetadata()
	values, lists := latest.blob.AllMetadata()
	kept.Values = maps.Equal(oldValues, values) && maps.Equal(oldLists, lists)
	return kept, nil
}
