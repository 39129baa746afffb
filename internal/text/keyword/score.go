package keyword

import (
	"bytes"
	"slices"
)

// journal/the-word-as-typed.md has the measurements of titles and forms.
//
// The formula is BM25 with the usual k1 for passages, in which the title is one more occurrence. It has these additions.
const (
	saturation = float32(0.9)  // BM25's k1
	lengthPull = float32(0.75) // BM25's b
	// titleShare is what a term earns besides by being in the title, where endless occurrences would earn 1.
	titleShare = float32(0.2)
	// titleAloneShare is the share of one occurrence that a term earns where only the title has it, for each term of a short
	// query. A title says the same of all its document's chunks, so they would bury the one that has the word. In a long
	// query the other words tell them apart, and the title counts in full. But a chunk whose text has none of them keeps
	// only wordlessShare of its points.
	titleAloneShare, wordlessShare = float32(0.2), float32(0.4)
	// wholeShare is what an identifier earns besides by being whole. One that is only a part of another earns less than that.
	wholeShare = float32(0.5)
	// otherFormLoss is the share of its points that a term loses where a chunk lacks it as it was typed, divided among the
	// terms of a short query. A lone term keeps only loneOtherForm, so that other forms come after the word itself however often
	// they stand. A long query is a question, whose answer is as likely to have another form. So there a term keeps
	// longOtherForm, which only orders chunks that are otherwise alike.
	otherFormLoss, loneOtherForm, longOtherForm = float32(0.5), float32(0.2), float32(255.0 / 256)
	// apartShare is the most that a word of a name keeps in a chunk that lacks the stop word beside it, as "Wei Lin" does.
	apartShare = loneOtherForm
	// adjacentShare is what two terms earn by standing together as they do in the query, as a share of the lesser.
	adjacentShare = float32(0.2)
	// identifierBoost puts the chunk with a claim's number ahead of those with the query's other words.
	identifierBoost = float32(3)
	// In a query with stand-ins, a chunk that has any of the words that were typed earns typedPoints besides. One that has none
	// has its points divided by standInDivisor, so it comes after them all, even once their age has halved theirs.
	typedPoints, standInDivisor = fullPoints / 16, 32
)

// mostAdjacent is the most terms, other than stop words, of a short query. Its words earn by standing together, which
// tells a name from its parts. In longer queries that doesn't improve the ranking, and it is costly: see
// journal/postings-without-decoding.md.
const mostAdjacent = 4

// leastSentence is the words, stop words included, from which a query of several terms is a question, and so is long.
const leastSentence = 2*mostAdjacent + 1

// Points measure a score in whole numbers, whose sum doesn't depend on the order of adding.
type Points int32

// fullPoints is a score of 1, which no chunk quite reaches. A float32 holds every lesser number exactly.
const fullPoints = 1 << 24

// roundingPoints is what a bound allows for the rounding of floats.
const roundingPoints = 4

// Score returns the points as a share of the most that the query allows.
func (p Points) Score() float32 { return float32(p) / fullPoints }

// PointsFor returns the most points that every score from the given one up reaches.
func PointsFor(score float32) Points { return Points(min(max(score, 0), 1) * fullPoints) }

// A Scorer scores chunks for one query under one set of weights. It is immutable.
type Scorer struct {
	// Query has only the terms that the weights keep.
	*Query
	worth []worth // by term
	pairs []pair
	// typed has a bit for each term that has a typedForm, and keptByOtherForm is what it keeps in a chunk that lacks that.
	typed           uint16
	keptByOtherForm float32
	short           bool
	// mixed says that it has both stand-ins and terms that were typed.
	mixed bool
	mean  Length
	// damping is BM25's k1 × (1 - b + b × length / mean length), by Length.
	damping [256]float32
	// emphasis scales k1 and titleShare, and so all that a chunk earns by more than having the words.
	emphasis float32
	// likeness is what a similarity of 1 adds to a score.
	likeness float32
}

// A worth is the most that a term earns in each way.
type worth struct {
	text, whole float32
	// titleAlone takes the place of all the others where only the title has the term, unless it is zero.
	titleAlone float32
	title      Points
	// adjacent is its half of the pairs that it is in, and typedPoints if it can earn those.
	adjacent Points
}

// A pair is two terms that earn points by standing together.
type pair struct {
	first, second int
	points        Points
}

// Scorer returns nil if the weights are not those of the query.
func (q *Query) Scorer(weights Weights) *Scorer {
	if len(weights) != 1+len(q.Terms) || weights[0] == 0 {
		return nil
	}
	kept, keptWeights := q.cut(weights)
	s := &Scorer{Query: kept, mean: Length(weights[0])}
	boosted := make([]float32, len(kept.Terms))
	for i := range kept.Terms {
		boosted[i] = kept.Terms[i].boost() * float32(keptWeights[i])
	}
	s.shareOut(boosted)
	mean := float32(s.mean.Words())
	for l := range s.damping {
		s.damping[l] = s.emphasis * dampingOf(Length(l), mean)
	}
	return s
}

