// Package synonym checks and edits a cluster's rules for synonyms, and reads them from files. keyword.Thesaurus applies
// them to queries.
package synonym

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/words"
)

// A cluster's list is one record that every change rewrites, so it is bounded.
const (
	MaxRules      = 5000
	MaxBytes      = 256 << 10
	maxEntries    = 16
	maxEntryWords = 8
	maxEntryBytes = 100
)

// A Rule says which words a search takes for one another.
type Rule = picketv1.SynonymRule

// Line spells a rule as ParseLine reads it.
func Line(r *Rule) string {
	line := strings.Join(r.Words, ", ")
	if len(r.Finds) > 0 {
		line += " " + arrow + " " + strings.Join(r.Finds, ", ")
	}
	return line
}

// tidy leaves one space between an entry's words, and none around them.
func tidy(entry string) string { return strings.Join(strings.Fields(entry), " ") }

// identity is the same for rules that differ only in case and order.
func identity(r *Rule) string {
	sorted := func(entries []string) (lowered []string) {
		for _, entry := range entries {
			lowered = append(lowered, strings.ToLower(entry))
		}
		slices.Sort(lowered)
		return lowered
	}
	return Line(&Rule{Words: sorted(r.Words), Finds: sorted(r.Finds)})
}

// checked returns a tidy copy of a rule, or says what is wrong with it.
func checked(r *Rule) (*Rule, error) {
	typed, err := checkedEntries(r.GetWords())
	finds, findsErr := checkedEntries(r.GetFinds())
	switch count := len(typed) + len(finds); {
	case err != nil || findsErr != nil:
		return nil, errors.Join(err, findsErr)
	case len(typed) == 0 || count < 2:
		return nil, errors.New(`a rule needs two different entries or more, as in "car, vehicle" or "TP => third party"`)
	case count > maxEntries:
		return nil, errTooManyEntries
	}
	return &Rule{Words: typed, Finds: finds}, nil
}

var errTooManyEntries = fmt.Errorf("a rule may have up to %d entries", maxEntries)

// checkedEntries leaves out repeats.
func checkedEntries(given []string) (entries []string, _ error) {
	for _, entry := range given {
		switch entry = tidy(entry); {
		case len(entries) > maxEntries:
			return nil, errTooManyEntries
		case len(entry) > maxEntryBytes || strings.Count(entry, " ") >= maxEntryWords:
			return nil, fmt.Errorf("%.80q is over %d words or %d bytes", entry, maxEntryWords, maxEntryBytes)
		case !strings.ContainsFunc(entry, words.InWord) && !strings.ContainsFunc(entry, words.IsSpaceless):
			return nil, fmt.Errorf("%q has no word", entry)
		case strings.ContainsAny(entry, separators+quotes+commentMark+`=*\`) || strings.ContainsFunc(entry, unicode.IsControl):
			return nil, fmt.Errorf(`%q must be plain words, without any of , ; | " # = * \`, entry)
		case !hasEntry(entries, entry):
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

func hasEntry(entries []string, entry string) bool {
	return slices.ContainsFunc(entries, func(known string) bool { return strings.EqualFold(known, entry) })
}

// Edit returns the list that a request makes of another, which it doesn't change. Its errors are the request's fault.
func Edit(list *picketv1.SynonymList, req *picketv1.WriteSynonymsRequest) (*picketv1.SynonymList, error) {
	if len(req.Add)+len(req.Remove) == 0 && !req.RemoveAll {
		return nil, errors.New("give rules to add, or words whose rules are to go")
	}
	if len(req.Add) > 2*MaxRules || len(req.Remove) > 2*MaxRules {
		return nil, errTooManyRules
	}
	unwanted := map[string]bool{}
	for _, entry := range req.Remove {
		unwanted[strings.ToLower(tidy(entry))] = true
	}
	isUnwanted := func(entry string) bool { return unwanted[strings.ToLower(entry)] }
	rules := map[string]*Rule{}
	for _, r := range list.Rules {
		if !req.RemoveAll && !slices.ContainsFunc(slices.Concat(r.Words, r.Finds), isUnwanted) {
			rules[identity(r)] = r
		}
	}
	for i, given := range req.Add {
		r, err := checked(given)
		if err != nil {
			return nil, fmt.Errorf("add[%d]: %w", i, err)
		}
		rules[identity(r)] = cmp.Or(rules[identity(r)], r)
	}
	next := &picketv1.SynonymList{Rules: slices.SortedFunc(maps.Values(rules), func(a, b *Rule) int {
		return strings.Compare(strings.ToLower(Line(a)), strings.ToLower(Line(b)))
	})}
	if len(next.Rules) > MaxRules || next.SizeVT() > MaxBytes {
		return nil, errTooManyRules
	}
	return next, nil
}

var errTooManyRules = fmt.Errorf("a cluster may have up to %d rules for synonyms, of %d KiB in all", MaxRules, MaxBytes>>10)

// Without returns the rules of one list that another lacks.
func Without(list, other *picketv1.SynonymList) []*Rule {
	known := map[string]bool{}
	for _, r := range other.Rules {
		known[Line(r)] = true
	}
	return slices.DeleteFunc(slices.Clone(list.Rules), func(r *Rule) bool { return known[Line(r)] })
}
