package keyword

import (
	"slices"
	"strings"
)

// A field term has no sign, so A+ and A- share one, as do 1 and -1. Reading the values tells them apart, which costs too
// much where one of them is common. So a key with a sign in any value also has the terms of this file. Earlier postings
// lack them, so they rule a document out only if it has signedTerm.

func signedTerm(key string) Term { return runTerm(key, nil) }

// appendSignTerms appends, for each such key, a runTerm for every lone part that hasInTurn would find, and for each run
// with a sign in a short value.
func (v *Values) appendSignTerms(terms []Term) []Term {
	isSigned := map[string]bool{}
	for key, value := range v.all {
		if !isSigned[key] && strings.ContainsAny(value, "-+#"+dash) && !slices.Equal(partsOfValue(value, false), partsOfValue(value, true)) {
			isSigned[key], terms = true, append(terms, signedTerm(key))
		}
	}
	for key, value := range v.all {
		if !isSigned[key] {
			continue
		}
		plain, graded := partsThatMatch(value)
		for start := range plain {
			terms = append(terms, runTerm(key, plain[start:start+1]))
			for end := start + 1; end <= len(plain) && (end == start+1 || len(plain) <= longestName); end++ {
				if !slices.Equal(plain[start:end], graded[start:end]) {
					terms = append(terms, runTerm(key, graded[start:end]))
				}
			}
		}
	}
	return terms
}

// partsThatMatch returns the two forms by which a query can ask for each part of a value.
func partsThatMatch(value string) (plain, graded []uint64) {
	plain, graded = partsOfValue(value, false), partsOfValue(value, true)
	if len(plain) == 1 && isNegative(value) { // elsewhere the minus may be a dash
		plain = graded
	}
	return plain, graded
}

// signsAllow returns a condition that every document meets whose key has the wanted parts, and that postings alone decide.
func signsAllow(key string, wanted []uint64) *Condition {
	hasAll := &Condition{Test: AllOf}
	for i := range wanted {
		hasAll.Operands = append(hasAll.Operands, &Condition{Test: HasValueTerm, Term: runTerm(key, wanted[i:i+1])})
	}
	unsigned := &Condition{Test: NoneOf, Operands: []*Condition{{Test: HasValueTerm, Term: signedTerm(key)}}}
	return &Condition{Test: AnyOf, Operands: []*Condition{hasAll, unsigned}}
}