func dampingOf(length Length, meanWords float32) float32 {
	// The conversions keep a compiler from fusing two roundings into one, as some machines could and others not.
	return saturation * (1 - lengthPull + float32(lengthPull*(float32(length.Words())/meanWords)))
}

// cut returns the query with only the terms that weigh something, and their weights.
func (q *Query) cut(weights Weights) (kept *Query, keptWeights []byte) {
	count := len(q.Terms) - bytes.Count(weights[1:], []byte{0})
	if count == len(q.Terms) {
		return q, weights[1:]
	}
	kept = new(*q)
	kept.Terms, keptWeights = make([]QueryTerm, 0, count), make([]byte, 0, count)
	for i, t := range q.Terms {
		if weights[1+i] > 0 {
			kept.Terms, keptWeights = append(kept.Terms, t), append(keptWeights, weights[1+i])
		}
	}
	return kept, keptWeights
}

func (t *QueryTerm) boost() float32 {
	boost := float32(1)
	if t.code {
		boost = identifierBoost
	}
	if t.half {
		boost /= 2
	}
	return boost
}

func (t *QueryTerm) titleShare(emphasis float32) float32 {
	if t.code {
		return 1 // the document that is named for it goes before any that cites it
	}
	return float32(emphasis * titleShare)
}

func (t *QueryTerm) wholeShare() float32 {
	switch {
	case t.code:
		return 2 * wholeShare // a claim with a suffix still goes before the query's other words
	case t.joined:
		return wholeShare
	}
	return 0
}

// shareOut divides the full points among the terms, by their weights.
func (s *Scorer) shareOut(weights []float32) {
	if len(s.Terms) == 0 {
		s.emphasis, s.likeness = 1, 1 // nothing else orders the chunks
		return
	}
	telling, isSentence := 0, false
	for _, t := range s.Terms {
		if !t.stop && !t.isSynonym() {
			telling++
		}
		isSentence = isSentence || t.inSentence
	}
	s.short = telling <= 1 || telling <= mostAdjacent && !isSentence
	s.emphasis = s.emphasisOf(telling)
	var total float32
	for i, t := range s.Terms {
		total += float32(weights[i] * (1 + t.titleShare(s.emphasis) + t.wholeShare() + adjacentShare))
	}
	unit := fullPoints / total
	if s.mixed = s.isMixed(); s.mixed {
		unit = (fullPoints - typedPoints) / total
	}
	s.worth, s.keptByOtherForm = make([]worth, len(s.Terms)), keptByOtherForm(telling, s.short)
	for i, t := range s.Terms {
		w := &s.worth[i]
		w.text = unit * weights[i]
		w.title = Points(t.titleShare(s.emphasis) * w.text)
		w.whole = t.wholeShare() * w.text
		if s.short && !t.code {
			w.titleAlone = titleAloneShare * float32(max(1, telling)) * w.text
		}
		if t.typed != (typedForm{}) && i < KeptTerms {
			s.typed |= 1 << i
		}
		if s.mixed && !t.standIn {
			w.adjacent += typedPoints
		}
		s.likeness += s.likenessOf(t, w)
		if telling > mostAdjacent || t.nextStem == 0 {
			continue
		}
		if next := s.find(t.follower); next >= 0 {
			half := Points(adjacentShare / 2 * unit * min(weights[i], weights[next]))
			s.pairs = append(s.pairs, pair{first: i, second: next, points: 2 * half})
			w.adjacent += half
			s.worth[next].adjacent += half
		}
	}
}

func keptByOtherForm(terms int, isShort bool) float32 {
	switch {
	case !isShort:
		return longOtherForm
	case terms == 1:
		return loneOtherForm
	}
	return 1 - otherFormLoss/float32(max(1, terms))
}

func (s *Scorer) earned(term int, p Posting, length Length) Points {
	w, times := &s.worth[term], p.times()
	switch {
	case p == onlyInPart:
		return Points(w.whole / (1 + s.damping[length]))
	case p == inTitle && w.titleAlone > 0:
		return Points(w.titleAlone / (1 + s.damping[length]))
	}
	return Points(w.whole) + Points(w.text*times/(times+s.damping[length])) + w.title*Points(p&inTitle)
}

// MeanLength is the length that the weights take for usual.
func (s *Scorer) MeanLength() Length { return s.mean }

// AtMost bounds what a term adds to the points of a chunk that is no shorter than the given length.
func (s *Scorer) AtMost(term int, p Posting, length Length) Points {
	if p == 0 {
		return 0
	}
	return s.earned(term, p, length) + s.worth[term].adjacent + roundingPoints
}

// Stretch returns a factor which makes bounds for one length hold for a shorter one.
func (s *Scorer) Stretch(length, shorter Length) float32 {
	return (1 + s.damping[length]) / (1 + s.damping[shorter])
}

