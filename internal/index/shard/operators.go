package shard

import (
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// hasExcluded makes sure that a row has an excluded phrase which its wording has. Nearly always a proof shows that. The other
// rows are read. No census counts that, since a hidden word may be why the proof failed.
func (w wordSearch) hasExcluded(sieve *inverted.Sieve, phrase *keyword.Condition, row uint32) bool {
	p := w.excluded[phrase]
	if p != nil && p.entered != w.part {
		p.entered, p.applies = w.part, sieve.Enter(p.Proof)
	}
	if p != nil && p.applies && sieve.ProvesPhrase(p.Proof, row) || !w.allows(row) {
		return true
	}
	has := true
	w.effort.Spend(readingEffort + 2*w.readRow(row, func(r *keyword.Reader) {
		var proof *keyword.Proof
		if has, proof = phrase.ProofFrom(r); proof != nil && p == nil {
			w.excluded[phrase] = &phraseProof{Proof: proof}
		}
	}))
	return has
}

// searchWithOperators is searchRuns for a query that has a condition.
func (w wordSearch) searchWithOperators(x *inverted.Index, runs []sets.Run, least keyword.Points, collect inverted.Collect) {
	sieve := w.newSieve(x, runs)
	w.postings.Sieve = sieve
	w.postings.Search(x, w.scorer, runs, least, w.effort, func(row uint32, points keyword.Points) keyword.Points {
		w.effort.Spend(askingEffort)
		matches := w.isWanted == nil || w.isWanted(row, points)
		if matches && w.toldWithheld(row) == nil && !sieve.IsSure(row) { // the others are read in any case
			points, matches = w.settle(row)
		}
		if matches && points >= least {
			least = collect(row, points)
		}
		return least
	})
	w.postings.Sieve = nil
	sieve.Close()
}

// settle scores a row from its text, if the user may see it.
func (w wordSearch) settle(row uint32) (points keyword.Points, matches bool) {
	if w.putOff != nil {
		w.putOff(row)
		return 0, false
	}
	if !w.allows(row) {
		return 0, false
	}
	return w.scoreText(row)
}

func (w wordSearch) newSieve(x *inverted.Index, runs []sets.Run) *inverted.Sieve {
	return inverted.NewSieve(x, w.scorer.Condition, runs, inverted.Facts{
		Documents: w.part.Catalog, RowsMeeting: w.rowsWithValue, Doubted: w.rowsToldWithheld(),
		Hopeful: w.req.Listing == nil && !w.req.Keywords.ReadText, Proves: w.proves, HasExcluded: w.hasExcluded,
	}, w.effort)
}

// rowsWithValue returns the rows of the current part that meet a clause which is not negated.
func (q *searcher) rowsWithValue(clause *metadata.Clause) []sets.Run {
	column := q.part.Dictionary.Find(clause.Field)
	if column == nil {
		return nil
	}
	numbers := q.part.Dictionary.AppendNumbers(nil, column, clause.Intervals)
	if len(numbers) == 1 && numbers[0].End-numbers[0].Start == 1 {
		return q.part.ByTerm.Of(numbers[0]) // one term's runs are sorted already
	}
	var rows sets.RunSet
	for _, span := range numbers {
		rows.Runs = append(rows.Runs, q.part.ByTerm.Of(span)...)
	}
	rows.Normalize(q.part.Rows())
	return rows.Runs
}

// searchNearest is searchPart among the rows that the query's operators allow.
func (w wordSearch) searchNearest(tag uint32) {
	if w.scorer.Condition == nil {
		w.searchPart(tag)
		return
	}
	runs := w.plan()
	if len(runs) == 0 {
		return
	}
	x := w.part.segment.words().acquire()
	defer x.Release()
	sieve := w.newSieve(x, runs)
	runs = sieve.AppendIfSimilar(nil, runs)
	sieve.Close()
	w.scan(runs, tag, 0)
}

// meetsOperators reports whether a row that a hybrid search has found may be returned. One with points has matched already.
func (w wordSearch) meetsOperators(row uint32, points keyword.Points) (meets bool) {
	if w.scorer.Condition == nil || points > 0 {
		return true
	}
	w.effort.Spend(readingEffort + 2*w.readRow(row, func(r *keyword.Reader) { meets = w.scorer.MatchesIfSimilar(r) }))
	return meets
}
