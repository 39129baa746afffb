package fanout

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/wire"
)

// The field numbers of wire.ShardSearchResponse, and of wire.Candidate.
const (
	fieldCandidates, fieldProgress = 1, 2

	fieldDocument, fieldContent, fieldChunk, fieldScore, fieldPassage, fieldLike = 1, 2, 3, 4, 5, 6
)

var errMalformed = errors.New("the replica's reply is malformed")

// parseReply decodes a wire.ShardSearchResponse, and returns its candidates best first.
// The generated decoder would make three objects of each, and copy its passage.
func parseReply(reply []byte, from *source) (candidates []Candidate, progress *wire.Progress, err error) {
	count := 0
	for f := (fields{rest: reply}); f.next(); {
		if f.number == fieldCandidates {
			count++
		}
	}
	if count > maxAsk {
		return nil, nil, errMalformed
	}
	candidates, documents := make([]Candidate, 0, count), make([]document, count)
	f, sorted := fields{rest: reply}, true
	for err == nil && f.next() {
		switch i := len(candidates); f.number {
		case fieldCandidates:
			documents[i].source, candidates = from, candidates[:i+1]
			err = candidates[i].parse(f.bytes, &documents[i], candidates[:i])
			sorted = sorted && (i == 0 || candidates[i].Score <= candidates[i-1].Score)
		case fieldProgress:
			progress = &wire.Progress{}
			err = progress.UnmarshalVT(f.bytes)
		}
	}
	if err != nil || len(f.rest) > 0 {
		return nil, nil, errMalformed
	}
	if !sorted {
		slices.SortStableFunc(candidates, func(a, b Candidate) int { return cmp.Compare(b.Score, a.Score) })
	}
	return candidates, progress, nil
}

// parse fills in own, unless the candidate shares the document of an earlier one.
func (c *Candidate) parse(encoded []byte, own *document, earlier []Candidate) error {
	c.document = own
	f := fields{rest: encoded}
	for f.next() {
		switch f.number {
		case fieldDocument:
			own.Doc = string(f.bytes)
		case fieldContent:
			own.ID = f.value
		case fieldChunk:
			c.Chunk = uint32(f.value)
		case fieldScore:
			c.Score = math.Float32frombits(uint32(f.value))
		case fieldPassage:
			c.passage = f.bytes
		case fieldLike:
			if f.value-1 >= uint64(len(earlier)) {
				return errMalformed
			}
			c.document = earlier[f.value-1].document
		}
	}
	if len(f.rest) > 0 || !(c.Score >= NoFloor) {
		return errMalformed
	}
	return nil
}

// fields walks a message. If rest isn't empty at the end, it was malformed.
type fields struct {
	rest   []byte
	number protowire.Number
	value  uint64
	bytes  []byte
}

func (f *fields) next() bool {
	number, kind, tag := protowire.ConsumeTag(f.rest)
	if tag < 0 {
		return false
	}
	b, n := f.rest[tag:], -1
	f.number, f.value, f.bytes = number, 0, nil
	switch kind {
	case protowire.VarintType:
		f.value, n = protowire.ConsumeVarint(b)
	case protowire.Fixed64Type:
		f.value, n = protowire.ConsumeFixed64(b)
	case protowire.Fixed32Type:
		var value uint32
		value, n = protowire.ConsumeFixed32(b)
		f.value = uint64(value)
	case protowire.BytesType:
		f.bytes, n = protowire.ConsumeBytes(b)
	default: // no message of ours has groups
	}
	if n >= 0 {
		f.rest = b[n:]
	}
	return n >= 0
}
