package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// The limits of a filter.
const (
	// MaxConditions bounds the keys of where.
	MaxConditions = 64
	// MaxChoices bounds the items of all its one_of lists together.
	MaxChoices = 1000
)

var (
	everything = Interval{Value{Spelling: firstSpelling + 1}, Value{math.MaxUint64, math.MaxUint64, lastSpelling}}
	allDates   = Interval{Value{Hi: kindDate}, Value{kindDate | payload, math.MaxUint64, lastSpelling}}
	allNumbers = Interval{Value{Hi: kindNegative}, everything.Last}
)

// Parse joins a request's filter and where. Its errors depend on nothing but those.
func Parse(filter map[string]string, where map[string]*picketv1.Condition) (Where, error) {
	if len(filter)+len(where) == 0 {
		return nil, nil
	}
	if len(where) > MaxConditions {
		return nil, fmt.Errorf("where has %d keys; the limit is %d", len(where), MaxConditions)
	}
	choices := 0
	for _, c := range where {
		choices += len(c.GetOneOf().GetValues()) + len(c.GetNot().GetOneOf().GetValues())
	}
	if choices > MaxChoices {
		return nil, fmt.Errorf("the one_of lists of where have %d items; the limit is %d", choices, MaxChoices)
	}
	var w Where
	for key, value := range filter {
		w = append(w, Clause{Key: key, Intervals: []Interval{sameText(value)}})
	}
	for _, key := range slices.Sorted(maps.Keys(where)) {
		clauses, err := parseCondition(where[key])
		if err != nil {
			return nil, fmt.Errorf("where[%.80q]: %w", key, err)
		}
		for _, c := range clauses {
			c.Key = key
			w = append(w, c)
		}
	}
	for i := range w {
		w[i].Field = FieldOf([]byte(w[i].Key))
	}
	return w, nil
}

func parseCondition(c *picketv1.Condition) ([]Clause, error) {
	own, err := parseTest(c)
	if c.GetNot() == nil {
		return []Clause{own}, err
	}
	var clauses []Clause
	if err == nil {
		clauses = append(clauses, own)
	} else if !errors.Is(err, errNoTest) {
		return nil, err
	}
	if c.GetNot().GetNot() != nil {
		return nil, errors.New("not is inside not; leave both out")
	}
	opposite, err := parseTest(c.GetNot())
	if err != nil {
		return nil, fmt.Errorf("not: %w", err)
	}
	opposite.Negated = !opposite.Negated
	return append(clauses, opposite), nil
}

var errNoTest = errors.New("the condition is empty; set eq, one_of, gt, gte, lt, lte, exists or not")

// parseTest reads all of a condition but its not.
func parseTest(c *picketv1.Condition) (clause Clause, err error) {
	if c == nil {
		return clause, errNoTest
	}
	tests := 0
	if c.Eq != nil {
		tests++
		clause.Intervals, err = parseChoices("eq", c.Eq)
	}
	if c.OneOf != nil {
		tests++
		clause.Intervals, err = parseChoices("one_of", c.OneOf.Values...)
	}
	if c.Gt != nil || c.Gte != nil || c.Lt != nil || c.Lte != nil {
		tests++
		clause.Intervals, err = parseRange(c)
	}
	if c.Exists != nil {
		tests++
		clause.Intervals, clause.Negated = []Interval{everything}, !*c.Exists
	}
	switch {
	case tests == 0:
		err = errNoTest
	case tests > 1:
		err = errors.New("set only one of eq, one_of, exists and a range")
	}
	return clause, err
}

func sameText(text string) Interval {
	v := ValueOf([]byte(text))
	return Interval{v, v}
}

func anySpelling(v Value) Interval { return Interval{v.spelt(firstSpelling), v.spelt(lastSpelling)} }

func parseChoices(name string, choices ...*structpb.Value) ([]Interval, error) {
	if len(choices) == 0 {
		return nil, fmt.Errorf("%s is empty, so nothing could match", name)
	}
	intervals := make([]Interval, len(choices))
	for i, choice := range choices {
		text, err := Text(choice)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		intervals[i] = sameText(text)
		if _, isNumber := choice.GetKind().(*structpb.Value_NumberValue); isNumber {
			intervals[i] = anySpelling(intervals[i].First)
		} else if at, wholeDay, ok := parseTime([]byte(strings.TrimSpace(text))); ok {
			intervals[i] = instants(at, wholeDay)
		}
	}
	// Of two intervals that overlap, one lies within the other: a spelling in its number, or a time in its day.
	slices.SortFunc(intervals, func(a, b Interval) int { return cmp.Or(a.First.Compare(b.First), b.Last.Compare(a.Last)) })
	distinct := intervals[:1]
	for _, in := range intervals[1:] {
		if in.First.Compare(distinct[len(distinct)-1].Last) > 0 {
			distinct = append(distinct, in)
		}
	}
	return distinct, nil
}

func parseRange(c *picketv1.Condition) ([]Interval, error) {
	if c.Gt != nil && c.Gte != nil || c.Lt != nil && c.Lte != nil {
		return nil, errors.New("a range takes one of gt and gte, and one of lt and lte")
	}
	var whole, kind Interval
	// A bound is an interval too: all the spellings of a number, or all the instants of a day.
	for _, side := range []struct {
		name    string
		operand *structpb.Value
		narrow  func(bound Interval)
	}{
		{"gt", c.Gt, func(bound Interval) { whole.First = bound.Last }},
		{"gte", c.Gte, func(bound Interval) { whole.First = bound.First }},
		{"lt", c.Lt, func(bound Interval) { whole.Last = bound.First }},
		{"lte", c.Lte, func(bound Interval) { whole.Last = bound.Last }},
	} {
		if side.operand == nil {
			continue
		}
		bound, itsKind, err := parseBound(side.operand)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s: %w", side.name, err)
		case kind == Interval{}:
			whole, kind = itsKind, itsKind
		case kind != itsKind:
			return nil, errors.New("one end of the range is a number and the other a date")
		}
		side.narrow(bound)
	}
	if whole.First.Compare(whole.Last) >= 0 {
		return nil, errors.New("the range is empty: its lower end is not below its upper end")
	}
	return []Interval{whole}, nil
}

// parseBound returns the values that one end of a range names, and all the values of their kind.
func parseBound(operand *structpb.Value) (bound, kind Interval, err error) {
	text, err := Text(operand)
	if err != nil {
		return bound, kind, err
	}
	if number, ok := parseNumber([]byte(text)); ok {
		return anySpelling(number), allNumbers, nil
	}
	at, wholeDay, ok := parseTime([]byte(text))
	if !ok {
		return bound, kind, fmt.Errorf("%.80q is not a number (of up to %d digits) or a date "+
			"(such as 2026-03-01 or 2026-03-01T17:00:00+01:00)", text, MaxDigits)
	}
	return instants(at, wholeDay), allDates, nil
}

// instants returns all the spellings of a time, or of every time in the day that it starts.
func instants(at time.Time, wholeDay bool) Interval {
	in := anySpelling(dateValue(at))
	if wholeDay {
		in.Last = dateValue(at.Add(24*time.Hour - 1)).spelt(lastSpelling)
	}
	return in
}

// OneOf returns the clause of a one_of with some texts, each of which is read as Operand reads it.
func OneOf(key string, first string, more ...string) Clause {
	choices := []*structpb.Value{Operand(first)}
	for _, text := range more {
		choices = append(choices, Operand(text))
	}
	intervals, _ := parseChoices("", choices...) // every operand is valid
	return Clause{Key: key, Field: FieldOf([]byte(key)), Intervals: intervals}
}
