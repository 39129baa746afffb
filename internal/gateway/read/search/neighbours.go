package search

import (
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/fanout"
)

// recheckNeighbours gives each winner its context: those chunks within reach of it that pass the same recheck at the
// same snapshot.
func (s *search) recheckNeighbours(snap *mirror.Snapshot, v *verdict) {
	if s.context == 0 {
		return
	}
	known := make(map[chunkID]*fanout.Candidate, len(v.winners)) // so that each chunk is fetched once
	for _, c := range v.winners {
		known[idOf(c)] = c
	}
	v.context = make([][]*fanout.Candidate, len(v.winners))
	for i, c := range v.winners {
		for position := c.Chunk - min(c.Chunk, s.context); position <= c.Chunk+s.context; position++ {
			if position == c.Chunk {
				continue
			}
			if _, ok := snap.Recheck(c.Doc, access.Chunk{Content: c.ID, Position: position}); !ok {
				continue
			}
			id := chunkID{c.ID, position}
			if known[id] == nil {
				known[id] = s.found.Neighbour(c, position)
				v.neighbours = append(v.neighbours, known[id])
			}
			v.context[i] = append(v.context[i], known[id])
		}
	}
}

// contextOf returns the context of winner i, as far as its text could be had.
func (v *verdict) contextOf(i int) (chunks []*picketv1.ContextChunk) {
	if v.context == nil {
		return nil
	}
	for _, c := range v.context[i] {
		if c.Opened {
			own := v.versions[i].WithheldValues.OutOf(c.ChunkMetadata)
			chunks = append(chunks, &picketv1.ContextChunk{Chunk: c.Chunk, Text: c.Text, Metadata: own})
		}
	}
	return chunks
}