// A Sum is what the postings say of a chunk. Its wording may add to that, take from it, or show that it lacks a phrase.
type Sum struct {
	points, more Points
	typed        uint64 // the postings of the terms that have a typedForm, four bits each
	pairs        uint8  // a bit for each pair of which it has both terms
	length       Length
	// standsIn says that it has only the stand-ins of a mixed query.
	standsIn bool
}

// AtMost returns the most points that the chunk may have.
func (u Sum) AtMost() Points { return u.kept(u.points + u.more) }

func (u Sum) kept(points Points) Points {
	if u.standsIn {
		return max(1, points/standInDivisor)
	}
	return points
}

// Add sums up a chunk that has the given posting for each term, and reports whether it may match.
func (s *Scorer) Add(postings []Posting, length Length) (sum Sum, ok bool) {
	sum.length = length
	wordless := !s.short
	for i, p := range postings {
		if p != 0 {
			sum.points, ok = sum.points+s.earned(i, p, length), true
			sum.typed |= uint64(p) * uint64(s.typed>>i&1) << (4 * i)
			wordless = wordless && p == inTitle && !s.Terms[i].code
		} else if s.Terms[i].Required {
			return Sum{}, false
		}
	}
	if wordless {
		sum.points = Points(wordlessShare * float32(sum.points))
	}
	if s.mixed {
		if sum.standsIn = !s.hasTyped(postings); !sum.standsIn {
			sum.points += typedPoints
		}
	}
	for i, p := range s.pairs {
		if postings[p.first] != 0 && postings[p.second] != 0 {
			sum.more, sum.pairs = sum.more+p.points, sum.pairs|1<<i
		}
	}
	return sum, ok
}

// NeedsWording reports whether Finish will read the chunk's wording.
func (s *Scorer) NeedsWording(sum Sum) bool {
	return sum.pairs != 0 || sum.typed != 0 || s.HasPhrases()
}

// Finish returns the points of a chunk, and whether it may match. It does match, unless the query has phrases.
func (s *Scorer) Finish(sum Sum, w Wording) (points Points, ok bool) {
	if !s.MayHavePhrases(w) {
		return 0, false
	}
	for i, p := range s.pairs {
		if t := &s.Terms[p.first]; sum.pairs>>i&1 != 0 && w.hasPair(t.lastStem, t.nextStem) {
			sum.points += p.points
		}
	}
	for i, rest := 0, sum.typed; rest != 0; i, rest = i+1, rest/Postings {
		if p := Posting(rest % Postings); p != 0 {
			sum.points -= s.lostToOtherForms(i, p, sum.length, w)
		}
	}
	return sum.kept(sum.points), true
}

// lostToOtherForms returns how much of what a term has earned it loses in a chunk with a wording.
func (s *Scorer) lostToOtherForms(term int, p Posting, length Length, w Wording) Points {
	if p != inTitle { // the title's form says nothing of those in the text
		w = w[bytes.IndexByte(w, 0)+1:]
	}
	earned := s.earned(term, p, length)
	kept, share, typed := earned, s.keptByOtherForm, s.Terms[term].typed
	if !s.short {
		typed = typedForm{word: typed.word}
	}
	if typed.named {
		share = min(share, apartShare)
	}
	for range typed.lacksIn(w) {
		kept = Points(share * float32(kept))
	}
	return earned - kept
}

// Score scores the reader's chunk from its text, and reports whether it matches.
func (s *Scorer) Score(r *Reader) (Points, bool) {
	r.tallies = append(r.tallies[:0], make([]Tally, len(s.Terms))...)
	for term, one := range r.Terms {
		if i := s.find(term); i >= 0 {
			r.tallies[i].Add(one)
		}
	}
	for _, own := range r.identifiers() {
		if i := s.find(own.term); i >= 0 {
			r.tallies[i].Add(inTitle)
		}
	}
	r.postings = slices.Grow(r.postings[:0], len(s.Terms))
	for _, t := range r.tallies {
		r.postings = append(r.postings, t.Posting())
	}
	if s.Condition != nil {
		if !s.Condition.holds(r, false) {
			return 0, false
		}
		s.addOperators(r)
	}
	sum, ok := s.Add(r.postings, r.Length())
	if !ok || !s.PhrasesIn(r) {
		return 0, false
	}
	if s.NeedsWording(sum) {
		r.wording = r.AppendWording(r.wording[:0])
	}
	return s.Finish(sum, r.wording)
}

// addOperators sets the reader's postings of the terms that only a query with operators has.
func (s *Scorer) addOperators(r *Reader) {
	if i := s.find(AnyChunk); i >= 0 {
		r.postings[i] = Listed.Posting()
	}
	for c := range s.Condition.All() {
		if i := s.find(c.Term); i >= 0 && c.Test == HasPrefix {
			r.postings[i] = c.prefixPosting(r)
		}
	}
}
