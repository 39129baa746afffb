// Package trail stores the responses of one gateway.
//
// Each start of a gateway begins a new chain, with a random id, so nothing is
// ever appended to a file that an earlier process may have torn, and an older
// copy of a disk can't fork a chain. A chain's entries are numbered from 1, and
// lie in segment files:
//
//	segment = magic, the hash so far, a frame that holds the file's name, a frame for each entry, zeros
//	frame   = marker, payload size (4), number (8), start time (8), payload, hash
//
// A frame's hash is the SHA-256 of the hash before it and the rest of the
// frame. So one hash vouches for all that came before, and since the hash
// before a frame lies just before it in the file, a reader can find its place
// again after damage.
package trail

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"unsafe"
)

const (
	// magic ends in the format's version.
	magic = "PKTRAIL1"
	// marker is not valid UTF-8, so no name holds it.
	marker     = "\xf7\xa1"
	headerSize = len(marker) + 4 + 8 + 8
)

// A Hash vouches for a frame and all those before it.
type Hash = [sha256.Size]byte

// A Head is how far a chain has got.
type Head struct {
	Number uint64
	Hash   Hash
	// Oldest and Newest bound the entries' start times, in microseconds since 1970.
	Oldest, Newest int64
}

func (h *Head) advance(f Frame) {
	if h.Number == 0 || f.Start < h.Oldest {
		h.Oldest = f.Start
	}
	h.Number, h.Hash, h.Newest = f.Number, f.Hash, max(h.Newest, f.Start)
}

// A Frame is one entry, or a segment's name.
type Frame struct {
	Number uint64
	// Start is when the request began, in microseconds since 1970.
	Start        int64
	Payload      []byte
	Before, Hash Hash
	// offset is where it begins in its file.
	offset int
}

func (f Frame) end() int { return f.offset + headerSize + len(f.Payload) + sha256.Size }

// appendFrame adds a frame to a buffer that ends with the hash before it, and fills in f.Hash.
func appendFrame(buffer []byte, f *Frame) []byte {
	from := len(buffer) - sha256.Size
	buffer = binary.BigEndian.AppendUint32(append(buffer, marker...), uint32(len(f.Payload)))
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, f.Number), uint64(f.Start))
	buffer = append(buffer, f.Payload...)
	f.Hash = sha256.Sum256(buffer[from:])
	return append(buffer, f.Hash[:]...)
}

const firstFrame = len(magic) + sha256.Size

// frames yields each frame of a segment that matches its own hash, and skips all else.
func frames(data []byte) iter.Seq[Frame] {
	return func(yield func(Frame) bool) {
		for at := firstFrame; at < len(data); {
			skip := bytes.Index(data[at:], []byte(marker))
			if skip < 0 {
				return
			}
			f, ok := frameAt(data, at+skip)
			if !ok {
				at += skip + 1
			} else if at = f.end(); !yield(f) {
				return
			}
		}
	}
}

// SoundUntil returns where the unbroken run of frames ends that begins at an offset, which is 0 or the end of a frame.
func SoundUntil(data []byte, offset int64) int64 {
	for {
		f, ok := frameAt(data, max(int(offset), firstFrame))
		if !ok {
			return offset
		}
		offset = int64(f.end())
	}
}

// Readmit makes the frame at an offset readable although the hash before it is lost, by giving it one that matches. Its own
// hash follows that, for the next frame. Something else must vouch for the frame, as an archive's encryption does.
func Readmit(data []byte, offset int) []byte {
	f, isSound := frameAt(data, max(offset, firstFrame))
	if isSound || f.offset == 0 {
		return data
	}
	end := f.end() - sha256.Size
	sum := sha256.Sum256(data[f.offset-sha256.Size : end])
	return slices.Insert(data, end, sum[:]...)
}

func frameAt(data []byte, at int) (Frame, bool) {
	room := len(data) - at - headerSize - sha256.Size
	if room < 0 {
		return Frame{}, false
	}
	fields := data[at+len(marker):]
	size := int(binary.BigEndian.Uint32(fields))
	if size > room {
		return Frame{}, false
	}
	end := at + headerSize + size
	f := Frame{
		Number: binary.BigEndian.Uint64(fields[4:]), Start: int64(binary.BigEndian.Uint64(fields[12:])),
		Payload: data[at+headerSize : end], Before: Hash(data[at-sha256.Size:]), Hash: Hash(data[end:]), offset: at,
	}
	return f, f.Hash == sha256.Sum256(data[at-sha256.Size:end])
}

// A Segment is one file of a chain. Its name holds all of this, and its first frame the name.
type Segment struct {
	Chain uint64
	// Before is the number of entries before it, none of which began later than Newest.
	Before uint64
	Newest int64
	// Revision is where the version store was when the file was made.
	Revision uint64
}

const nameFormat = "%016x-%012d-%d-%d.trail"

// Name returns the file's name.
func (s Segment) Name() string {
	return fmt.Sprintf(nameFormat, s.Chain, s.Before, s.Newest, s.Revision)
}

// ParseName undoes Name.
func ParseName(name string) (s Segment, ok bool) {
	_, err := fmt.Sscanf(name, "%x-%d-%d-%d.trail", &s.Chain, &s.Before, &s.Newest, &s.Revision)
	return s, err == nil && s.Name() == name
}

// opening returns the start of a segment, and the hash that it ends with.
func (s Segment) opening(before Hash) ([]byte, Hash) {
	name := Frame{Number: s.Before, Payload: []byte(s.Name())}
	return appendFrame(append([]byte(magic), before[:]...), &name), name.Hash
}

// TextHashSize is the length of TextHash's result.
const TextHashSize = 16

// AppendTextHash adds what stands for a chunk's text in the trail.
func AppendTextHash(dst []byte, text string) []byte {
	sum := sha256.Sum256(unsafe.Slice(unsafe.StringData(text), len(text))) // a conversion would copy it
	return append(dst, sum[:TextHashSize]...)
}

// ResponseID names an entry, to clients and to auditors.
func ResponseID(gateway string, chain, number uint64) string {
	return fmt.Sprintf("%s/%016x/%d", gateway, chain, number)
}
