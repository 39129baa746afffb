package keyword

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"larkmoor.example/picket/internal/text/words"
)

const (
	// MaxTerms bounds the distinct terms of a query that are weighed, which is more than a page of text has. Those of
	// phrases go first, then identifiers, then the other words from the start of the text, and last a table's decimals.
	MaxTerms = 512
	// maxRequired bounds the terms that stand for a query's phrases. Phrases are matched in full all the same.
	maxRequired = 32
	// MaxIdentifiers bounds a query's identifiers, none of which may be dropped.
	MaxIdentifiers = 256
)

// A Query is the parsed text of a search. A chunk matches if it has every phrase and at least one term.
type Query struct {
	Terms   []QueryTerm
	phrases []phrase
	// Condition is nil unless the query has operators. It then has the phrases, and a chunk must meet it.
	Condition *Condition
	// BesideVector says that a vector tells how much each chunk is about the query, so that a few words need only tell
	// which chunks have them (hybrid.go). A shard of release 0.3.1 can't read a query that has it.
	BesideVector bool
	// typedSlice is that of the query that it corrects, or else Everything.
	typedSlice Slice
}

// A phrase is some words that must stand in order.
type phrase struct {
	exact   []uint64
	wording Wording
	// apart is the phrase with a space at each of its seams, if it has any. A chunk may have either.
	apart *phrase
}

// A QueryTerm is one of a query's distinct terms.
type QueryTerm struct {
	Term Term
	// Required says that it is part of a phrase, however that is read.
	Required bool

	loose bool // it stands outside the phrases, so it matches anywhere
	stop  bool
	// An identifier is never cut from a query. One that is a code also weighs more.
	identifier, code bool
	// joined says that it is a code or a chain, and so may be a part of a longer one.
	joined bool
	// half says that the query has it only if a word is taken apart. It weighs half, so that the whole word goes first.
	half  bool
	typed typedForm
	// standIn says that it was not typed, but is a correction or a synonym of what was.
	standIn bool
	// standsFor is the typed term of which it is a synonym, or 0. hasSynonyms says that a rule names it, so it is no typo.
	standsFor   Term
	hasSynonyms bool
	// inSentence says that it stands among at least leastSentence words.
	inSentence bool
	// A decimal, such as 12.25, may be a clause or a quantity. A price is one with a currency sign.
	decimal, price bool
	// follower is the term after it, if there is one. They stand together where a wording has these two stems in turn.
	follower           Term
	lastStem, nextStem byte
	// spelling is its first word, as the query has it.
	spelling string
}

// Parse never fails. A quotation mark without a partner is punctuation, and a text without words matches nothing.
func Parse(text string) *Query {
	r := NewReader()
	defer r.Close()
	q := &Query{}
	var terms []QueryTerm
	var normal normalText
	normal.normalize(text)
	for part, quoted := range splitQuotes(normal.text) {
		whole := normal.text[part.start:part.end]
		own, p := r.readStretch(whole, quoted)
		if apart := normal.apart(part.start, part.end); apart != whole {
			var halves []QueryTerm
			halves, p.apart = r.readStretch(apart, quoted)
			own = eitherOf(own, halves)
		}
		if terms = append(terms, own...); len(p.exact) > 0 {
			q.addPhrase(*p)
		}
	}
	if slices.ContainsFunc(terms, func(t QueryTerm) bool { return !t.stop && !t.half || !t.loose }) {
		terms = slices.DeleteFunc(terms, func(t QueryTerm) bool { return t.stop && t.loose })
	}
	demoteIfTooMany(terms, func(t *QueryTerm) bool { return t.price })
	demoteIfTooMany(terms, func(t *QueryTerm) bool { return t.decimal })
	slices.SortStableFunc(terms, func(a, b QueryTerm) int { return a.priority() - b.priority() })
	q.addTerms(terms)
	return q
}

