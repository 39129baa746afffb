package kernel

import (
	"runtime"
	"slices"
)

// WindowRows is the number of rows in a window of a Windowed list.
const WindowRows = 1 << 12

// A Windowed list has a posting for some of the rows.
type Windowed struct {
	// Starts says where each window's postings start, and where the last one's end.
	Starts []uint32
	// Postings rise in each window. Each is its row in the window, above four bits.
	Postings []uint16
}

// Guess returns about where a row's posting is, and the bounds of its window.
func (l *Windowed) Guess(row uint32) (at, start, end uint32) {
	start, end = l.Starts[row/WindowRows], l.Starts[row/WindowRows+1]
	return start + (end-start)*(row%WindowRows)/WindowRows, start, end
}

// touch loads the postings around some guesses, in a loop so tight that the cache misses overlap.
func (l *Windowed) touch(guesses []uint32) {
	const margin = listStep / 2 // for a guess's error
	postings, touched := l.Postings, uint16(0)
	for _, at := range guesses {
		if before, after := uint(at)-margin, uint(at)+margin-1; before < uint(len(postings)) && after < uint(len(postings)) {
			touched += postings[before] + postings[after]
		}
	}
	runtime.KeepAlive(touched)
}

// From returns the postings from a row to the end of its window.
func (l *Windowed) From(row uint32) []uint16 {
	at, start, end := l.Guess(row)
	postings, first := l.Postings[:end], uint16(row<<4)
	if row%WindowRows == 0 {
		return postings[start:]
	}
	// Terms come in bursts, so the guess may be far out. It is mended eight postings at a time.
	for at > start && postings[at-1] >= first {
		at = max(at, start+8) - 8
	}
	for at+8 < end && postings[at+7] < first {
		at += 8
	}
	before := uint32(0)
	for _, p := range postings[at:min(at+8, end)] {
		before += (uint32(p) - uint32(first)) >> 31
	}
	return postings[at+before:]
}

// A Stretch is some whole groups that follow one another in one window.
type Stretch struct {
	Start, End uint32 // rows
	// At is the place of the first row among the sums.
	At uint32
}

// Addends are what some postings add to the sums of their rows. Listing them first leaves the adding to one long
// loop, where a loop for each stretch would end unpredictably after a posting or two.
type Addends struct {
	// A kernel may write one step past the end.
	places, values [MostGroups*WordGroupRows + listStep]uint16
	count          uint32
	guesses        [MostGroups]uint32
}

// listStep is how many postings a kernel looks at together.
const listStep = 32

// AddWindowed adds to each row's sum what the table has for its posting, and counts the postings. It uses the addends
// as room.
func AddWindowed(sums *RowSums, l *Windowed, stretches []Stretch, table *NibbleTable, room *Addends) int {
	guesses := room.guesses[:len(stretches)]
	for i, s := range stretches {
		guesses[i], _, _ = l.Guess(s.Start)
	}
	l.touch(guesses)
	room.count = 0
	listAddends(room, l, stretches, table)
	places, values := room.places[:room.count], room.values[:room.count]
	for i, place := range places {
		sum := &sums[int(place)%len(sums)]
		*sum = AddSaturated(*sum, uint8(values[i]))
	}
	return len(places)
}

func listAddendsPortable(to *Addends, l *Windowed, stretches []Stretch, table *NibbleTable) {
	for _, s := range stretches {
		first := s.Start % WindowRows
		for _, p := range l.From(s.Start) {
			past := uint32(p>>4) - first
			if past >= s.End-s.Start {
				break
			}
			to.places[to.count], to.values[to.count] = uint16(s.At+past), uint16(table[p&15])
			to.count++
		}
	}
}

// BlockRows is the number of rows in a block.
const BlockRows = 8

// FindRows gives each block a byte for each of its rows. That is 1 if the list has an entry for the row, and otherwise 0.
// It is quickest where each block has some. It uses the addends as room.
func FindRows(present []uint64, l *Windowed, blocks []uint32, room *Addends) {
	for some := range slices.Chunk(blocks, len(room.guesses)) {
		guesses := room.guesses[:len(some)]
		for i, block := range some {
			guesses[i], _, _ = l.Guess(block * BlockRows)
		}
		l.touch(guesses)
		findRows(present[:len(some)], l, some)
		present = present[len(some):]
	}
}

func findRowsPortable(present []uint64, l *Windowed, blocks []uint32) {
	for i, block := range blocks {
		present[i] = l.rowsOf(block)
	}
}

func (l *Windowed) rowsOf(block uint32) (rows uint64) {
	for _, p := range l.From(block * BlockRows) {
		if uint32(p>>4)/BlockRows != block%(WindowRows/BlockRows) {
			break
		}
		rows |= 1 << (p >> 4 % BlockRows * 8)
	}
	return rows
}
