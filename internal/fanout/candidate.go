package fanout

import (
	"math"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Candidate is a chunk that a shard proposes. It proves nothing until it is rechecked.
type Candidate struct {
	*document
	Chunk uint32
	Score float32
	// Similarity is the cosine that went into a hybrid score.
	Similarity float32
	// Text is filled by Search.Open, and only the gate can read it.
	Text gate.Text

	dropped bool
	// passage is what came with it, if anything, and aliases the reply.
	passage []byte
}

// A document is what one reply's candidates of the same content share.
type document struct {
	content.Key
	label  gate.Label
	source *source
	// neighbours has those that Search.Neighbour has made, by chunk.
	neighbours map[uint32]*Candidate
}

// Reflects returns the revision of the version store that the candidate's shard had taken in.
func (c *Candidate) Reflects() uint64 { return c.source.progress.GetVersions() }

// DropChunk sets a candidate aside, and has its shard skip the chunk from now on.
func (c *Candidate) DropChunk() { c.drop().addChunk(c.ID, c.Chunk) }

// DropDocument is DropChunk for every chunk of the candidate's content.
func (c *Candidate) DropDocument() { c.drop().addContent(c.ID) }

func (c *Candidate) drop() *skip {
	c.dropped = true
	return c.source.mistakes()
}

func (c *Candidate) ref() *wire.ChunkRef {
	return &wire.ChunkRef{Document: c.Doc, Content: c.ID, Chunk: c.Chunk}
}

// A Ranking merges the shards' lists, as far as it is asked to.
type Ranking struct {
	search *Search
	// next is a position in each source's list, and heads the score there.
	next  []int
	heads []float32
	// seen is needed because two shards hold a partition while it moves. No two documents share a content id.
	seen  map[[2]uint64]struct{}
	taken []*Candidate
}

var exhausted = float32(math.Inf(-1))

// Rank ranks all the candidates that have not been dropped.
func (s *Search) Rank() *Ranking {
	n, limit := len(s.sources), s.query.GetLimit()
	r := &Ranking{
		search: s, next: make([]int, n), heads: make([]float32, n),
		seen: make(map[[2]uint64]struct{}, limit), taken: make([]*Candidate, 0, limit),
	}
	for i := range s.sources {
		r.peek(i)
	}
	return r
}

func (r *Ranking) peek(i int) {
	r.heads[i] = exhausted
	if c := r.search.candidate(&r.search.sources[i], r.next[i]); c != nil {
		r.heads[i] = c.Score
	}
}

// Take returns the n next best, or all that are left, and never a chunk twice. The slice lasts until the next call.
func (r *Ranking) Take(n int) []*Candidate {
	for r.taken = r.taken[:0]; len(r.taken) < n; {
		best, score := -1, exhausted
		for i, head := range r.heads {
			if head > score || head == score && best >= 0 && r.winsTie(i, best) {
				best, score = i, head
			}
		}
		if best < 0 {
			break
		}
		c := r.search.sources[best].decoded[r.next[best]]
		r.next[best]++
		r.peek(best)
		if before := len(r.seen); !c.dropped {
			if r.seen[[2]uint64{c.ID, uint64(c.Chunk)}] = struct{}{}; len(r.seen) > before {
				r.taken, r.search.lastTaken = append(r.taken, c), c
			}
		}
	}
	return r.taken
}
