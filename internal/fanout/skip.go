package fanout

import (
	"math"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// A shard that is behind the stores proposes what the user may no longer see. If that could use up a search's calls,
// partial would tell that hidden text matches the query. So there is one rule:
//
//	A shard is told whatever it had wrong, and a call that tells it something new is not counted.
//
// Hidden content then costs time, and never changes the answer. The calls end, since a shard holds only so much. They
// also end after MaxLag, when a shard that has still not caught up makes every answer partial, whatever was asked.

// maxRepeats bounds the calls that one search makes to a shard with nothing new to tell it.
const maxRepeats = 7

// A skip is what a search has found a shard to have wrong. Each later request to that shard carries all of it.
type skip struct {
	contents []uint64
	chunks   []*wire.ChunkRef
	// withheld says which titles and values are, and days gives contents the dates that may be shown.
	withheld []*wire.WithheldLabel
	days     map[uint64]int64
	// labels has, by content, the place in withheld of its last label, which is the one that a shard goes by.
	labels map[uint64]int

	// order numbers all of those as they were found. The latest request had the first told, and toldWithheld of withheld.
	order              map[mistake]int
	told, toldWithheld int
	since              time.Time
	// hasAllWithheld says that withheld has had all that one snapshot withholds.
	hasAllWithheld bool
}

// A mistake is one entry of a skip.
type mistake struct {
	kind    mistakeKind
	content uint64
	// number is a chunk's position, a day, or whatever makes the mistake a new one.
	number int64
}

type mistakeKind uint8

const (
	hiddenContent mistakeKind = iota
	hiddenChunk
	withheldLabel
	wrongDay
)

// mistakes returns the source's skip, which it makes if need be.
func (from *source) mistakes() *skip {
	if from.skip == nil {
		from.skip = &skip{days: map[uint64]int64{}, labels: map[uint64]int{}, order: map[mistake]int{}, since: time.Now()}
	}
	return from.skip
}

// mayAsk reports whether the search may go back to the shard.
func (from *source) mayAsk() bool {
	return from.err == nil && (from.repeats < maxRepeats || from.hasNews())
}

func (from *source) hasNews() bool {
	s := from.skip
	return s != nil && len(s.order) > s.told && time.Since(s.since) < MaxLag
}

// tell adds to a request all that the shard has had wrong, and counts the call unless some of that is new.
func (from *source) tell(req *wire.ShardSearchRequest) {
	if !from.hasNews() {
		from.repeats++
	}
	if s := from.skip; s != nil {
		req.Skip, req.SkipChunks, req.Withheld, req.Days = s.contents, s.chunks, s.withheld, s.days
		s.told, s.toldWithheld = len(s.order), len(s.withheld)
	}
}

// hasHeard reports whether the source's latest reply answers a request that named a mistake.
func (from *source) hasHeard(m mistake) bool {
	if from.skip == nil || from.err != nil {
		return false
	}
	number, known := from.skip.order[m]
	return known && number < from.skip.told
}

func (s *skip) add(m mistake) (isNew bool) {
	if _, known := s.order[m]; known {
		return false
	}
	s.order[m] = len(s.order)
	return true
}

func (s *skip) addContent(id uint64) {
	if s.add(mistake{kind: hiddenContent, content: id}) {
		s.contents = append(s.contents, id)
	}
}

func (s *skip) addChunk(id uint64, chunk uint32) {
	if s.add(mistake{kind: hiddenChunk, content: id, number: int64(chunk)}) {
		s.chunks = append(s.chunks, &wire.ChunkRef{Content: id, Chunk: chunk})
	}
}

// askAgain sets a candidate aside, and has TopUp go back to its shard if the chunk could win with any lower score.
func (c *Candidate) askAgain() *skip {
	c.source.ceiling = max(c.source.ceiling, math.Nextafter32(c.Score, unbounded))
	return c.drop()
}

// Redate sets a candidate aside, and has its shard asked again, to age the document from another day. It reports false,
// and does nothing, if the shard had been told that day.
func (c *Candidate) Redate(day int64) bool {
	m := mistake{kind: wrongDay, content: c.ID, number: day}
	if c.source.hasHeard(m) {
		return false
	}
	s := c.askAgain()
	s.add(m)
	s.days[c.ID] = day
	return true
}
