package rules

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/ingest/dates"
	"larkmoor.example/picket/internal/ingest/ignored"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/schema/keys"
)

// A row with a cell in the column until stands for two rules: its grant, and that grant's end. The end is a restriction,
// so a stale or damaged file still brings it forward, and a file that is silent about it lifts nothing.

const (
	untilColumn = "until"
	// neverEnds is the one cell that clears an end. A table's other ways to leave a cell empty say nothing.
	neverEnds = "never"
)

// end returns the rule that a grant has no end. It reports false for any rule that can't have one.
func (r Rule) end() (Rule, bool) {
	end := Rule{Object: r.Object, Relation: ViewerEnd, Subject: r.Subject}
	if r.Relation == Member {
		end.Relation = MemberEnd
	}
	return end, r.Relation == Viewer || r.Relation == Member && !r.isWallsOnly()
}

// grant undoes end.
func (r Rule) grant() Rule {
	if r.Relation == MemberEnd {
		return Rule{Object: r.Object, Relation: Member, Subject: r.Subject}
	}
	return Rule{Object: r.Object, Relation: Viewer, Subject: r.Subject}
}

// EndOf returns the set's end of a grant, if it has one.
func (s *Set) EndOf(grant Rule) (Rule, bool) {
	if end, mayEnd := grant.end(); mayEnd {
		return s.Get(end)
	}
	return Rule{}, false
}

// until returns the time up to which the set lets a grant last.
func (s *Set) until(grant Rule) int64 {
	end, _ := s.EndOf(grant)
	return cmp.Or(end.Until, math.MaxInt64)
}

// AsRows returns some of the set's rules as a file has them: each grant with the Until of its end, whoever set that.
// The ends that have no grant among them come first, where no cut takes them. So do those that their grant's sources don't own.
func (s *Set) AsRows(rules []Rule) []Rule {
	ends, rows := split(rules, func(r Rule) bool { return r.Relation.isEnd() })
	written := map[slot]bool{}
	var imposed []Rule
	for i, r := range rows {
		if end, has := s.EndOf(r); has {
			rows[i].Until, written[end.slot()] = end.Until, true
			if end.from(keys.ExportedEnds) || end.from(keys.ByHand) || !end.hasSourcesOf(r) {
				imposed = append(imposed, end)
			}
		}
	}
	return slices.Concat(slices.DeleteFunc(ends, func(end Rule) bool { return written[end.slot()] }), imposed, rows)
}

// hasSourcesOf reports whether all that have an end have its grant too.
func (r Rule) hasSourcesOf(grant Rule) bool {
	return !slices.ContainsFunc(r.sources(), func(source string) bool { return !grant.from(source) })
}

// endClaims gives a second source to each end that has a row of its own, so that no feed postpones it without a lift.
// The steps must follow the parents: the store takes them to say that the end is waiting for no grant.
func (s *Set) endClaims(current *Set) (steps []Step) {
	for _, row := range s.endRows {
		end, _ := s.Get(row)
		now, _ := current.Get(row)
		if end.Until != 0 && (end.Until < current.until(end.grant()) || end.Until == now.Until && !now.from(keys.ExportedEnds)) {
			steps = append(steps, Step{Rule: end.withSource(keys.ExportedEnds)})
		}
	}
	return steps
}

// untilIn returns a row's until, or neverEnds, or "" if the row is silent.
func (t *table) untilIn(cells []string) string {
	if t.until < 0 || t.until >= len(cells) || cells[t.until] == "" {
		return ""
	}
	switch cell := cells[t.until]; {
	case strings.EqualFold(cell, neverEnds):
		return neverEnds
	case ignored.IsNever(cell):
		return ""
	default:
		return cell
	}
}

// parseEnd returns what a row says about its grant's end, or nil if it is silent.
func (t *table) parseEnd(grant Rule, cells []string) (*Rule, error) {
	cell := t.untilIn(cells)
	end, mayEnd := grant.end()
	if grant.Relation.isEnd() { // the row is an end by itself
		end, mayEnd = grant, true
	}
	switch {
	case cell == "" && grant.Relation.isEnd():
		return nil, fmt.Errorf("%s needs a date in the column until", grant.Relation)
	case cell == "", cell == neverEnds && !mayEnd:
		return nil, nil
	case cell == neverEnds:
		return &end, nil
	case !mayEnd:
		return nil, fmt.Errorf("until is for viewer and member only: %s lasts until it is removed, so leave the cell empty", grant.middleColumn())
	}
	at, err := dates.Parse(cell, t.zone)
	if end.Until = at.UnixMicro(); err == nil && end.Until <= 0 {
		err = fmt.Errorf("%q is not after 1970-01-01; for no end, leave the cell empty", cell)
	}
	switch {
	case err == nil:
		return &end, nil
	case ignored.IsToCome(cell, time.Now()):
		return nil, fmt.Errorf("until: %w", err)
	}
	return nil, endedError{fmt.Errorf("until: %w", err)}
}

// mayLackEnd reports whether a cut at the end of a grant's row could have taken some or all of its until, or of its sources.
func (t *table) mayLackEnd(grant Rule, cells []string) bool {
	_, mayEnd := grant.end()
	if t.sources >= len(cells)-1 {
		return mayEnd
	}
	if last := len(cells) - 1; t.until == last {
		return mayEnd && !strings.HasSuffix(cells[last], "Z") && !strings.EqualFold(cells[last], neverEnds)
	}
	return mayEnd && t.until >= len(cells)
}

// addEnd comes before its row's grant. It counts in the digests, so that a file with other dates is another file, and is no last row.
func (s *Set) addEnd(r Rule, at textfile.Position, end *fileEnd, counted []bool) error {
	size := s.Len()
	place, err := s.add(r, at)
	switch {
	case place == size:
		s.digest.add(r)
		end.digest.add(r)
	case place < len(counted) && !counted[place]:
		counted[place] = true
		end.digest.add(r)
	}
	return err
}

// Limit describes a limit of a document or folder as the cluster does, and is empty for any other rule.
func (r Rule) Limit() string {
	relation, ok := map[Relation]keys.Relation{Requires: keys.Requires, Inherit: keys.NoInherit, ViewerEnd: keys.ViewerEnd}[r.Relation]
	if !ok || r.isDefault() {
		return ""
	}
	return keys.Fact{Relation: relation, Target: []byte(r.Subject), Until: r.Until}.DescribeLimit()
}
