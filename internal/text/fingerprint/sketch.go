package fingerprint

import (
	"crypto/sha256"
	"math"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A Sketch tells whether two files have the same folded text, and roughly how much of it they share.
// It is a digest of the text, and then a one-permutation MinHash of its pairs of words, a byte to a bin.
// The zero Sketch stands for unknown text.
type Sketch struct {
	text [digestSize]byte
	// bins is 0 where no pair fell.
	bins [sketchBins]byte
}

const (
	sketchBins = 32
	sketchSize = digestSize + sketchBins
)

// SketchOf returns the sketch of a document's text.
func SketchOf(chunks []*picketv1.Chunk) Sketch { return foldChunks(chunks).sketch() }

func (f *folded) sketch() (s Sketch) {
	digest := sha256.Sum256(f.text)
	copy(s.text[:], digest[:])
	var least [sketchBins]uint64
	f.eachPair(func(pair []byte) {
		hash := xxh3.Hash(pair)
		if bin, value := binOf(hash); s.bins[bin] == 0 || hash < least[bin] {
			least[bin], s.bins[bin] = hash, value
		}
	})
	return s
}

func binOf(hash uint64) (bin int, value byte) {
	return int(hash % sketchBins), 1 + byte(hash/sketchBins%math.MaxUint8)
}

func (f *folded) eachPair(visit func(pair []byte)) {
	previous, current := 0, 0 // where the last two words start
	for end := 1; end < len(f.gaps); end++ {
		if f.gaps[end] == betweenWords {
			visit(f.text[previous:end])
			previous, current = current, end
		}
	}
}

// ParseSketch returns the sketch that begins a record, or else the zero Sketch.
func ParseSketch(b []byte) Sketch {
	if len(b) < sketchSize {
		return Sketch{}
	}
	return Sketch{[digestSize]byte(b), [sketchBins]byte(b[digestSize:])}
}

// Bytes returns the stored form.
func (s Sketch) Bytes() []byte { return append(s.text[:], s.bins[:]...) }

// Likeness is 1 for the same text, and otherwise less: about the share of their pairs of words that both have.
func (s Sketch) Likeness(other Sketch) float64 {
	if s == other && s != (Sketch{}) {
		return 1
	}
	same, used := 0, 0
	for i, bin := range s.bins {
		if bin != 0 || other.bins[i] != 0 {
			used++
		}
		if bin != 0 && bin == other.bins[i] {
			same++
		}
	}
	return min(float64(same)/float64(max(used, 1)), 0.99)
}

// Bands returns keys of which two sketches that are much alike almost surely share one.
func (s Sketch) Bands() (keys []uint32) {
	for i := 0; i < sketchBins; i += 2 {
		if band := uint32(s.bins[i])<<8 | uint32(s.bins[i+1]); band != 0 {
			keys = append(keys, uint32(i)<<16|band)
		}
	}
	return keys
}
