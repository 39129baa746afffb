package shard

import (
	"slices"

	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/text/keyword"
)

// phraseProof is what a lister has learnt of its phrases. It is zero until some row has been read.
type phraseProof struct {
	*keyword.Proof
	// entered is the part that it was last readied for, and applies says whether it is of use there.
	entered *part
	applies bool
}

// confirmPhrases makes sure that a row has them, since its wording has only hashes, and the gateway reads no document that
// it only counts. It reads the row's text unless the index proves as much.
func (l *lister) confirmPhrases(row uint32) (has bool) {
	if !l.scorer.HasPhrases() {
		return true
	}
	p := &l.proof
	if p.Proof != nil && p.entered != l.part {
		p.entered, p.applies = l.part, l.postings.Enter(p.Proof)
	}
	if p.applies && l.postings.Proves(p.Proof, row) {
		return true
	}
	l.effort.Spend(readingEffort + 2*l.readRow(row, func(r *keyword.Reader) {
		if has = l.scorer.PhrasesIn(r); has && p.Proof == nil {
			p.Proof = l.scorer.NewProof(r)
		}
	}))
	return has
}

// planSpelling is planRows for a request that wants one chunk with a word in one form. Most forms that a typo suggests are
// no words, and to find that out would take the wording of every row with their stem. The vocabulary tells at once.
func (l *lister) planSpelling(w *keyword.Word) []sets.Run {
	x := l.part.segment.words().acquire()
	defer x.Release()
	if !l.part.segment.words().isOutdated() && !slices.ContainsFunc(x.FormsOf(w), func(form keyword.Word) bool { return form.Compare(w) == 0 }) {
		return nil
	}
	return l.planWords()
}
