package search

import (
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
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
func (s *search) stillAbsent(ctx context.Context, results []*picketv1.Result, suspects []keyword.Spelling) (absent []keyword.Spelling, isSure bool) {
	absent = s.keywords.absentFrom(results, slices.Clone(suspects))
	patched := s.shown.mayHaveTypos
	if len(patched.winners) == 0 {
		return absent, !s.shown.doubtsCorrections
	}
	current, err := s.openListed(ctx, s.corrected.typos.Search(), patched)
	if err != nil || !current {
		return absent, false
	}
	r := keyword.NewReader()
	defer r.Close()
	for i := range patched.passages {
		readPassage(r, &patched.passages[i])
		absent = slices.DeleteFunc(absent, func(suspect keyword.Spelling) bool { return r.Has(suspect.Term) })
	}
	return absent, !s.shown.doubtsCorrections
}
