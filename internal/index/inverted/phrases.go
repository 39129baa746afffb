package inverted

import (
	"math/bits"
	"runtime"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/spelling"
	"larkmoor.example/picket/internal/text/keyword"
)

// Common words that seldom stand together leave about one row in a hundred after step 1, and hardly any of those has the
// phrase. Taking the best first then gains nothing, since the points that are wanted never rise. So a search that has met
// many such rows screens the rest by their wordings alone, before it bounds or scores any.

// A search screens rows once it has read leastRefused wordings in vain, and screenRatio for each that matched.
const leastRefused, screenRatio = 32, 8

type phraseScreen struct {
	// wording is that of a phrase which every match has, or nil.
	wording          keyword.Wording
	matched, refused int
	// heads stand for the wording in an index that has a dictionary, once rows are screened.
	heads []byte
}

func (p *phraseScreen) note(matched bool) {
	if matched {
		p.matched++
	} else {
		p.refused++
	}
}

func (p *phraseScreen) pays() bool {
	return len(p.wording) > 0 && p.refused >= leastRefused+screenRatio*p.matched
}

// screenRows clears, in some groups of the batch, the rows whose wordings lack the phrase.
func (s *Searcher) screenRows(places []uint8) {
	s.rows = s.rows[:0]
	for _, place := range places {
		for mask := s.masks[place]; mask != 0; mask &= mask - 1 {
			s.rows = append(s.rows, uint32(place)*groupRows+uint32(bits.TrailingZeros64(mask)))
		}
	}
	x, sought := s.index, []byte(s.screen.wording)
	if x.dictionary != nil {
		if s.screen.heads == nil {
			s.screen.heads = x.dictionary.AppendHeads(nil, s.screen.wording)
		}
		sought = s.screen.heads
	}
	var rows [64]uint32
	var starts, ends [len(rows)]uint64
	for some := range slices.Chunk(s.rows, len(rows)) {
		// The first two loops are so tight that their cache misses overlap.
		for i, at := range some {
			rows[i] = s.groups[at/groupRows]*groupRows + at%groupRows
			starts[i], ends[i] = x.wordingEnds[rows[i]], x.wordingEnds[rows[i]+1]
		}
		x.touchSpans(starts[:len(some)], ends[:])
		for i, at := range some {
			stored := x.body[starts[i]:ends[i]]
			wording := stored
			if x.dictionary != nil {
				wording = spelling.Row(stored).Heads()
			}
			// A wording with a second reading, which follows a second zero, may have the phrase in pieces.
			if mayHave, zeros := kernel.Probe(wording, sought); !mayHave && zeros < 2 {
				s.masks[at/groupRows] &^= 1 << (at % groupRows)
			}
			x.verifyRow(rows[i], stored)
			s.effort.Spend(8 + len(wording)/32)
		}
	}
}

// touchSpans loads the first cache lines of some spans of the body.
func (x *Index) touchSpans(starts, ends []uint64) {
	body, touched := x.body, byte(0)
	for i, at := range starts {
		last := max(ends[i], at+1) - 1
		touched += body[at] + body[min(at+cacheLine, last)] + body[min(at+2*cacheLine, last)] +
			body[min(at+3*cacheLine, last)] + body[min(at+4*cacheLine, last)] + body[last]
	}
	runtime.KeepAlive(touched)
}
