package keyword

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/text/metadata"
)

// A search by words sees a document's metadata in two ways. See journal/words-in-metadata.md.
//
// Its names and identifiers count as words of the title, so plain words find them.
//
// key:word is first a filter, which the catalog answers. Only a value that no filter would find, such as one of
// several words, has field terms: one for each of its words and identifiers, one for each two in turn, and in a short value for each longer run.

const (
	// A longer value has no name and no identifier.
	longestName, longestValue = 8, 256 // words, bytes
	// maxNameWords bounds the words of all names, since they are indexed with each chunk.
	maxNameWords = 64
)

// Values is the metadata of one document, without what is withheld. One goroutine uses it at a time.
type Values struct {
	single map[string]string
	lists  metadata.Lists

	names       []analyzed
	identifiers []valueIdentifier
	fieldTerms  []Term // nil until they are needed
	// indexed says that DocumentTerms has returned its terms.
	indexed bool
}

// A valueIdentifier is a code or an address in a value. Its words are for a query that quotes it.
type valueIdentifier struct {
	term  Term
	exact []uint64
}

// ReadValues reads a document's metadata, for WithValues.
func (r *Reader) ReadValues(single map[string]string, lists metadata.Lists) *Values {
	v, room := &Values{single: single, lists: lists}, maxNameWords
	var t analyzed
	for _, value := range v.all {
		if len(value) > longestValue || metadata.IsDate(value) {
			continue
		}
		if r.analyze(value, nil, &t); !t.isName() {
			v.identifiers = t.appendIdentifiers(v.identifiers)
		} else if room > 0 && !slices.ContainsFunc(v.names, func(name analyzed) bool { return name.text == t.text }) {
			v.names, room, t = append(v.names, t), room-len(t.words), analyzed{}
		}
	}
	return v
}

// WithValues gives the chunk that has just been read its document's metadata, which may be nil.
func (r *Reader) WithValues(v *Values) { r.values = v }

// KeepOnlyValues takes the title and the text out of the current chunk.
func (r *Reader) KeepOnlyValues() {
	values := r.values
	r.Read("", "")
	r.values = values
}

// HasNames reports whether the current chunk's metadata has any name.
func (r *Reader) HasNames() bool { return r.values != nil && len(r.values.names) > 0 }

// all yields each value and item with its key, in the order of the keys.
func (v *Values) all(yield func(key, value string) bool) {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(v.single)), maps.Keys(v.lists))
	slices.Sort(keys)
	for _, key := range keys {
		for _, value := range metadata.ValuesOf(key, v.single, v.lists) {
			if !yield(key, value) {
				return
			}
		}
	}
}

// isName reports whether a value is a few words without digits, of which neither the first nor the last begins with a small letter.
func (t *analyzed) isName() bool {
	isSmall := func(w *word) bool { return unicode.IsLower(firstRune(t.text[w.start:])) }
	return len(t.words) > 0 && len(t.words) <= longestName && !isSmall(&t.words[len(t.words)-1]) &&
		(!isSmall(&t.words[0]) || t.words[0].letters <= 3 && !t.words[0].stop) && // but for "van der Berg"
		!slices.ContainsFunc(t.words, func(w word) bool { return w.digits > 0 || w.joiner == '@' })
}

// appendIdentifiers appends the terms by which a query would ask for a value's codes and addresses.
func (t *analyzed) appendIdentifiers(to []valueIdentifier) []valueIdentifier {
	if !slices.ContainsFunc(t.words, func(w word) bool { return w.digits > 0 || w.joiner == '@' }) {
		return to
	}
	for _, o := range queryOccurrences(t.text, t.words, false) {
		ws := t.words[o.first : o.last+1]
		hasLetter := slices.ContainsFunc(ws, func(w word) bool { return w.letters > 0 })
		if isCode(ws) && !isDecimal(ws) || isIdentifier(ws) && hasLetter {
			to = append(to, valueIdentifier{o.term, exactOf(ws)})
		}
	}
	return to
}

// InValues returns the term under which an identifier is indexed where metadata has it.
func InValues(term Term) Term { return Term(mix(uint64(term))) }

// MayBeInValues reports whether the term could be that of such an identifier.
func (t *QueryTerm) MayBeInValues() bool { return t.joined }

// DocumentTerms returns the terms of the identifiers and the fields, for the first chunk that is indexed with some values. For
// the others it returns none.
func (r *Reader) DocumentTerms() (terms []Term) {
	v := r.values
	if v == nil || v.indexed {
		return nil
	}
	v.indexed = true
	for _, own := range v.identifiers {
		terms = append(terms, InValues(own.term))
	}
	return append(terms, v.allFieldTerms()...)
}

