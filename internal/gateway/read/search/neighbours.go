package search

import (
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/fanout"
)

// recheckNeighbours gives each winner its context: those chunks within reach of it that pass the same recheck at the
// same snapshot.
func (s *search) recheckNeighbours(v *verdict) {
	if s.context == 0 {
		return
	}
	known := make(map[chunkID]*fanout.Candidate, len(v.winners)) // so that each chunk is fetched once
	for _, c := range v.winners {
		known[idOf(c)] = c
	}
	for i, c := range v.winners {
		for position := c.Chunk - min(c.Chunk, s.context); position <= c.Chunk+s.context; position++ {
			if position == c.Chunk {
				continue
			}
			v.passages[i].AdmitContext(position, func() *gate.Text {
				id := chunkID{c.ID, position}
				if known[id] == nil {
					known[id] = s.found.Neighbour(c, position)
					v.neighbours = append(v.neighbours, known[id])
				}
				return &known[id].Text
			})
		}
	}
}
