package keyword

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// stopList has the words that are left out of a query that has other words, except in its phrases. They are those that only
// make a question a sentence. Words such as "before", "without" and "not" are kept, since clauses turn on them.
// Each has its byte in a Wording, so a change needs a new version of the postings' format.
var stopList = strings.Fields(`a an the and or but if so than then that this these those there
		am is are was were be been being do does did has have had can could may might must shall should will would
		i me my we us our you your he him his she her it its they them their s t
		what when where which who whom whose why how about as at by for from in into of on to with`)

// stopWords has the byte of each stop word.
var stopWords = func() map[string]uint8 {
	codes := map[string]uint8{}
	for _, word := range stopList {
		codes[word] = uint8(1 + len(codes))
	}
	return codes
}()

var (
	// subjects are the stop words that follow the verb of a question, as in "May I" and "Will the".
	subjects = strings.Fields("i we you he she it they there a an the this that these those my our your his her its their")
	// alsoNames are the stop words that people are called, once their accents are gone.
	alsoNames = strings.Fields("am an be can do he her me my she so than to you")
	// beforeNouns are the stop words that no verb like "may" follows.
	beforeNouns = strings.Fields("a the my our your his her their in of by for from to")
)

// A spelling is how a query's words are written, which tells a stop word from a name that has the same letters.
type spelling struct {
	text  string
	words []word
	// shouted says that all letters are capitals, and titled that all words start with one.
	shouted, titled bool
	// brief says that there are a few words, and one stop word among them at most, so the query is hardly a sentence.
	brief bool
}

func newSpelling(text string, ws []word) spelling {
	startsSmall := func(w word) bool { return unicode.IsLower(firstRune(text[w.start:])) }
	firstStop := slices.IndexFunc(ws, isStop)
	return spelling{
		text: text, words: ws, shouted: text == strings.ToUpper(text), titled: !slices.ContainsFunc(ws, startsSmall),
		brief: len(ws) <= mostAdjacent && !slices.ContainsFunc(ws[firstStop+1:], isStop),
	}
}

func isStop(w word) bool { return w.stop }

// mayBeName reports whether there is a stop word at a position that may belong to a name all the same, as in "wei he" or
// "vitamin a". It matches nothing, but a chunk earns by having it in the same place.
func (s spelling) mayBeName(i int) bool {
	if i < 0 || i >= len(s.words) || !s.words[i].stop || s.endsWord(i) || strings.EqualFold(s.word(i), "the") {
		return false
	}
	return s.brief
}

// areOneName reports whether a stop word surely makes one name with the word at a position beside it, as in "Wei He",
// "Schedule A" or "opt-in".
func (s spelling) areOneName(i, stop int) bool {
	if stop < 0 || stop >= len(s.words) || !s.words[stop].stop || s.endsWord(stop) {
		return false
	}
	first, second := &s.words[min(i, stop)], &s.words[max(i, stop)]
	return second.joiner == '-' ||
		s.text[first.end:second.start] == " " && unicode.IsUpper(firstRune(s.word(i))) && s.namesSomething(stop)
}

// endsWord reports whether the word at a position is only the end of one, as in "insurer's".
func (s spelling) endsWord(i int) bool {
	return s.words[i].letters == 1 && strings.HasSuffix(s.text[:s.words[i].start], "'")
}

// isName reports whether there is a word at a position that is written as a part of a person's name would be.
func (s spelling) isName(i int) bool {
	if i < 0 || i >= len(s.words) || s.words[i].digits > 0 || !unicode.IsUpper(firstRune(s.word(i))) {
		return false
	}
	return !s.words[i].stop || slices.Contains(alsoNames, strings.ToLower(s.word(i)))
}

// namesSomething reports whether the stop word at a position is a noun, as in "IT policy", "due in May" or "Schedule A".
func (s spelling) namesSomething(i int) bool {
	written := s.word(i)
	capital := unicode.IsUpper(firstRune(written))
	switch folded := strings.ToLower(written); {
	case written == "AND" || written == "OR" || written == "NOT":
		return false
	case stopWords[folded] == 0: // it has accents, as Đỗ does
		return true
	case len(written) > 1 && written == strings.ToUpper(written) && !s.shouted:
		return true
	case s.isPartOfName(i):
		return true
	case folded == "may" || folded == "will":
		if s.startsSentence(i) {
			return capital && !slices.Contains(subjects, strings.ToLower(s.word(i+1))) || leadingDigits(s.word(i+1)) > 0
		}
		return capital || slices.Contains(beforeNouns, strings.ToLower(s.word(i-1))) || leadingDigits(s.word(i+1)) > 0
	case !capital || s.startsSentence(i):
		return false
	case s.endsName(i):
		return true
	case written == "I" || len(written) == 1 && s.titled:
		return !s.words[i-1].stop && unicode.IsUpper(firstRune(s.word(i-1))) && s.text[s.words[i-1].end:s.words[i].start] == " "
	}
	return !s.titled
}

// endsName reports whether the word at a position follows a name, and is the last of a few. No heading ends as "Kim In" does.
func (s spelling) endsName(i int) bool {
	return s.brief && !s.shouted && i == len(s.words)-1 && s.isName(i-1)
}

// isPartOfName reports whether the stop word at a position belongs to the word beside it, as in "Wei He", "Jae-in" or "A-frame".
func (s spelling) isPartOfName(i int) bool {
	if s.words[i].letters == 1 {
		return i+1 < len(s.words) && s.words[i+1].joiner == '-' && !s.endsWord(i)
	}
	if s.words[i].joiner == '-' && s.isName(i-1) && !s.shouted || i+1 < len(s.words) && s.words[i+1].joiner == '-' && s.isName(i) {
		return true
	}
	return s.isName(i) && (s.isName(i-1) || s.isName(i+1)) && (!s.shouted || len(s.words) <= mostAdjacent)
}

// word returns the word at a position as it is written, or nothing if the query ends before it.
func (s spelling) word(i int) string {
	if i >= len(s.words) {
		return ""
	}
	return s.text[s.words[i].start:s.words[i].end]
}

func (s spelling) startsSentence(i int) bool {
	return i == 0 || strings.ContainsAny(s.text[s.words[i-1].end:s.words[i].start], ".?!:\n")
}

func firstRune(text string) rune {
	r, _ := utf8.DecodeRuneInString(text)
	return r
}
