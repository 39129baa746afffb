package spelling

import "encoding/binary"

// A pick is about the word that follows so many which need none:
//
//	pick = 2*gap:uvarint                       the second word of its bucket
//	     | 2*gap+1:uvarint rank-1:uvarint      a later one
//	     | 2*gap+1:uvarint 0 size:uvarint word one that the dictionary lacks

// A picker writes the picks of one row.
type picker struct {
	picks []byte
	next  int // the word after that of the last pick
}

func (p *picker) reset() { p.picks, p.next = p.picks[:0], 0 }

func (p *picker) begin(word, more int) {
	p.picks = binary.AppendUvarint(p.picks, uint64(2*(word-p.next)+more))
	p.next = word + 1
}

// place adds the pick that a word needs, if any, for its place in a dictionary.
func (p *picker) place(word int, at place, e *Entry) {
	switch {
	case at == nowhere:
		p.literal(word, e.spelt.bytes())
	case at.rank == 1:
		p.begin(word, 0)
	case at.rank > 1:
		p.begin(word, 1)
		p.picks = binary.AppendUvarint(p.picks, uint64(at.rank-1))
	}
}

func (p *picker) literal(word int, spelt []byte) {
	p.begin(word, 1)
	p.picks = appendSized(append(p.picks, 0), spelt)
}

// A pick is what was read of one.
type pick struct {
	word      int
	rank      uint32
	isLiteral bool
	literal   []byte
}

// cutPick reads the pick that follows that of a word. If there is none, the pick is of no word.
func cutPick(picks []byte, after int) (p pick, rest []byte) {
	first, n := binary.Uvarint(picks)
	if n <= 0 {
		return pick{word: -1}, nil
	}
	p, picks = pick{word: after + 1 + int(first/2), rank: 1}, picks[n:]
	if first%2 == 0 {
		return p, picks
	}
	second, n := binary.Uvarint(picks)
	picks = picks[max(n, 0):]
	if second > 0 {
		p.rank = uint32(second + 1)
		return p, picks
	}
	p.isLiteral = true
	p.literal, picks = cutSized(picks)
	return p, picks
}