// readStretch returns the terms of a stretch of a query, and its phrase, which has no words unless it is quoted.
func (r *Reader) readStretch(text string, quoted bool) ([]QueryTerm, *phrase) {
	ws, p := r.readQuery(text), &phrase{}
	if quoted {
		p.wording, p.exact = appendCodes(nil, ws), exactOf(ws)
	}
	terms := queryTerms(r.ofText.text, ws, quoted)
	if len(terms) == 1 && terms[0].joined && terms[0].Term == compound(ws, 0, len(ws)-1).term && !terms[0].decimal {
		p.wording = nil // its posting says as much, and no wording has the identifiers of metadata
	}
	return terms, p
}

func exactOf(ws []word) (exact []uint64) {
	for i := range ws {
		exact = append(exact, ws[i].exact)
	}
	return exact
}

// eitherOf returns the terms of a stretch, and those that it has when read apart. A phrase requires only those of both.
func eitherOf(whole, apart []QueryTerm) []QueryTerm {
	inApart := map[Term]bool{}
	for i := range apart {
		inApart[apart[i].Term] = true
		apart[i].half, apart[i].Required = true, false
	}
	for i := range whole {
		whole[i].Required = whole[i].Required && inApart[whole[i].Term]
	}
	return append(whole, apart...)
}

// demoteIfTooMany takes some identifiers for the numbers of a table, and so for words, if a query has too many.
func demoteIfTooMany(terms []QueryTerm, isNumber func(*QueryTerm) bool) {
	identifiers := map[Term]bool{}
	for _, t := range terms {
		if t.identifier {
			identifiers[t.Term] = true
		}
	}
	if len(identifiers) <= MaxIdentifiers {
		return
	}
	for i := range terms {
		terms[i].identifier = terms[i].identifier && !isNumber(&terms[i])
	}
}

// readQuery returns the words of a stretch of a query. A space there is meant, whatever the script.
func (r *Reader) readQuery(text string) []word {
	r.KeepLabels(true) // so that it requires no term which postings of the last format lack
	r.Read("", text)
	t := &r.ofText
	ws := t.words
	if r.readAgain(t, false); len(t.second.words) > 0 {
		ws = t.second.words
	}
	for i := range ws {
		if ws[i].joiner == adjoining && ws[i].start > ws[i-1].end {
			ws[i].joiner = 0
		}
	}
	return ws
}

func (t *QueryTerm) priority() int {
	switch {
	case !t.loose && !t.stop:
		return 0
	case t.identifier:
		return 1
	case t.decimal:
		return 3
	}
	return 2
}

func (q *Query) addPhrase(p phrase) {
	if !slices.ContainsFunc(q.phrases, func(known phrase) bool { return slices.Equal(known.exact, p.exact) }) {
		q.phrases = append(q.phrases, p)
	}
}

// addTerms adds each term once, as far as there is room.
func (q *Query) addTerms(terms []QueryTerm) {
	required := 0
	for _, t := range terms {
		switch i := q.find(t.Term); {
		case i >= 0:
			known := &q.Terms[i]
			known.Required, known.loose = known.Required || t.Required, known.loose || t.loose
			known.stop, known.half = known.stop && t.stop, known.half && t.half
			if known.typed.word != t.typed.word {
				known.typed = typedForm{} // it was typed in two forms, and neither is the better
			}
		case t.Required && required == maxRequired, len(q.Terms) == MaxTerms:
		case t.Required:
			required++
			fallthrough
		default:
			q.Terms = append(q.Terms, t)
		}
	}
}

// Identifiers counts the query's identifiers. The count is exact if it is not above MaxIdentifiers.
func (q *Query) Identifiers() (count int) {
	for _, t := range q.Terms {
		if t.identifier {
			count++
		}
	}
	return count
}

// find returns the position of a term, or -1.
func (q *Query) find(term Term) int {
	for i := range q.Terms {
		if q.Terms[i].Term == term {
			return i
		}
	}
	return -1
}

