package inverted

import (
	"math/bits"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/text/keyword"
)

// A term loses most of its points in a row that lacks it as it was typed, which only the row's wording shows. If that form is
// rare and its stem common, few rows keep their points, and a search would read the wordings of all the others to find out.
// So the bounds also say which forms each span's wordings have, and a term counts in full only in the spans with its form.

const spanRows = groupRows * blockRows

type forms struct {
	// spans has a bit for each form and span, 64 spans at a time.
	spans [][keyword.Forms]uint64
	// counts has the number of spans with each form.
	counts [keyword.Forms]uint32
}

// derive reads every wording, and tells step of its work. One that is being erased meanwhile can only add bits, or lose its own.
func (f *forms) derive(x *Index, arena *pages.Arena, step func(work int) bool) error {
	rows := uint32(x.Rows())
	if f.spans = pages.Allocate[[keyword.Forms]uint64](arena, int(rows/spanRows/64+1)); f.spans == nil {
		return arena.Err()
	}
	var room []byte
	for span := uint32(0); span*spanRows < rows; span++ {
		r, own := Run{Start: span * spanRows, End: min((span+1)*spanRows, rows)}, &f.spans[span/64]
		for row := r.Start; row < r.End; row++ {
			wording, _ := x.unverifiedWording(row, &room)
			wording.MarkForms(own, 1<<(span%64))
		}
		x.verifyWordingEnds(r)
		wordings := x.body[x.wordingEnds[r.Start]:x.wordingEnds[r.End]]
		if x.file.Verify(wordings); !step(len(wordings) / 4) {
			return nil
		}
	}
	for i := range f.spans {
		for form, spans := range &f.spans[i] {
			f.counts[form] += uint32(bits.OnesCount64(spans))
		}
	}
	return nil
}

func (f *forms) has(span uint32, form keyword.Form) bool {
	return f.spans[span/64][form]>>(span%64)&1 != 0
}

// isRare reports whether a form is worth looking up, for a term that so many blocks have.
func (b *bounds) isRare(form keyword.Form, blocksOfTerm int) bool {
	const leastShare = 4
	spans := int(b.forms.counts[form])
	return leastShare*spans < blocksOfTerm && 4*spans < 3*b.blocks/groupRows
}

// addTypedForm adds what a term earns by having its rare form, in the spans of the batch that have it.
func (s *Searcher) addTypedForm(b *bounds, t *gradedTerm) {
	with := &s.blocks.withForm
	spans, places := with.room.groups[:0], with.room.reached[:0]
	for i, span := range s.groups {
		if b.forms.has(span, t.rareForm) {
			spans, places = append(spans, span), append(places, uint8(i))
		}
	}
	if len(spans) == 0 {
		return
	}
	with.take(spans, nil)
	if with.clearSums(); t.form == dense {
		kernel.AddDense(with.sums[:], []kernel.Dense{{Nibbles: t.nibbles, Table: &t.asTyped}}, spans)
	} else {
		with.addSparse(&t.list, &t.asTyped)
	}
	for i, place := range places {
		for block, more := range &with.sums[i] {
			s.sums[place][block] = kernel.AddSaturated(s.sums[place][block], more)
		}
	}
	s.effort.Spend(16 * len(spans))
}
