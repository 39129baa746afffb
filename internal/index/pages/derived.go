package pages

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

// Margin is what must stay spare after derived data has been made, so that the same part doesn't come and go.
const Margin = 64 << 20

// Worth orders the kinds of derived data by what a byte of each saves. The least goes first.
type Worth int

// The kinds of derived data.
const (
	Texts  Worth = iota // copies of the rows of postings, of which a search reads a few dozen
	Copies              // of the rest of files, which the page cache may hold instead
	CellTables
	Bounds
)

// A Holder has data that only makes searches quicker, and can be made again.
type Holder struct {
	Worth Worth
	// Held returns how many bytes it could give back.
	Held func() int
	// GiveBack frees at least so many bytes, or all that it has, and returns how many that was. Searches may be running.
	GiveBack func(bytes int) (freed int)
}

// A Budget shares the memory that a node has to spare between the holders of derived data. It is safe for concurrent
// use, but a holder's functions must not call it. Its methods take Spare, or a test's stand-in for that.
type Budget struct {
	mu      sync.Mutex
	holders []Holder
	// short is what the last Relieve returned.
	short atomic.Int64
}

// Register adds a holder for as long as the budget lasts.
func (b *Budget) Register(h Holder) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.holders = append(b.holders, h)
	slices.SortStableFunc(b.holders, func(a, b Holder) int { return cmp.Compare(a.Worth, b.Worth) })
}

// MakeRoom reports whether so many bytes of derived data may be made now. Data of less worth makes way, unless even
// all of it would not be enough.
func (b *Budget) MakeRoom(spare func() int, worth Worth, bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	short := bytes + Margin - spare()
	if short <= 0 {
		return true
	}
	lesser, held := 0, 0
	for ; lesser < len(b.holders) && b.holders[lesser].Worth < worth; lesser++ {
		held += b.holders[lesser].Held()
	}
	return held >= short && giveBack(b.holders[:lesser], short) <= 0
}

// Relieve gives back as much derived data as memory is short. It returns how many bytes are short even so.
func (b *Budget) Relieve(spare func() int) (short int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	short = max(0, giveBack(b.holders, -spare()))
	b.short.Store(int64(short))
	return short
}

// Pressure returns how much of the reserve was in use, from 0 to 1, after Relieve had given back all that it could.
// It never waits.
func (b *Budget) Pressure() float64 {
	return min(1, float64(b.short.Load())/float64(max(1, reserve(int(MachineMemory())))))
}

func giveBack(holders []Holder, short int) (left int) {
	for _, h := range holders {
		if short > 0 {
			short -= h.GiveBack(short)
		}
	}
	return short
}