// HasAnyTerm reports whether the reader's chunk, its title or its metadata has any of the query's terms or phrases.
func (q *Query) HasAnyTerm(r *Reader) bool {
	return slices.ContainsFunc(q.Terms, func(t QueryTerm) bool { return r.tally(t.Term) != 0 }) ||
		slices.ContainsFunc(q.phrases, func(p phrase) bool { return p.isIn(r) })
}

// HasPhrases reports whether postings alone can't tell a match.
func (q *Query) HasPhrases() bool { return len(q.phrases) > 0 }

// A stretch is the bytes of a text from start up to end.
type stretch struct{ start, end int }

// splitQuotes yields the stretches of a normal text in turn, and whether each is between quotation marks.
func splitQuotes(text string) func(yield func(stretch, bool) bool) {
	const marks = `"«»「」『』`
	return func(yield func(stretch, bool) bool) {
		start, open := 0, false
		for at, r := range text {
			if !strings.ContainsRune(marks, r) {
				continue
			}
			if !open && !opensPhrase(text[:at], r, text[at+utf8.RuneLen(r):]) {
				continue
			}
			if !yield(stretch{start, at}, open) {
				return
			}
			start, open = at+utf8.RuneLen(r), !open
		}
		yield(stretch{start, len(text)}, false)
	}
}

// opensPhrase reports whether a quotation mark between two texts does. One that ends a word or a number is inches, as in
// 6" pipe, or closes a quotation whose start was not copied. So are two that each follow a number and a space.
func opensPhrase(before string, mark rune, after string) bool {
	last, _ := utf8.DecodeLastRuneInString(before)
	spaced := unicode.IsSpace(firstRune(after))
	within, _, _ := strings.Cut(after, `"`)
	switch {
	case mark == '»': // it opens in German, but with a space it is a breadcrumb's arrow
		return !spaced
	case mark != '"':
		return mark != '」' && mark != '』'
	case endsInSpacedNumber(before) && (spaced || endsInSpacedNumber(within)):
		return false
	case spaced:
		return before == "" || unicode.IsSpace(last)
	}
	return !words.InWord(last)
}

func endsInSpacedNumber(text string) bool {
	trimmed := strings.TrimRight(text, spaces)
	last, _ := utf8.DecodeLastRuneInString(trimmed)
	return len(trimmed) < len(text) && unicode.IsDigit(last)
}

// queryTerms returns the terms of one stretch of a query, in order.
func queryTerms(text string, all []word, quoted bool) (terms []QueryTerm) {
	written := newSpelling(text, all)
	isSentence := countChains(all) >= leastSentence
	previous := -1 // the last term that is not a stop word
	for _, o := range queryOccurrences(text, all, quoted) {
		ws := all[o.first : o.last+1]
		t := QueryTerm{Term: o.term, Required: quoted, loose: !quoted, code: isCode(ws), half: o.half, inSentence: isSentence}
		t.joined = t.code || isIdentifier(ws)
		t.identifier = !o.hasCores && (t.code || isIdentifier(ws) && !isSum(ws))
		t.decimal = t.identifier && isDecimal(ws)
		t.price = t.decimal && isBesideCurrency(text, ws[0].start, ws[1].end)
		t.spelling = text[ws[0].start:ws[0].end]
		t.stop = len(ws) == 1 && ws[0].stop && !written.namesSomething(int(o.first))
		if !t.stop {
			if previous >= 0 {
				terms[previous].follower = t.Term
			}
			if previous = len(terms); len(ws) == 1 && !quoted {
				t.typed = written.typedForm(int(o.first))
			}
			t.lastStem, t.nextStem = stemsFrom(all[o.last:])
		}
		terms = append(terms, t)
		if other, spelt, ok := written.otherInitials(int(o.first), int(o.last)); ok && !quoted {
			terms = append(terms, QueryTerm{Term: other, loose: true, half: true, stop: t.stop, inSentence: isSentence, spelling: spelt})
		}
	}
	return terms
}

// countChains counts some words as a reader would, for whom an identifier is one.
func countChains(ws []word) (count int) {
	for i := range ws {
		if ws[i].joiner == 0 {
			count++
		}
	}
	return count
}

