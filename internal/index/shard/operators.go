package shard

import (
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// Postings cost a query no more than its terms' lists, but its operators may have wordings and text read for every row. So
// mostReading bounds that, at under half a second. A wording counts 1, and a chunk that proves not to match chunkReading.
// Only rows that the user may see count, so that a refusal tells nothing of the others. A stale shard may be wrong about that, so
// one that gives up names the documents that it counted, for the gateway to recheck.
const mostReading, chunkReading = 1 << 20, 256

// GaveUp reports whether a search has been abandoned for its cost. The keywords may be nil.
func GaveUp(keywords *wire.Keywords) bool { return keywords.GetReading() >= mostReading }

// addReading charges the search for a row that the user may see, unless something is withheld of its document.
func (w wordSearch) addReading(row, reading uint32) {
	keywords := w.req.Keywords
	if GaveUp(keywords) || w.toldWithheld(row) != nil {
		return
	}
	if d := (chargedDocument{w.part, w.part.SlotOf(row)}); len(w.charged) == 0 || w.charged[len(w.charged)-1] != d {
		w.charged = append(w.charged, d)
	}
	if keywords.Reading += reading; GaveUp(keywords) {
		keywords.Charged = describeCharged(w.charged)
		w.effort.Stop()
	}
}

type chargedDocument struct {
	part *part
	slot uint32
}

func describeCharged(charged []chargedDocument) *wire.Listing {
	var documents []listed
	seen := map[chargedDocument]bool{}
	for _, d := range charged {
		if !seen[d] {
			seen[d] = true
			documents = append(documents, listed{Key: d.part.Key(d.slot), part: d.part, slot: d.slot, row: d.part.RowsOf(d.slot).Start})
		}
	}
	out := &wire.Listing{}
	describeDocuments(out, documents)
	return out
}

func (w wordSearch) noteWording(row uint32) {
	if w.allows(row) {
		w.addReading(row, 1)
	}
}

// hasExcluded makes sure that a row has an excluded phrase which its wording has. Nearly always a proof shows that. The other
// rows are read, which is not charged for, since a hidden word may be why the proof failed.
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
	if points, matches = w.scoreText(row); !matches {
		w.addReading(row, chunkReading)
	}
	return points, matches
}

func (w wordSearch) newSieve(x *inverted.Index, runs []sets.Run) *inverted.Sieve {
	return inverted.NewSieve(x, w.scorer.Condition, runs, inverted.Facts{
		Documents: w.part.Catalog, RowsMeeting: w.rowsWithValue, Doubted: w.rowsToldWithheld(),
		Hopeful: w.req.Listing == nil && !w.req.Keywords.ReadText, Proves: w.proves, HasExcluded: w.hasExcluded, NoteWording: w.noteWording,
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
