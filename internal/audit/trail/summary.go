package trail

import (
	"bytes"
	"math"
)

// A Summary is what a walk needs to know of a segment that it doesn't read. Its head's times are those of the
// segment's own entries.
type Summary struct {
	Before Hash
	Head
}

// Summarize gives each sound entry of a segment to visit. The summary holds only if the segment is whole, which
// means that it has its own name and some entries, and nothing else, and that each follows from the one before.
func Summarize(s Segment, data []byte, visit func(Frame) error) (summary Summary, whole bool, _ error) {
	end, whole := 0, bytes.HasPrefix(data, []byte(magic))
	for f := range frames(data) {
		if f.offset == firstFrame {
			whole = whole && string(f.Payload) == s.Name()
			summary = Summary{Before: f.Before, Head: Head{Number: s.Before, Hash: f.Hash, Oldest: math.MaxInt64}}
		} else {
			whole = whole && f.offset == end && f.Number == summary.Number+1
			if err := visit(f); err != nil {
				return Summary{}, false, err
			}
			summary.advance(f)
		}
		end = f.end()
	}
	return summary, whole && summary.Number > s.Before && len(bytes.TrimRight(data[end:], "\x00")) == 0, nil
}
