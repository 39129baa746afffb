package sets

import (
	"runtime"

	"larkmoor.example/picket/internal/index/pace"
)

// Postings map a hash to sorted, disjoint runs of rows. They are immutable.
type Postings struct {
	cells []postingCell
	keys  int
	Runs  []Run
}

type postingCell struct {
	key  uint64
	Span // of runs. While counting: the last row seen and the count. An unused cell ends at 0
}

// A Posting says that some rows have a key.
type Posting struct {
	Key  uint64
	Rows Run
}

// AppendPostings appends one for each of the keys that the rows have.
func AppendPostings(list []Posting, keys []uint64, rows Run) []Posting {
	for _, key := range keys {
		list = append(list, Posting{key, rows})
	}
	return list
}

// PostingsOf needs the entries in the order of their rows.
func PostingsOf(entries []Posting) *Postings {
	var pace pace.Pacer
	p := &Postings{cells: make([]postingCell, 4)}
	for _, e := range entries {
		pace.Step(4)
		p.count(e.Key, e.Rows)
	}
	// Each key's runs follow a spare one, which keeps used cells from ending at 0.
	total := uint32(1)
	for i := range p.cells {
		if c := &p.cells[i]; c.End > 0 {
			c.Span, total = Span{total, total}, total+c.End
		}
	}
	p.Runs = make([]Run, total)
	for _, e := range entries {
		pace.Step(4)
		if c, r := p.find(e.Key), e.Rows; c.End > c.Start && p.Runs[c.End-1].End >= r.Start {
			p.Runs[c.End-1].End = r.End
		} else {
			p.Runs[c.End] = r
			c.End++
		}
	}
	return p
}

func (p *Postings) count(key uint64, r Run) {
	c := p.find(key)
	if c.End > 0 {
		if c.Start < r.Start {
			c.End++
		}
		c.Start = r.End
		return
	}
	*c = postingCell{key, Span{r.End, 1}}
	if p.keys++; 3*p.keys > 2*len(p.cells) {
		old := p.cells
		p.cells = make([]postingCell, 2*len(old))
		for _, c := range old {
			if c.End > 0 {
				*p.find(c.key) = c
			}
		}
	}
}

func (p *Postings) find(key uint64) *postingCell {
	for i := Home(key, len(p.cells)); ; i = (i + 1) & (len(p.cells) - 1) {
		if c := &p.cells[i]; c.End == 0 || c.key == key {
			return c
		}
	}
}

func (p *Postings) Get(key uint64) []Run {
	c := p.find(key)
	return p.Runs[c.Start:c.End]
}

// Len counts the keys.
func (p *Postings) Len() int { return p.keys }

// All yields each key with its runs.
func (p *Postings) All(yield func(uint64, []Run) bool) {
	for _, c := range p.cells {
		if c.End > 0 && !yield(c.key, p.Runs[c.Start:c.End]) {
			return
		}
	}
}

// AppendLists appends the runs of each key in the set that has any.
func (p *Postings) AppendLists(lists [][]Run, keys *HashSet) [][]Run {
	if len(p.cells) < len(keys.Members) {
		for _, c := range p.cells {
			if c.End > 0 && keys.Has(c.key) {
				lists = append(lists, p.Runs[c.Start:c.End])
			}
		}
		return lists
	}
	var touched uint32 // by loops so tight that their cache misses overlap
	for _, key := range keys.Members {
		touched |= p.cells[Home(key, len(p.cells))].End
	}
	for _, key := range keys.Members {
		if runs := p.Get(key); len(runs) > 0 {
			lists = append(lists, runs)
		}
	}
	for _, runs := range lists {
		touched |= runs[0].End | runs[len(runs)/2].End | runs[len(runs)-1].End
	}
	runtime.KeepAlive(touched)
	return lists
}
