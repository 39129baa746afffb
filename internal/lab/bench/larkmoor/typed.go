package larkmoor

import (
	"math"
	"strconv"
	"strings"
)

// QueryKind is a kind of query in the typed workload.
type QueryKind uint8

// The kinds of query, with their shares. Those from ShortPaste on are noise, which only Paste makes.
const (
	FewWords     QueryKind = iota // 50%: one to three words
	Question                      // 20%: 8 to 60 words
	ClaimNumber                   // 10%
	Name                          // 10%
	Phrase                        // 6%: quoted, from a topic or from boilerplate
	CommonPhrase                  // 4%: quoted, of stop words and the commonest others
	ShortPaste                    // 30 very common words
	LongPaste                     // 500 common words

	// These are the costliest that we know of.

	CommonestWords  // the 16 commonest words that are not stop words
	StopWords       // the commonest stop words, and nothing else
	ScrambledPhrase // words that most chunks have, quoted in an order that hardly any has
	ManyPhrases     // eight common phrases, which hardly any chunk has together
	LongestText     // 64 KiB of prose
	QueryKinds
)

func (k QueryKind) String() string {
	return [...]string{
		"one to three words", "question", "claim number", "name", "phrase", "common phrase",
		"30 pasted words", "500 pasted words",
		"16 commonest words", "stop words", "scrambled phrase", "eight phrases", "64 KiB",
	}[k]
}

// IsNoise reports whether the kind is outside the workload's own mix.
func (k QueryKind) IsNoise() bool { return k >= ShortPaste }

// A TypedQuery is one search of the typed workload.
type TypedQuery struct {
	Kind QueryKind
	User uint32
	Text string
	// Claim is the one whose number is asked for, or NoClaim. Each of its documents has the number in its title.
	Claim uint32

	// A sixth of queries have one of these two.
	Filter map[string]string
	Ranges []Range
	// Each of these is set in about a tenth.
	Context, MaxPerDocument uint32
	// SecondPage says that the user goes on to the second page, if there is one.
	SecondPage bool
	// One search in twenty has one of these: a typo, or a stranger's name or rare word, which few users can see.
	Mistyped, HasStranger bool
	// In a run for a search box, a tenth ask for a count and two facets, and another tenth for the newest first.
	// A third tenth have operators, and typos make a fourth.
	Counted, Sorted, HasOperators bool
}

// listClaims sorts the claims by who would look for them.
func (w *World) listClaims() {
	w.claimsByHandler = map[Principal][]uint32{}
	for claim, folder := range w.ClaimFolders {
		handler, department := folder.Viewers[0], departmentOf(int(folder.Parent))
		w.claimsByHandler[handler] = append(w.claimsByHandler[handler], uint32(claim))
		w.claimsByDepartment[department] = append(w.claimsByDepartment[department], uint32(claim))
	}
}

// drawClaim picks a claim that the user handles, one of their department's, or any.
func (w *World) drawClaim(s *stream, user uint32) uint32 {
	claims := w.claimsByHandler[UserPrincipal(user)]
	if len(claims) == 0 || s.chance(0.5) {
		claims = w.claimsByDepartment[w.departments[user]]
	}
	if len(claims) == 0 || !s.chance(ownTopicShare) {
		return uint32(s.below(w.Claims))
	}
	return claims[s.below(len(claims))]
}

// TypedQuery makes search number i of a run. Query gives the same user, and a vector on the same topic.
func (w *World) TypedQuery(run, i uint64) TypedQuery {
	s := w.stream(forQuery, run, i, 0)
	user, topic := w.drawAsker(&s)
	c := composer{World: w, random: w.stream(forQuery, run, i, 2), topic: topic, claim: w.drawClaim(&s, user), own: stream(s.next())}
	q := TypedQuery{User: user, Claim: NoClaim}
	switch percentile := s.below(100); {
	case percentile < 50:
		q.Kind, q.Text = FewWords, c.fewWords(1+s.below(3))
	case percentile < 70:
		q.Kind, q.Text = Question, c.question(8+s.below(53))
	case percentile < 80:
		q.Kind, q.Text, q.Claim = ClaimNumber, string(appendClaimNumber(nil, c.claim)), c.claim
	case percentile < 90:
		q.Kind, q.Text = Name, string(w.appendClaimant(nil, c.claim))
	case percentile < 96:
		q.Kind, q.Text = Phrase, quote(c.phrase())
	default:
		q.Kind, q.Text = CommonPhrase, quote(c.commonPhrase())
	}
	q.Text = strings.TrimSpace(q.Text)
	q.drawOptions(&s)
	return q
}

