package larkmoor

import (
	"strconv"
	"unicode"
)

// Names are made-up words from ranges that ordinary words hardly reach.
const (
	firstGivenName, givenNames = 20_000_000, 2000
	firstSurname, surnames     = 21_000_000, 200_000
)

// A composer writes one text of the typed workload. Every piece that it appends starts with a space.
type composer struct {
	*World
	random stream
	topic  int
	claim  uint32
	// own starts the streams of the words that the document keeps using.
	own stream
}

func (w *World) composerOf(doc uint32, random stream) composer {
	return composer{World: w, random: random, topic: w.topicOf(doc), claim: w.ClaimOf(doc), own: w.stream(forLanguage, 1, uint64(doc), 0)}
}

// appendPassage appends about 600 to 1,400 bytes. A chunk whose vector is a near copy of a clause has mostly that
// clause's text too.
func (w *World) appendPassage(dst []byte, doc uint32, edition uint64, chunk uint32) []byte {
	c := w.composerOf(doc, w.stream(forText, uint64(doc), edition, uint64(chunk)))
	start := len(dst)
	end := start + 590 + c.random.below(790)
	if s := w.stream(forVector, uint64(doc), edition, uint64(chunk)); s.chance(boilerplateShare) && chunk > 0 {
		clause := w.composerOf(uint32(s.below(templates)), 0)
		clause.random = ^clause.own
		dst = clause.appendSentences(dst, start+850)
		end = len(dst) + 120
	}
	dst = c.appendSentences(dst, end)
	return append(dst[:start], dst[start+1:]...) // without the first space
}

// appendSentences appends until dst is at least end bytes long, and at most a phrase longer.
func (c *composer) appendSentences(dst []byte, end int) []byte {
	s := &c.random
	for len(dst) < end {
		start := len(dst)
		if sentence := c.language.boilerplate.draw(s); s.chance(0.08) && start+len(sentence) < end {
			dst = append(dst, sentence...)
		} else {
			for stop := min(end, start+60+s.below(240)); len(dst) < stop; {
				if len(dst) > start && s.chance(0.1) {
					dst = append(dst, ',')
				}
				dst = c.appendPhrase(dst)
			}
		}
		dst = append(capitalise(dst, start+1), '.')
	}
	return dst
}

func capitalise(text []byte, at int) []byte {
	text[at] = byte(unicode.ToUpper(rune(text[at])))
	return text
}

// appendPhrase appends a collocation, or else a word, term, name or number, mostly after some stop words.
func (c *composer) appendPhrase(dst []byte) []byte {
	s, l := &c.random, c.language
	permille := s.below(1000)
	if permille < 250 {
		return append(dst, l.collocations.draw(s)...)
	}
	if s.chance(0.57) {
		dst = append(dst, l.leadIns.draw(s)...)
	}
	switch {
	case permille < 480:
		return l.appendWord(dst, s)
	case permille < 680:
		return append(dst, l.drawTerm(s, c.topic)...)
	case permille < 975:
		own := c.own + stream(drawSkewed(s, ownWords))<<32
		return l.appendWord(dst, &own)
	case permille < 982:
		return c.appendClaimant(dst, c.claim)
	case permille < 983:
		return c.appendClaimant(dst, uint32(s.below(c.Claims)))
	case permille < 984: // a citation, mostly of the document's own claim
		if s.chance(0.3) {
			return appendClaimNumber(dst, uint32(s.below(c.Claims)))
		}
		return appendClaimNumber(dst, c.claim)
	case permille < 986:
		dst = strconv.AppendInt(append(dst, " $"...), int64(1+drawSkewed(s, 999)), 10)
		return strconv.AppendInt(append(dst, ','), int64(100+10*s.below(90)), 10)
	}
	return strconv.AppendInt(append(dst, ' '), int64(1+drawSkewed(s, 200)), 10)
}

// appendClaimNumber appends a number such as CLM-2019-1004417.
func appendClaimNumber(dst []byte, claim uint32) []byte {
	dst = append(append(dst, " CLM-"...), Years[int(claim)%len(Years)]...)
	return strconv.AppendInt(append(dst, '-'), 1_000_000+int64(claim), 10)
}

// appendClaimant appends a given name and a surname, each of which many other claimants may have.
func (w *World) appendClaimant(dst []byte, claim uint32) []byte {
	s := w.stream(forLanguage, 2, uint64(claim), 0)
	for _, number := range [...]int{firstGivenName + drawSkewed(&s, givenNames), firstSurname + drawSkewed(&s, surnames)} {
		dst = capitalise(appendMadeUp(append(dst, ' '), number), len(dst)+1)
	}
	return dst
}

// typedTitle names the kind of document, its subject, the claimant and the claim.
func (w *World) typedTitle(doc uint32) string {
	c := w.composerOf(doc, w.stream(forLanguage, 3, uint64(doc), 0))
	title := append(make([]byte, 0, 96), fileKinds[c.random.below(len(fileKinds))]...)
	title = append(append(title, " on"...), w.language.drawTerm(&c.random, c.topic)...)
	title = w.appendClaimant(append(title, " for"...), c.claim)
	return string(capitalise(appendClaimNumber(append(title, ','), c.claim), 0))
}
