package importer

import (
	"bytes"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/tree"
)

// withoutOvertaken drops the splits that a feed only repeats, once another document has been merged into the old id.
// That id's restrictions are then the other's too. If the part has any of the other's text, findBelated has seen to it.
func (l *loader) withoutOvertaken(
	ctx context.Context, stored map[string]*picketv1.StoredDocument, found []renumbering,
) ([]renumbering, error) {
	origins, involved := map[tree.Move][]string{}, map[string]bool{}
	for _, r := range found {
		old := stored[r.From]
		if !r.isRefilled || r.isFresh || !slices.Contains(l.input.movedFrom[r.To], r.From) ||
			!slices.Contains(old.GetEarlierMovedTo(), r.To) || !bytes.Equal(stored[r.To].GetDigest(), l.input.digests[r.To]) {
			continue
		}
		for _, id := range append(l.input.giversOf(r.From), old.GetFirstId()) {
			if id != "" && id != r.From && id != r.To {
				origins[r.Move] = append(origins[r.Move], id)
				involved[id], involved[r.From], involved[r.To] = true, true, true
			}
		}
	}
	if len(origins) == 0 {
		return found, nil
	}
	texts, err := l.textChanges(ctx, involved)
	changes := loadOf(texts)
	return slices.DeleteFunc(found, func(r renumbering) bool {
		return slices.ContainsFunc(origins[r.Move], func(origin string) bool { return changes.IsOvertaken(origin, r.From, r.To) })
	}), err
}
