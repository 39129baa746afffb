package fanout

import (
	"encoding/binary"
	"errors"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

// The field numbers of wire.ShardSearchResponse, and of wire.Candidate.
const (
	fieldCandidates, fieldProgress, fieldSameCovers, fieldCopies = 1, 2, 3, 40

	fieldDocument, fieldContent, fieldChunk, fieldScore, fieldPassage, fieldLike = 1, 2, 3, 4, 5, 6

	fieldSimilarity, fieldCeiling = 20, 21

	fieldSamples, fieldNearest, fieldPilotQuery = 22, 23, 50

	fieldStriped, fieldWantsStripes = 52, 53

	fieldTooCostly, fieldOutdatedPostings, fieldCharged = 80, 81, 82
)

var errMalformed = errors.New("the replica's reply is malformed")

// A reply is a wire.ShardSearchResponse. Its candidates are decoded only when they
// are wanted, which two in three never are. Their passages alias the encoding.
type reply struct {
	progress *wire.Progress
	// count is the number of candidates, and last is the score of the worst.
	count int
	last  float32
	// rest bounds the scores of the chunks that it lacks, or is zero if the last candidate does.
	rest float32
	// pilotQuery is the query that the candidates answer, in a reply that has samples too.
	pilotQuery []byte
	// nearest may be nil (nearest.go).
	nearest *Candidate
	// copies, if above 1, says that it is the share of one of so many replicas (copies.go).
	copies int
	// These are as in the message.
	tooCostly, outdatedPostings, wantsStripes bool
	striped                                   uint64
	// charged has an encoded wire.Listing for each of its stripes that sent one.
	charged [][]byte

	decoded []*Candidate
	unread  fields
}

func parseReply(encoded, knownCovers []byte) (r reply, err error) {
	var last []byte
	f, sameCovers := fields{rest: encoded}, false
	for err == nil && f.next() {
		switch f.number {
		case fieldCandidates:
			r.count, last = r.count+1, f.bytes
		case fieldProgress:
			r.progress = &wire.Progress{}
			err = r.progress.UnmarshalVT(f.bytes)
		case fieldTooCostly:
			r.tooCostly = f.value != 0
		case fieldCharged:
			r.charged = append(r.charged, f.bytes)
		case fieldOutdatedPostings:
			r.outdatedPostings = f.value != 0
		case fieldPilotQuery:
			r.pilotQuery = f.bytes
		case fieldNearest:
			r.nearest, err = parseNearest(f.bytes)
		case fieldStriped:
			r.striped = f.value
		case fieldWantsStripes:
			r.wantsStripes = f.value != 0
		case fieldCopies:
			r.copies = int(min(f.value, math.MaxInt32))
		case fieldSameCovers:
			sameCovers = f.value != 0
		case fieldCeiling:
			r.rest = f.float()
		}
	}
	for f := (fields{rest: last}); f.next(); {
		if f.number == fieldScore {
			r.last = f.float()
		}
	}
	if err != nil || len(f.rest) > 0 || r.progress == nil || r.count > maxAsk || !(r.last >= NoMinScore) {
		return reply{}, errMalformed
	}
	if sameCovers {
		r.progress.Covers = knownCovers
	}
	r.decoded, r.unread = make([]*Candidate, 0, r.count), fields{rest: encoded}
	return r, nil
}

// parseSamples returns a reply's samples, or nil.
func parseSamples(encoded []byte) *wire.Samples {
	for f := (fields{rest: encoded}); f.next(); {
		if f.number != fieldSamples {
			continue
		}
		if samples := new(wire.Samples); samples.UnmarshalVT(f.bytes) == nil {
			return samples
		}
	}
	return nil
}

// bound returns the highest score that a chunk which it lacks may have, given what was asked for.
func (r *reply) bound(ask int, minScore float32) float32 {
	switch {
	case r.tooCostly: // to ask again would only cost as much again
		return NoMinScore
	case r.rest > 0:
		return r.rest
	case r.count >= ask:
		return r.last
	}
	return minScore
}

// candidate returns a source's candidate i, which is at most one past those it has
// returned, or nil if there are no more. A malformed one leaves the search incomplete.
func (s *Search) candidate(from *source, i int) *Candidate {
	for i == len(from.decoded) && from.unread.next() {
		if from.unread.number != fieldCandidates {
			continue
		}
		c := s.candidates.take()
		if err := s.parse(c, from); err != nil {
			from.progress, from.unread, from.err = nil, fields{}, err
			return nil
		}
		from.decoded = append(from.decoded, c)
	}
	if i == len(from.decoded) {
		return nil
	}
	return from.decoded[i]
}

// parse decodes the candidate that a source's reply has been read up to.
func (s *Search) parse(c *Candidate, from *source) error {
	var key content.Key
	earlier := from.decoded
	like, ok := c.decode(from.unread.bytes, &key)
	if !ok || like > uint64(len(earlier)) || !(c.Score >= from.last) || len(earlier) > 0 && c.Score > earlier[len(earlier)-1].Score {
		return errMalformed
	}
	if like > 0 {
		c.document = earlier[like-1].document
		return nil
	}
	c.document = s.documents.take()
	c.Key, c.source = key, from
	return nil
}

// decode reads a wire.Candidate, and returns its field "like".
func (c *Candidate) decode(encoded []byte, key *content.Key) (like uint64, ok bool) {
	f := fields{rest: encoded}
	for f.next() {
		switch f.number {
		case fieldDocument:
			key.Doc = string(f.bytes)
		case fieldContent:
			key.ID = f.value
		case fieldChunk:
			c.Chunk = uint32(f.value)
		case fieldScore:
			c.Score = f.float()
		case fieldSimilarity:
			c.Similarity = f.float()
		case fieldPassage:
			c.passage = f.bytes
		case fieldLike:
			like = f.value
		}
	}
	return like, len(f.rest) == 0
}

// A slab hands out new values, and allocates them many at a time.
type slab[T any] []T

func (s *slab[T]) take() *T {
	if len(*s) == 0 {
		*s = make([]T, 32)
	}
	first := &(*s)[0]
	*s = (*s)[1:]
	return first
}

// fields walks a message. If rest isn't empty at the end, it was malformed.
type fields struct {
	rest   []byte
	number uint64
	value  uint64
	bytes  []byte
}

func (f *fields) next() bool {
	tag, b := cutVarint(f.rest)
	f.number, f.value, f.bytes = tag>>3, 0, nil
	switch kind := protowire.Type(tag & 7); {
	case len(b) == 0:
		return false
	case kind == protowire.Fixed64Type && len(b) >= 8:
		f.value, b = binary.LittleEndian.Uint64(b), b[8:]
	case kind == protowire.Fixed32Type && len(b) >= 4:
		f.value, b = uint64(binary.LittleEndian.Uint32(b)), b[4:]
	case kind == protowire.VarintType:
		f.value, b = cutVarint(b)
	case kind == protowire.BytesType:
		var size uint64
		if size, b = cutVarint(b); size > uint64(len(b)) {
			return false
		}
		f.bytes, b = b[:size], b[size:]
	default: // no message of ours has groups
		return false
	}
	if b != nil {
		f.rest = b
	}
	return b != nil
}

func (f *fields) float() float32 { return math.Float32frombits(uint32(f.value)) }

// cutVarint returns a nil rest if b doesn't start with one. Unlike protowire's, it is inlined.
func cutVarint(b []byte) (value uint64, rest []byte) {
	for i, c := range b {
		if value |= uint64(c&0x7f) << (7 * uint(i)); c < 0x80 {
			return value, b[i+1:]
		}
	}
	return 0, nil
}
