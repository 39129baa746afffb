package keyword

// A Code is one word of a Wording: its first byte, and above that its second, if it has one.
type Code uint16

// These are the codes that part a Wording's sections.
const (
	SectionCode Code = 0
	NameCode    Code = nameByte
)

// StopCodes is how many codes stand for stop words. They follow SectionCode.
func StopCodes() int { return len(stopWords) }

// AppendCodes appends the code of each word of the wording, and of each byte that parts its sections.
func (w Wording) AppendCodes(to []Code) []Code {
	for at := 0; at < len(w); {
		long := (Code(w[at]) + 256 - firstHashByte) >> 8
		to = append(to, Code(w[at])|Code(w[min(at+1, len(w)-1)])<<8&-long)
		at += 1 + int(long)
	}
	return to
}

// A WrittenWord is a word of a chunk's text, and the bytes in which it was written.
type WrittenWord struct {
	Term       Term
	Start, End int32
	Code       Code
}

// Text returns the current chunk's text, as it was given.
func (r *Reader) Text() string { return r.text }

// AppendWritten appends the words that the wording has after its first SectionCode, up to the next. They are in order, and
// don't overlap. If one character was read as several words, the later ones have no bytes.
func (r *Reader) AppendWritten(to []WrittenWord) []WrittenWord {
	t, end := &r.ofText, int32(0)
	for i := range t.words {
		w := &t.words[i]
		written := WrittenWord{Term: w.term, Start: w.start, End: w.end, Code: Code(w.code.stem) | Code(w.code.form)<<8}
		if len(t.edits) > 0 {
			written.Start, written.End = int32(t.writtenStart(w.start)), int32(t.writtenEnd(w.end))
		}
		written.Start = max(written.Start, end)
		written.End = max(written.End, written.Start)
		to, end = append(to, written), written.End
	}
	return to
}
