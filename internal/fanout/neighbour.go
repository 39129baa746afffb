package fanout

// Neighbour returns another chunk of a candidate's content, for Open to fetch from the same shard. It is never ranked.
// A later recheck gets the same one, with any text that has come for it.
func (s *Search) Neighbour(of *Candidate, chunk uint32) *Candidate {
	if known := of.neighbours[chunk]; known != nil {
		return known
	}
	if of.neighbours == nil {
		of.neighbours = map[uint32]*Candidate{}
	}
	c := s.candidates.take()
	c.document, c.Chunk, of.neighbours[chunk] = of.document, chunk, c
	return c
}

// ReopenDocument has TopUp go back to a dropped candidate's shard if the document's other chunks might now win.
// A shard that caps each document's chunks has left some out for this one's sake.
func (c *Candidate) ReopenDocument() { c.source.ceiling = max(c.source.ceiling, c.Score) }
