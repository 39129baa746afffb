package permissions

import (
	"bytes"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// notePartialGuesses ends a request. A guess lists one folder for a document, however many old ids that has.
// It is marked if any of those lay elsewhere, or in no folder, so that nobody lifts it unawares.
func (w *writer) notePartialGuesses() {
	givers := map[string][]string{}
	for _, change := range w.req.Changes {
		if c := change.GetCopyRestrictions(); !w.protocol3 && c.GetFrom() != c.GetTo() && isDocument(c.To) && !c.Provisional {
			givers[c.To] = append(givers[c.To], c.From)
		}
	}
	for _, to := range slices.Sorted(maps.Keys(givers)) {
		before := w.load(keys.FactKey(to, keys.Parent, ""))
		guess := before.guess()
		if guess == nil || guess.Partial {
			continue
		}
		all := slices.Concat(givers[to], w.suffixes(indexKey(heardPrefix, to, "")))
		isMerge := slices.ContainsFunc(all, func(from string) bool { return from != all[0] })
		if slices.ContainsFunc(all, func(from string) bool {
			old := w.load(keys.FactKey(from, keys.Parent, ""))
			return old.guess().GetPartial() || isMerge && !old.mayLieIn(guess.Target)
		}) {
			after := before.clone()
			after.guess().Partial = true
			w.store(before, after)
		}
	}
}

func (s *slot) mayLieIn(folder []byte) bool {
	return s.grants() && bytes.Equal(s.target, folder) || bytes.Equal(s.guess().GetTarget(), folder)
}
