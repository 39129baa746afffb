package fanout

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/wire"
)

// The field numbers of wire.ShardSearchResponse, and of wire.Candidate.
const (
	fieldCandidates, fieldProgress, fieldSameCovers = 1, 2, 3

	fieldDocument, fieldContent, fieldChunk, fieldScore, fieldPassage, fieldLike = 1, 2, 3, 4, 5, 6
)

var errMalformed = errors.New("the replica's reply is malformed")

// parseReply decodes a wire.ShardSearchResponse, and returns its candidates best first.
// The generated decoder would make three objects of each, and copy its passage.
func parseReply(reply []byte, from *source, knownCovers []byte) (candidates []Candidate, progress *wire.Progress, err error) {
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
	f, sorted, sameCovers := fields{rest: reply}, true, false
	for err == nil && f.next() {
		switch i := len(candidates); f.number {
		case fieldCandidates:
			documents[i].source, candidates = from, candidates[:i+1]
			err = candidates[i].parse(f.bytes, &documents[i], candidates[:i])
			sorted = sorted && (i == 0 || candidates[i].Score <= candidates[i-1].Score)
		case fieldProgress:
			progress = &wire.Progress{}
			err = progress.UnmarshalVT(f.bytes)
		case fieldSameCovers:
			sameCovers = f.value != 0
		}
	}
	if err != nil || len(f.rest) > 0 {
		return nil, nil, errMalformed
	}
	if sameCovers && progress != nil {
		progress.Covers = knownCovers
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

// cutVarint returns a nil rest if b doesn't start with one. Unlike protowire's, it is inlined.
func cutVarint(b []byte) (value uint64, rest []byte) {
	for i, c := range b {
		if value |= uint64(c&0x7f) << (7 * uint(i)); c < 0x80 {
			return value, b[i+1:]
		}
	}
	return 0, nil
}
