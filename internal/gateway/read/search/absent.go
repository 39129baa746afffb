package search

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/text/keyword"
)

// A corrected answer says that nothing has the typed word, and that something has each correction. The survey learned both at an
// earlier snapshot, so both are held to the answer's own.

// recheckCorrections notes whether a verdict's snapshot hides a witness, and what it has that the survey of the typos lacked.
func (s *search) recheckCorrections(v *verdict) {
	snap := v.snapshot
	v.doubtsCorrections = slices.ContainsFunc(s.corrected.witnesses, func(w witness) bool {
		passage, ok := snap.Admit(w.Key, w.Chunk, nil)
		return !ok || passage.TitleChanged() != w.passage.TitleChanged() || !passage.WithheldSince(0).Equal(w.passage.WithheldSince(0))
	})
	if of := s.corrected.typos; of != nil {
		d := of.differenceAt(snap)
		v.doubtsCorrections, v.mayHaveTypos = v.doubtsCorrections || d.awaited > 0, &verdict{snapshot: snap}
		d.admit(v.mayHaveTypos, of.Search(), contentSet{})
	}
}

// stillAbsent returns the suspects that neither a corrected search's results have, nor any document that was patched since
// the survey. It also reports whether the corrections are otherwise sure to hold.
func (s *search) stillAbsent(ctx context.Context, v *verdict, suspects []keyword.Spelling) (absent []keyword.Spelling, isSure bool) {
	absent = s.keywords.absentFrom(s.response.Results, slices.Clone(suspects))
	absent, isRead := s.absentFromPatched(ctx, s.corrected.typos, v.mayHaveTypos, absent)
	return absent, isRead && !v.doubtsCorrections
}

// mayHaveMissed reports whether a patch may have kept some of a typo's neighbours from a survey that has found none.
func (s *search) mayHaveMissed(ctx context.Context, of *survey, neighbours []keyword.Spelling) bool {
	absent, isRead := s.absentFromPatched(ctx, of, of.patched, slices.Clone(neighbours))
	return of.hasUnread || !isRead || len(absent) < len(neighbours)
}

// absentFromPatched keeps the words that none of some patched documents has, and reports whether it could read all of those.
func (s *search) absentFromPatched(
	ctx context.Context, of *survey, patched *verdict, words []keyword.Spelling,
) (absent []keyword.Spelling, isRead bool) {
	if len(patched.winners) == 0 {
		return words, true
	}
	current, err := s.openListed(ctx, of.Search(), patched)
	if err != nil || !current {
		return words, false
	}
	r := keyword.NewReader()
	defer r.Close()
	for i := range patched.passages {
		readPassage(r, &patched.passages[i])
		words = slices.DeleteFunc(words, func(word keyword.Spelling) bool { return r.Has(word.Term) })
	}
	return words, true
}
