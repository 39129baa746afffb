package shard

import (
	"slices"

	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/text/keyword"
)

// The gateway reads no document that it only counts, and a wording has only hashes. So a listing must make sure of each
// phrase itself. It reads the first row that has one, learns a keyword.Proof from that, and then reads only the rows that
// the proof leaves in doubt.

// phraseProofs has those of one listing by the phrase's condition, which is nil for all the phrases of a plain query.
type phraseProofs map[*keyword.Condition]*phraseProof

type phraseProof struct {
	*keyword.Proof
	// entered is the part that it was last readied for, and applies says whether it is of use there.
	entered *part
	applies bool
}

// learn does nothing if the proofs are nil.
func (all phraseProofs) learn(q *keyword.Query, r *keyword.Reader) {
	if all == nil {
		return
	}
	for c, phrases := range q.SoughtPhrases {
		if all[c] != nil {
			continue
		}
		if p := phrases.NewProof(r); p != nil {
			all[c] = &phraseProof{Proof: p}
		}
	}
}

// proves reports whether a row that is being collected surely has a phrase.
func (w wordSearch) proves(phrase *keyword.Condition, row uint32) bool {
	p := w.proofs[phrase]
	if p == nil || w.toldWithheld(row) != nil {
		return false
	}
	if p.entered != w.part {
		p.entered, p.applies = w.part, w.postings.Enter(p.Proof)
	}
	return p.applies && w.postings.Proves(p.Proof, row)
}

// needsReading reports whether only its text can tell if an offered row matches.
func (l *lister) needsReading(row uint32) bool {
	return l.scorer != nil && l.scorer.HasPhrases() && !l.proves(nil, row)
}

// confirm is isVisible for a row that must also be sure to match.
func (l *lister) confirm(d *listed) bool {
	matches := l.isVisible(d)
	if matches && l.needsReading(d.row) {
		_, matches = l.scoreText(d.row)
	}
	return matches
}

// planSpelling is planRows for a request that wants a chunk with a word in one form. Most forms that a typo suggests are
// rare or no words, and to find that out would take the wording of every row with their stem. The vocabulary tells at
// once, and names a row with the form, which will do if the user may see it.
func (l *lister) planSpelling(w *keyword.Word) []sets.Run {
	x := l.part.segment.words().acquire()
	defer x.Release()
	forms := x.FormsOf(w)
	at := slices.IndexFunc(forms, func(form keyword.Word) bool { return form.Compare(w) == 0 })
	if at < 0 {
		return nil
	}
	runs := l.planWords()
	if row := forms[at].Row; l.req.Limit == 1 && len(runs) > 0 && l.allows(row) {
		if _, matches := l.scoreText(row); matches {
			return []sets.Run{{Start: row, End: row + 1}}
		}
	}
	return runs
}
