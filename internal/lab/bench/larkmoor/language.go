package larkmoor

import (
	"math"
	"strings"
)

// This file has the typed workload's stock of words and expressions, and prose.go composes text from it. The shares in
// both are fitted to real contracts and abstracts, which TestTypedTextHasTheStatisticsOfProse holds them to.

const (
	// Words up to kneeRank follow Zipf's law, and rarer ones fall off faster, so the vocabulary grows with about the
	// 0.55th power of the corpus and never stops.
	kneeRank, headOffset = 900, 8
	tailShare            = 0.19
	tailExponent         = 0.8
	// listedRanks is how many words are spelled in advance.
	listedRanks = 1 << 14

	collocationCount = 8000
	// A topic has termsPerTopic terms of its own, and a document ownWords words that it keeps using.
	termsPerTopic, ownWords = 96, 20
)

var (
	// commonWords are the commonest but for stop words, in order.
	commonWords = strings.Fields(`any claim policy not insured loss such insurer other damage all under party period cover
		notice days property liability written amount date terms report payment including time event premium provided
		third costs before risk right section limit value premises without schedule settlement within each after water
		repair year business information required excess following vehicle reasonable made condition fire flood theft
		storm adjuster reserve recovery counsel broker warranty renewal cargo vessel contents injury invoice estimate`)

	// leadIns go before a word or a term. Those that come first are the commonest.
	leadIns = strings.Split(`the,of,to,and,of the,or,in,a,for,shall,by,to the,is,with,this,in the,and the,that,as,be,on,`+
		`of this,by the,its,of a,for the,shall be,are,at,from,an,will,with the,which,on the,may,to be,that the,has,if,`+
		`was,from the,has been,it is,have,in a,their,were,as a,at the,we,into,but,these,there is,would,they,who,when`, ",")

	// commonPhrases are the commonest collocations, in order.
	commonPhrases = strings.Split(`of this policy,the insured party,in the event of,any other,the date of,shall not be,`+
		`in accordance with the,subject to the terms,loss or damage,the right to,written notice,in respect of any,`+
		`third party,the period of cover,from time to time,to the extent that,on behalf of the,as a result of,`+
		`but not limited to,in whole or in part,the amount of the claim,at any time`, ",")

	questionOpenings = strings.Split("what is,does,how do we,when is,can,is there,why was,who may,find,which", ",")
)

// A table has each expression as often as it is common, so that a draw is one look-up. Each starts with a space.
type table []string

func newTable(size int, list []string, weight func(rank int) float64) table {
	t, weights := make(table, size), weighted(len(list), weight)
	for i := range t {
		t[i] = list[weights.Draw((float64(i)+0.5)/float64(size))]
	}
	return t
}

func (t table) draw(s *stream) string { return t[s.below(len(t))] }

// zipfFrom is Zipf's law with a head that is the flatter, the greater the offset.
func zipfFrom(offset float64) func(rank int) float64 {
	return func(rank int) float64 { return 1 / (float64(rank) + offset) }
}

type language struct {
	words                       []string // by rank
	head, leadIns, collocations table
	terms                       []string // by topic, and then rank
	// boilerplate has whole sentences that recur all over the corpus.
	boilerplate table
}

func (w *World) makeLanguage() *language {
	s, l := w.stream(forLanguage, 0, 0, 0), &language{words: make([]string, listedRanks)}
	for rank := copy(l.words, spaced(commonWords)); rank < listedRanks; rank++ {
		l.words[rank] = string(appendMadeUp([]byte{' '}, rank))
	}
	l.head = newTable(1<<14, l.words[:kneeRank], zipfFrom(headOffset))
	l.leadIns = newTable(1<<10, spaced(leadIns), zipfFrom(3))

	collocations := make([]string, collocationCount)
	for i := copy(collocations, spaced(commonPhrases)); i < len(collocations); i++ {
		collocations[i] = l.makeCollocation(&s)
	}
	l.collocations = newTable(1<<15, collocations, zipfFrom(12))

	l.terms = make([]string, topics*termsPerTopic)
	for i := range l.terms {
		term := l.appendTelling(nil, &s)
		if s.chance(0.4) {
			term = l.appendWord(term, &s)
		}
		l.terms[i] = string(term)
	}

	sentences := make([]string, templates)
	for i := range sentences {
		for range 4 + s.below(5) {
			sentences[i] += l.collocations.draw(&s)
		}
	}
	l.boilerplate = newTable(1<<13, sentences, zipfFrom(5))
	return l
}

func spaced(list []string) []string {
	out := make([]string, len(list))
	for i, text := range list {
		out[i] = " " + text
	}
	return out
}

// makeCollocation joins two or three words, and their stop words.
func (l *language) makeCollocation(s *stream) string {
	var text []byte
	for range 2 + s.below(2) {
		if s.chance(0.5) {
			text = append(text, l.leadIns.draw(s)...)
		}
		text = l.appendWord(text, s)
	}
	return string(text)
}

// appendWord appends a space and any word but a stop word. Some are plurals, which only stemming finds.
func (l *language) appendWord(dst []byte, s *stream) []byte {
	switch x := s.float(); {
	case x < tailShare:
		return l.appendRank(dst, drawTail(s, kneeRank))
	case x > 0.97:
		return append(append(dst, l.head.draw(s)...), 's')
	}
	return append(dst, l.head.draw(s)...)
}

// appendTelling appends a space and a word that is rare enough to tell topics apart.
func (l *language) appendTelling(dst []byte, s *stream) []byte {
	return l.appendRank(dst, drawTail(s, kneeRank/2)-kneeRank/2+len(commonWords))
}

// drawTail draws a rank from the given one up, by a power law.
func drawTail(s *stream, least float64) int {
	return int(min(least*math.Pow(1-s.float(), -1/tailExponent), math.MaxInt32))
}

func (l *language) appendRank(dst []byte, rank int) []byte {
	if rank < len(l.words) {
		return append(dst, l.words[rank]...)
	}
	return appendMadeUp(append(dst, ' '), rank)
}

// appendMadeUp spells a number as a word of three syllables or more. No two numbers share a word, or a stem.
func appendMadeUp(dst []byte, number int) []byte {
	const consonants, vowels, endings = "bcdfghlmnprstvwk", "aeiou", "bkmpx"
	const syllables = len(consonants) * len(vowels)
	syllable := 0
	for i, rest := 0, number; i < 3 || rest > 0; i, rest = i+1, rest/syllables {
		syllable = (rest%syllables + 37*syllable + 11*i) % syllables // so that neighbours differ in every syllable
		dst = append(dst, consonants[syllable%len(consonants)], vowels[syllable/len(consonants)])
	}
	return append(dst, endings[number%len(endings)])
}

// drawSkewed draws a number below n, of which the first are the likeliest by far.
func drawSkewed(s *stream, n int) int {
	x := s.float()
	return int(x * x * x * float64(n))
}

// drawTerm draws one or two words that belong to a topic.
func (l *language) drawTerm(s *stream, topic int) string {
	return l.terms[topic*termsPerTopic+drawSkewed(s, termsPerTopic)]
}