func (v *Values) allFieldTerms() []Term {
	if v.fieldTerms != nil {
		return v.fieldTerms
	}
	v.fieldTerms = []Term{}
	for key, value := range v.all {
		parts := partsOfValue(value, false)
		if len(parts) == 1 && isFoundByFilter(value) {
			continue
		}
		for i := range parts {
			v.fieldTerms = append(v.fieldTerms, valueTermsSought(key, parts[i:i+1])...)
		}
		if len(parts) > 1 {
			v.fieldTerms = append(v.fieldTerms, valueTermsSought(key, parts)...)
		}
		for start := 0; start < len(parts) && len(parts) <= longestName; start++ {
			for end := start + 3; end <= len(parts); end++ {
				v.fieldTerms = append(v.fieldTerms, runTerm(key, parts[start:end]))
			}
		}
	}
	v.fieldTerms = v.appendSignTerms(v.fieldTerms)
	return v.fieldTerms
}

// isFoundByFilter reports whether a value of one part is spelt in one of the ways that a query tries: bare, and in one case.
func isFoundByFilter(value string) bool {
	isBare := strings.TrimFunc(value, func(r rune) bool { return !unicode.In(r, unicode.L, unicode.N) }) == value
	return isBare && utf8.RuneCountInString(value) == len(value) && !strings.ContainsAny(value, ", '") &&
		(value == strings.ToLower(value) || value == strings.ToUpper(value))
}

// partsOfValue returns a hash of each word and identifier of a value, in order. Words are not stemmed, since most are names.
// If graded, a number has its minus, and a word the signs that end it, as in A+ and C#.
func partsOfValue(value string, graded bool) (parts []uint64) {
	r := NewReader()
	defer r.Close()
	r.Read("", value)
	add := func(hash uint64, first, last *word) {
		text := r.ofText.text
		if graded && first.letters == 0 && minusAtEnd.MatchString(text[max(0, first.start-signBytes):first.start]) {
			hash = joined(0, '-', hash)
		}
		if graded {
			if grade := gradeAtStart.FindStringSubmatch(text[last.end:min(len(text), int(last.end)+signBytes)]); grade != nil {
				hash = joined(hash, 0, xxh3.HashString(strings.ReplaceAll(grade[1], dash, "-")))
			}
		}
		parts = append(parts, hash)
	}
	for ws := r.ofText.words; len(ws) > 0; {
		last := chainEnd(ws, 0)
		if isIdentifier(ws[:last+1]) {
			add(uint64(compound(ws, 0, last).term), &ws[0], &ws[last])
		} else {
			for i := range last + 1 {
				add(ws[i].exact, &ws[i], &ws[i])
			}
		}
		ws = ws[last+1:]
	}
	return parts
}

// signBytes is more than these two match.
const signBytes = 12

var (
	minusAtEnd   = regexp.MustCompile(`(^|[\s(\p{Sc}])[-` + dash + `]\p{Sc}?$`)
	gradeAtStart = regexp.MustCompile(`^([-+#` + dash + `]{1,2})($|[\s),.;/])`)
)

// hasInTurn reports whether one value of a field has some parts in turn. A part without a grade matches any grade.
func (v *Values) hasInTurn(field uint64, wanted []uint64) bool {
	for key, value := range v.all {
		if fieldOf(key) != field {
			continue
		}
		plain, graded := partsThatMatch(value)
		for start := 0; start+len(wanted) <= len(plain); start++ {
			met := 0
			for met < len(wanted) && (wanted[met] == plain[start+met] || wanted[met] == graded[start+met]) {
				met++
			}
			if met == len(wanted) {
				return true
			}
		}
	}
	return false
}

func fieldOf(key string) uint64 { return xxh3.HashString("\x00" + key) }

// runTerm returns the field term of some parts in turn.
func runTerm(key string, parts []uint64) Term {
	hash := fieldOf(key)
	for _, part := range parts {
		hash = joined(hash, ' ', part)
	}
	return Term(mix(hash))
}

// valueTermsSought returns the field term of a lone part, or else those of each two in turn.
func valueTermsSought(key string, parts []uint64) (terms []Term) {
	field := fieldOf(key)
	if len(parts) == 1 {
		return []Term{Term(mix(field ^ parts[0]))}
	}
	for i := 1; i < len(parts); i++ {
		terms = append(terms, Term(mix(field^joined(parts[i-1], ' ', parts[i]))))
	}
	return terms
}
