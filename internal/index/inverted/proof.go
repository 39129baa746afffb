package inverted

import "larkmoor.example/picket/internal/text/keyword"

// FormsOf returns the words of the index's vocabulary that have another's term and Group.
func (x *Index) FormsOf(w *keyword.Word) []keyword.Word {
	return x.wordsOfGroup(w.Group, func(other *keyword.Word) bool { return other.Term == w.Term })
}

// Enter readies a proof for the index that is being searched, and reports whether it applies there.
func (s *Searcher) Enter(p *keyword.Proof) bool { return p.Enter(s.index.FormsOf) }

// Proves applies a proof to a row that is being collected, in a search that has a Triage.
func (s *Searcher) Proves(p *keyword.Proof, row uint32) bool {
	s.index.spendOnWording(s.effort, row)
	return readWording(s.index, row, func(w keyword.Wording) bool {
		return p.Proves(w, func(term keyword.Term) keyword.Posting {
			for i := range s.terms {
				if t := &s.terms[i]; s.scorer.Terms[t.number].Term == term {
					return t.at(row)
				}
			}
			return 0
		})
	})
}
