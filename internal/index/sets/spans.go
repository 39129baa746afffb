package sets

// A SpanSet gathers spans in any order, and is reused from search to search. Unlike a bitmap, it costs what it holds,
// however large the numbers are.
type SpanSet struct {
	Spans, spare []Span
}

// Normalize sorts the spans, all below size, and joins those that touch.
func (s *SpanSet) Normalize(size int) { s.Spans, s.spare = normalize(s.Spans, s.spare, size) }

// Has needs the set to be normal.
func (s *SpanSet) Has(number uint32) bool { return Covers(s.Spans, number) }

// Covers reports whether one of some sorted, disjoint spans has a number.
func Covers(spans []Span, number uint32) bool {
	if len(spans) == 0 {
		return false
	}
	at := 0
	for n := len(spans); n > 1; n -= n / 2 {
		// This steps on if the span starts by the number. A branch here would be mispredicted half of the time.
		at += n / 2 &^ int((int64(number)-int64(spans[at+n/2].Start))>>63)
	}
	return spans[at].Start <= number && number < spans[at].End
}

// AppendDifference appends the parts of some sorted, disjoint spans that lie outside some others.
func AppendDifference(to, spans, others []Span) []Span {
	for _, rest := range spans {
		for ; len(others) > 0 && others[0].Start < rest.End; others = others[1:] {
			if rest.Start < others[0].Start {
				to = append(to, Span{Start: rest.Start, End: others[0].Start})
			}
			if rest.Start = max(rest.Start, others[0].End); rest.Start >= rest.End {
				break
			}
		}
		if rest.Start < rest.End {
			to = append(to, rest)
		}
	}
	return to
}
