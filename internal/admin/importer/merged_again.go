package importer

import (
	"bytes"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/tree"
)

// A feed may name an old id every night, long after another document has taken it. So naming it again says nothing, and
// only the text shows that more has come from there.

// closer is how much more like an old id's text a document must become, if it gains none of its sentences as they stand.
const closer = 0.15

// findFreshText returns the stated moves between stored documents whose new id is about to gain text that the old one has.
func (l *loader) findFreshText(ctx context.Context, stored map[string]*picketv1.StoredDocument) (map[tree.Move]bool, error) {
	fresh, involved := map[tree.Move]bool{}, map[string]bool{}
	for to, earlier := range l.input.movedFrom {
		host := stored[to]
		if host == nil || host.GetRetracted() && !l.reinstate || bytes.Equal(host.GetDigest(), l.input.digests[to]) {
			continue
		}
		for _, from := range earlier {
			if old := stored[from]; from != to && old != nil && !old.GetRetracted() && !slices.Contains(old.GetMovedWholeTo(), to) {
				fresh[tree.Move{From: from, To: to}], involved[from], involved[to] = true, true, true
			}
		}
	}
	if len(fresh) == 0 {
		return fresh, nil
	}
	texts, err := l.textChanges(ctx, involved)
	for move := range fresh {
		first, hostsFirst := stored[move.From].GetFirstId(), stored[move.To].GetFirstId()
		isReused := first != "" && hostsFirst != "" && first != hostsFirst // ids have been shifted
		fresh[move] = texts[move.To].takesFrom(texts[move.From], isReused)
	}
	return fresh, err
}

// takesFrom reports true where it can't tell.
func (c textChange) takesFrom(old textChange, isReused bool) bool {
	gains, before, after := c.Gains(), c.Before, c.After
	if len(gains) == 0 && len(after.Passages) < len(before.Passages) || after.Sketch == before.Sketch {
		return false
	}
	// An old id that keeps its document may get the text in this very import.
	if 2*old.After.Passages.Count(old.Before.Passages) > len(old.Before.Passages) && !isReused && gains.Count(old.After.Passages) > 0 {
		return true
	}
	return old.isUnreachable || gains.Count(old.Before.Passages) > 0 ||
		after.Sketch.Likeness(old.Before.Sketch)-before.Sketch.Likeness(old.Before.Sketch) >= closer
}