// stemsFrom returns the stems of the first word and of the next that is not a stop word, as a Wording has them.
// They are zero unless there are two such words.
func stemsFrom(ws []word) (first, next byte) {
	if ws[0].stop { // or else each letter of "a.a.a…" would look through all the rest
		return 0, 0
	}
	at := slices.IndexFunc(ws[1:], func(w word) bool { return !w.stop })
	if at < 0 {
		return 0, 0
	}
	return ws[0].code.stem, ws[1+at].code.stem
}

// A queryOccurrence is a term that a query asks for.
type queryOccurrence struct {
	occurrence
	// hasCores says that other terms find all that it does, so it only puts the very same spelling first.
	hasCores bool
	half     bool
}

// queryOccurrences returns what to search for: identifiers and their cores, pairs of characters or of an abbreviation's
// letters, and the other words.
func queryOccurrences(text string, ws []word, quoted bool) (list []queryOccurrence) {
	add := func(o occurrence) { list = append(list, queryOccurrence{occurrence: o}) }
	alone := func(i int) occurrence { return occurrence{term: ws[i].term, first: int32(i), last: int32(i)} }
	addWords := func(first, last int) {
		for i := first; i <= last; i++ {
			if endsSpeltAmpersand(text, ws, i) {
				add(speltAmpersand(ws, i))
			}
			switch {
			case ws[i].abbreviated != 0:
				add(abbreviation(text, ws, i))
				if !quoted && mayBeChoice(text, ws, i) {
					list = append(list, queryOccurrence{occurrence: alone(i - 1), half: true}, queryOccurrence{occurrence: alone(i), half: true})
				}
			case i+1 == len(ws) || ws[i+1].abbreviated == 0:
				add(alone(i))
			}
		}
	}
	for first := 0; first < len(ws); {
		last := chainEnd(ws, first)
		switch chain := ws[first : last+1]; {
		case chain[0].spaceless && len(chain) > 1:
			for i := first; i < last; i++ {
				add(compound(ws, i, i+1))
			}
		case isIdentifier(chain) && !isMeasure(chain):
			cores := coresOf(text, chain)
			if len(cores) == 0 || !quoted { // a phrase has the label among its words
				list = append(list, queryOccurrence{occurrence: compound(ws, first, last), hasCores: len(cores) > 0})
			}
			for _, core := range cores {
				if from, to := first+core[0], first+core[1]; from == to && !isCode(ws[from:to+1]) {
					addWords(first, last) // a small number says too little without its label or the other end of its range
				} else {
					add(compound(ws, from, to))
				}
			}
		default:
			addWords(first, last)
		}
		first = last + 1
	}
	return list
}

// isMeasure reports whether a chain is like 30-day, which should find "30 days" too.
func isMeasure(chain []word) bool {
	return chain[0].letters == 0 && chain[0].digits <= 3 &&
		!slices.ContainsFunc(chain[1:], func(w word) bool { return w.joiner != '-' || !w.isPlain() })
}

// isSum reports whether a chain is like 1,250.75.
func isSum(chain []word) bool {
	return len(chain) == 2 && chain[0].amount && chain[1].joiner == '.' && chain[1].letters == 0
}

// isDecimal reports whether a chain is like 123.25 or 0.125, and not like 2026.004417.
func isDecimal(chain []word) bool {
	return len(chain) == 2 && chain[1].joiner == '.' && chain[0].letters == 0 && chain[1].letters == 0 &&
		(chain[1].digits <= 2 || !isCode(chain))
}

// isCode reports whether a term names one thing, as a claim's number does, and a year or a sum doesn't.
func isCode(ws []word) bool {
	digits, letters := 0, 0
	for _, w := range ws {
		digits, letters = digits+int(w.digits), letters+int(w.letters)
		if w.amount {
			return false
		}
	}
	return digits >= 5 || digits >= 3 && letters > 0
}
