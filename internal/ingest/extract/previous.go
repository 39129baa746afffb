package extract

import "slices"

// Clusters also hold digests of what release 0.1.2 made of a file. Its readers were today's, but for what they took to
// be shown, so each file is read once more with builder.asPrevious set. What that gives is a stored format too: a change
// to the wording of any text must leave it as it is. It is never served.
//
// The same goes for the wording of release 0.3.0, and builder.asRecent. That reading takes today's view of what is shown.

// citations numbers the pieces of a file, such as a PDF's words, which is how its readings are matched.
type citations struct {
	numbers map[any]int
	// owners is that of the earlier reading, and earlier has the same by a piece's number, with -1 for none.
	owners  map[any]int
	earlier []int
}

func newCitations(earlier *earlierBuilder) *citations {
	return &citations{numbers: map[any]int{}, owners: earlier.owners}
}

func (c *citations) numberOf(piece any) int {
	number, isKnown := c.numbers[piece]
	if !isKnown {
		owner, isOwned := c.owners[piece]
		if !isOwned {
			owner = -1
		}
		number, c.earlier = len(c.earlier), append(c.earlier, owner)
		c.numbers[piece] = number
	}
	return number
}

// rewords is asked wherever text is about to be worded otherwise than release 0.3.0 had it, which older readings refuse.
func (b *builder) rewords() bool {
	b.isReworded = !b.asPrevious && !b.asRecent
	return b.isReworded
}

// finishAfter is finish for a file that has also been read in the older ways. It calls recent only if it has reworded text.
func (b *builder) finishAfter(earlier *earlierBuilder, previous *builder, recent func() *builder) (Text, error) {
	text, err := b.finish()
	if err != nil {
		return text, err
	}
	old, _ := previous.finish() // nothing was served of a file that it refuses
	if b.isReworded {
		last, _ := recent().finish()
		text.Recent = last.Paragraphs
	}
	inPrevious, inRecent := originsIn(old.Paragraphs), originsIn(text.Recent)
	for i := range text.Paragraphs {
		p := &text.Paragraphs[i]
		p.Previous, p.Recent = inPrevious(p), inRecent(p)
		for _, piece := range p.pieces {
			if b.cited.earlier[piece] >= 0 {
				p.Earlier = append(p.Earlier, b.cited.earlier[piece])
			}
		}
		p.Earlier, p.pieces = distinct(p.Earlier), nil
	}
	text.Earlier, text.Previous = &earlier.Text, &old
	return text, nil
}

// originsIn returns what finds those of an older reading's paragraphs that one of today's comes from.
func originsIn(old []Paragraph) func(*Paragraph) []int {
	byPiece, byText := map[int][]int{}, map[string][]int{}
	for i, p := range old {
		for _, piece := range p.pieces {
			byPiece[piece] = append(byPiece[piece], i)
		}
		if len(p.pieces) == 0 { // such as an answer in a form
			byText[p.Text] = append(byText[p.Text], i)
		}
		old[i].pieces = nil
	}
	return func(p *Paragraph) []int {
		origins := slices.Clone(byText[p.Text])
		for _, piece := range p.pieces {
			origins = append(origins, byPiece[piece]...)
		}
		return distinct(origins)
	}
}

func distinct(positions []int) []int {
	slices.Sort(positions)
	return slices.Clone(slices.Compact(positions))
}
