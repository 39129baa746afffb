package keyword

import "math/bits"

// A Tally counts one term in one chunk. It is twice the times that the text has the term, plus one if the title has it,
// plus inPart if either has it as a part of a longer identifier.
type Tally uint8

const (
	inTitle = 1
	inText  = 2
	inPart  = 32 * inText
)

// Listed is the tally of a term that only says which chunks have it, such as AnyChunk.
const Listed Tally = inTitle

// Add counts one more occurrence, as Reader.Terms gave it.
func (t *Tally) Add(more Tally) {
	if more != inText {
		*t |= more
	} else if *t%inPart+inText < inPart {
		*t += inText
	}
}

// A Posting is a Tally in four bits, and all that scoring needs to know of one term in one chunk. From five times up,
// where one more hardly changes a score, the count is rounded. An absent term's posting is zero.
type Posting uint8

// Postings is the number of different postings.
const Postings = 16

// onlyInPart is the posting of an identifier that a chunk has only as a part of longer ones. It takes the place of
// a rare one, the title and about eight times in the text, which is rounded down to the next.
const onlyInPart Posting = 6*inText | inTitle

// These lead from the times in a text to the upper three bits of a posting, and back.
var (
	stepOfTimes = [32]Posting{0, 1, 2, 3, 4, 5, 5, 6, 6, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7}
	timesOfStep = [Postings / 2]float32{0, 1, 2, 3, 4, 5.5, 8, 12}
)

// Posting rounds the tally.
func (t Tally) Posting() Posting {
	if t == inPart {
		return onlyInPart
	}
	p := stepOfTimes[t/inText%32]*inText | Posting(t&inTitle)
	if p == onlyInPart {
		return p - inText
	}
	return p
}

// IsOnlyInPart reports whether the chunk has the term only as a part of longer identifiers.
func (p Posting) IsOnlyInPart() bool { return p == onlyInPart }

// InLabel reports whether the title or the metadata has the term.
func (p Posting) InLabel() bool { return p&inTitle != 0 && p != onlyInPart }

// InText reports whether the chunk's own text may have the term.
func (p Posting) InText() bool { return p&^inTitle != 0 }

// WithLabel returns the posting of a chunk whose metadata has the term too.
func (p Posting) WithLabel() Posting {
	if p == onlyInPart {
		return inTitle
	}
	return p.Join(inTitle)
}

// times counts the title as one more occurrence.
func (p Posting) times() float32 { return timesOfStep[p%Postings/inText] + float32(p&inTitle) }

// A Length is a number of words, exact up to 32, and from there to within a sixteenth.
type Length uint8

func lengthOf(words int) Length {
	shift := max(0, bits.Len(uint(words))-5)
	return Length(min(16*shift+words>>shift, 255))
}

// Words returns the least number of words that has the length.
func (l Length) Words() int {
	shift := max(0, int(l)/16-1)
	return (int(l) - 16*shift) << shift
}
