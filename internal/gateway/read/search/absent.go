package search

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/gateway/read/search/plan"
	"larkmoor.example/picket/internal/text/keyword"
)

// A corrected answer says that nothing has the typed word, and that something has each correction. An uncorrected one says that
// something has the word, or that nothing has a neighbour. The survey learned that at an earlier snapshot, so it is held to the answer's own.

// recheckCorrections notes whether a verdict's snapshot hides a witness, and what it has that the survey of the typos lacked.
func (s *search) recheckCorrections(v *verdict) {
	if glance := s.speller.glance; glance != nil {
		v.glanced, _ = glance.Draw(surveyRechecker{v.snapshot, &overlay{}}) // any chunk will do, so they need not be settled
	}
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

// checkCorrected follows a corrected response. A word is no typo if its results have it, or a document that was patched since the survey.
func (s *search) checkCorrected(ctx context.Context, v *verdict) plan.Faults {
	sp, of := &s.speller, s.corrected.typos
	absent, isRead := s.absentFromPatched(ctx, of, v.mayHaveTypos, s.keywords.absentFrom(s.response.Results, slices.Clone(of.typos)))
	if len(absent) == 0 {
		return plan.NoTypo
	}
	unseen := s.suspects(v, s.response.Results)
	sp.suspects = slices.DeleteFunc(sp.typed.terms.Unsampled(sp.typed.text.words, nil), func(word keyword.Spelling) bool {
		return !slices.Contains(absent, word) && (!slices.Contains(unseen, word) || slices.Contains(of.typos, word))
	})
	return plan.Doubted.If(!isRead || len(absent) < len(of.typos) || !s.surveyHolds(ctx, v, sp.suspects))
}

// surveyHolds reports whether the attempt's survey settles all the suspects of an answer, at the answer's own snapshot.
func (s *search) surveyHolds(ctx context.Context, v *verdict, suspects []keyword.Spelling) bool {
	of := s.corrected.typos
	if v.doubtsCorrections || !of.seeksAll(suspects) || len(of.typos) > 0 && !of.hints.Equal(v.hints) {
		return false
	}
	return !slices.ContainsFunc(s.speller.choice.uncorrected, func(word string) bool { // a patch may have brought a neighbour
		absent, isRead := s.absentFromPatched(ctx, of, v.mayHaveTypos, slices.Clone(of.neighbours[word]))
		return of.hasUnread || !isRead || len(absent) < len(of.neighbours[word])
	})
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
