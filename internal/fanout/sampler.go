package fanout

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/keyword"
	"larkmoor.example/picket/internal/wire"
)

// A sampler gathers the samples of one slice.
type sampler struct {
	search *Search
	slice  keyword.Slice
	// By source: its latest lists, one for each term, and whether the last draw needed more than they had.
	lists [][]*wire.Sample
	short []bool
	// lost says that it needed more from a shard that no longer answers.
	lost bool
	// byLot has every source's chunks for each term, in the order of their lots.
	byLot [][]sampled
	batch []*Candidate
}

// A sampled chunk is one that a shard has put in a term's list.
type sampled struct {
	lot           keyword.Lot
	source, place int32
}

func (s *Sampling) newSampler(ctx context.Context, slice keyword.Slice) *sampler {
	search := s.index.newSearch(ctx, s.layout.bySlice[slice], s.query, s.need)
	n := len(search.sources)
	return &sampler{
		search: search, slice: slice, lists: make([][]*wire.Sample, n), short: slices.Repeat([]bool{true}, n),
		byLot: make([][]sampled, len(s.query.SampleTerms)),
	}
}

// topUp asks the shards whose lists ended too soon, which at first is all, and tells them what was dropped.
func (s *sampler) topUp(ctx context.Context) {
	full := keyword.SampleSizeFor(len(s.byLot))
	mean := float64(full) / float64(len(s.short))
	share := min(full+2, int(mean+3*math.Sqrt(mean)+3))
	var calls []call
	var asked []*source
	for i, short := range s.short {
		if from := &s.search.sources[i]; short {
			calls, asked = append(calls, s.call(i, min(maxAsk, max(share, 4*from.asked)))), append(asked, from)
		}
	}
	s.search.index.gather(ctx, s.search.caller, calls)
	for i, from := range asked {
		from.err = calls[i].err
	}
	for term := range s.byLot {
		s.byLot[term] = s.appendSampled(s.byLot[term][:0], term)
	}
}

func (s *sampler) call(i, ask int) call {
	from, terms := &s.search.sources[i], s.search.query.SampleTerms
	req := s.search.request(ask, 0, NoMinScore)
	req.SampleTerms, req.SampleSlice = terms, uint32(s.slice)
	from.skip.addTo(req)
	c := s.search.call(from, s.search.encode(req), ask, NoMinScore)
	acceptProgress := c.accept
	c.accept = func(encoded []byte) error {
		var resp wire.ShardSearchResponse
		if resp.UnmarshalVT(encoded) != nil || len(resp.Samples) != len(terms) ||
			slices.ContainsFunc(resp.Samples, uneven) {
			return errMalformed
		}
		err := acceptProgress(encoded)
		if err == nil || errors.Is(err, errShort) {
			s.lists[i] = resp.Samples
		}
		return err
	}
	return c
}

func uneven(s *wire.Sample) bool {
	n := len(s.Documents)
	return len(s.Contents) != n || len(s.Chunks) != n || len(s.Lengths) != n
}

// appendSampled appends every shard's chunks for a term, in the order of their lots.
func (s *sampler) appendSampled(all []sampled, term int) []sampled {
	for i, lists := range s.lists {
		if lists == nil {
			continue
		}
		all = slices.Grow(all, len(lists[term].Documents))
		for place, doc := range lists[term].Documents {
			all = append(all, sampled{keyword.LotOf(doc, lists[term].Chunks[place]), int32(i), int32(place)})
		}
	}
	slices.SortFunc(all, func(a, b sampled) int { return cmp.Compare(a.lot, b.lot) })
	return all
}

// draw is Sampling.Draw for the slice.
func (s *sampler) draw(recheck func([]*Candidate)) (samples []keyword.Sample, settled bool) {
	clear(s.short)
	s.lost = false
	samples = keyword.NewSamples(len(s.byLot))
	for term, all := range s.byLot {
		sample := &samples[term]
		for left := all; len(left) > 0 && sample.Size < sample.Full; {
			some := left[:min(len(left), sample.Full-sample.Size)]
			batch := s.candidates(term, some)
			recheck(batch)
			for i, e := range some {
				if !batch[i].dropped {
					sample.Add(e.lot, keyword.Length(s.lists[e.source][term].Lengths[e.place]))
				}
			}
			left = left[len(some):]
		}
		for _, e := range all {
			from := &s.search.sources[e.source]
			if int(e.place) == from.asked-1 && sample.Wants(e.lot) {
				s.short[e.source], s.lost = from.err == nil, s.lost || from.err != nil
			}
		}
	}
	return samples, !slices.Contains(s.short, true)
}

// candidates returns some sampled chunks, in memory that its next call uses again.
func (s *sampler) candidates(term int, some []sampled) []*Candidate {
	for len(s.batch) < len(some) {
		c := s.search.candidates.take()
		c.document = s.search.documents.take()
		s.batch = append(s.batch, c)
	}
	for i, e := range some {
		list, c := s.lists[e.source][term], s.batch[i]
		c.Key = content.Key{Doc: list.Documents[e.place], ID: list.Contents[e.place]}
		c.Chunk, c.source, c.dropped = list.Chunks[e.place], &s.search.sources[e.source], false
	}
	return s.batch[:len(some)]
}

// complete reports whether the last draw was from every partition of the slice.
func (s *sampler) complete() bool {
	covered := s.search.covered(NoMinScore)
	for partition := range keys.Bucket(keys.Partitions) {
		if s.slice.Has(keyword.SliceOf(partition)) && !keys.Set(covered[:]).Has(partition) {
			return false
		}
	}
	return !s.lost
}
