package search

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/consistency/gate"
)

// textFaults is what the winners' text showed to be wrong with a verdict.
type textFaults struct {
	// missing says that the text of a winner or a neighbour could not be had.
	missing bool
	// outdated says that a newer snapshot may explain a fault: text has been reclaimed, or a title withheld, since this one.
	outdated bool
	// unmatched says that some winner lacks the words that it was found by.
	unmatched bool
	failed    []failure
}

// A failure is a winner that can't be in the answer.
type failure struct {
	winner int
	// wholeDocument says that its document's other chunks would fail too. lost says that the answer is partial without it.
	wholeDocument, lost bool
	// redated says that its shard will score it again.
	redated bool
}

// openWinners gets the text of the winners and their context, and holds each winner to the filter and to its score.
func (s *search) openWinners(ctx context.Context, v *verdict) (f textFaults, err error) {
	f.missing, err = s.fetchText(ctx, v)
	f.outdated = f.missing
	if err != nil || f.outdated && s.plan.MayRefenceForText() { // the rest would be done again at the newer snapshot
		return f, err
	}
	if !v.snapshot.CheckValues(ctx, v.passages) {
		f.outdated = true
	}
	for i, c := range v.winners {
		if passes, undecided := v.passages[i].Passes(s.where); !passes {
			f.failed = append(f.failed, failure{winner: i, wholeDocument: true, lost: undecided})
		} else if confirmed, matches := s.confirmWords(c, &v.passages[i]); !confirmed {
			if matches && s.redate(c, &v.passages[i]) {
				f.failed = append(f.failed, failure{winner: i, redated: true})
				continue
			}
			// A shard may propose a chunk that doesn't match at all, whatever its title, so only a wrong score calls for a wait.
			awaited := matches && titleIsStale(v.snapshot, c, &v.passages[i])
			if awaited {
				s.keywords.noteStaleTitle(v.snapshot, &v.passages[i])
			}
			f.failed = append(f.failed, failure{winner: i, lost: matches && !awaited})
			f.outdated, f.unmatched = true, f.unmatched || !matches
		}
	}
	return f, nil
}

// fetchText gets the text of the winners and their context, and reports whether some could not be had.
func (s *search) fetchText(ctx context.Context, v *verdict) (someMissing bool, err error) {
	wanted := append(slices.Clip(v.winners), v.neighbours...)
	missing, err := s.found.Open(ctx, wanted, func() error { return s.chargeBytes(ctx, v) })
	return len(missing) > 0, err
}

// dropFiltered drops the open winners that met the filter only by a withheld value, lets go of their text, and reports whether
// there were any. A refusal for size stands only once there are none, or else it would confirm a guess at the value.
func (s *search) dropFiltered(ctx context.Context, v *verdict, drop func(winner int)) (dropped bool) {
	if len(s.where) == 0 {
		return false
	}
	v.snapshot.CheckValues(ctx, v.passages)
	for i, c := range v.winners {
		if passes, undecided := v.passages[i].Passes(s.where); v.passages[i].IsOpen() && !passes && !undecided {
			drop(i)
			c.Text, dropped = gate.Text{}, true
		}
	}
	return dropped
}

// dropFailed takes the winners that failed out of the verdict, and out of every later ranking.
func (s *search) dropFailed(v *verdict, f textFaults) {
	s.lostText = s.lostText || f.missing
	for _, failed := range f.failed {
		if c := v.winners[failed.winner]; failed.wholeDocument {
			c.DropDocument()
		} else if !failed.redated {
			s.dropChunk(c)
		}
		s.lostText = s.lostText || failed.lost
	}
	for _, failed := range slices.Backward(f.failed) {
		i := failed.winner
		v.winners, v.passages = slices.Delete(v.winners, i, i+1), slices.Delete(v.passages, i, i+1)
	}
}