// WithStranger replaces the last word of search number i with one that is in a few chunks of the corpus at most: one of
// the rarest surnames, or a word from far down the vocabulary.
func (w *World) WithStranger(run, i uint64, text string) string {
	s := w.stream(forQuery, run, i, 3)
	kept := []byte(text[:strings.LastIndexByte(text, ' ')+1])
	if s.chance(0.5) {
		return string(capitalise(appendMadeUp(kept, firstSurname+surnames/2+s.below(surnames/2)), len(kept)))
	}
	return string(appendMadeUp(kept, drawTail(&s, math.Pow(float64(w.Chunks), rareRankExponent)*rareRankFactor)))
}

// The rank from which words are in about ten chunks or fewer, as a function of the corpus's chunks.
const rareRankFactor, rareRankExponent = 25, 1 / (1 + tailExponent)

func (q *TypedQuery) drawOptions(s *stream) {
	year := s.below(len(Years) - 3)
	switch s.below(36) {
	case 0, 1:
		q.Filter = map[string]string{"line": Lines[s.below(len(Lines))]}
	case 2:
		q.Filter = map[string]string{"year": Years[year]}
	case 3: // two months, which have 1% of the documents
		month := 1 + s.below(8)
		q.Ranges = []Range{{"received", Years[year] + "-0" + strconv.Itoa(month) + "-01", Years[year] + "-0" + strconv.Itoa(month+1) + "-28"}}
	case 4, 5: // one year to four, with 5% each
		q.Ranges = []Range{{"received", Years[year] + "-01-01", Years[year+s.below(4)] + "-12-31"}}
	}
	if s.chance(0.1) {
		q.Context = uint32(1 + s.below(2))
	}
	if s.chance(0.1) {
		q.MaxPerDocument = uint32(1 + s.below(3))
	}
	q.SecondPage = s.below(9) == 0 // which makes second pages a tenth of all searches
}

// fewWords mixes the topic's terms with words that are as likely as they are in the corpus, so some are very common.
func (c *composer) fewWords(n int) string {
	return firstWords(n, nil, func(text []byte) []byte {
		if c.random.chance(0.6) {
			return append(text, c.language.drawTerm(&c.random, c.topic)...)
		}
		return c.language.appendWord(text, &c.random)
	})
}

func (c *composer) question(words int) string {
	return firstWords(words, []byte(questionOpenings[c.random.below(len(questionOpenings))]), c.appendPhrase) + "?"
}

// phrase is a topic's term with a word or two before it, or three to eight words of a sentence that recurs.
func (c *composer) phrase() string {
	s, l := &c.random, c.language
	if s.chance(0.5) {
		return l.leadIns.draw(s) + l.drawTerm(s, c.topic)
	}
	words := strings.Fields(l.boilerplate.draw(s))
	n := 3 + s.below(6)
	return strings.Join(words[s.below(len(words)-n+1):][:n], " ")
}

// commonPhrase is a set phrase, or common words that stand together only by chance, which is the costlier case.
func (c *composer) commonPhrase() string {
	s := &c.random
	if s.chance(0.5) {
		return commonPhrases[s.below(len(commonPhrases))]
	}
	words := []string{leadIns[s.below(10)]}
	for range 1 + s.below(3) {
		words = append(words, commonWords[s.below(20)])
	}
	return strings.Join(words, " ")
}

func quote(text string) string { return `"` + strings.TrimSpace(text) + `"` }

// firstWords grows a text until it has n words, and returns those.
func firstWords(n int, text []byte, grow func([]byte) []byte) string {
	for range n {
		text = grow(text)
	}
	return strings.Join(strings.Fields(string(text))[:n], " ")
}
