package endpoint

import (
	"crypto/sha256"
	"slices"
	"sync"
)

// paidBytes is what one generation of paidVectors holds: as much as several requests can.
const paidBytes = 128 << 20

// paidVectors keeps, in memory, the vectors that came for requests which then failed. So each repeat of a request
// gets further than the last, however slow the service or small its quota.
type paidVectors struct {
	mu           sync.Mutex
	newer, older map[[sha256.Size]byte][]float32
	bytes        int
}

// recall sets those of the inputs' vectors that it has.
func (p *paidVectors) recall(inputs []string, vectors [][]float32) {
	p.each(inputs, func(i int, key [sha256.Size]byte) {
		if vectors[i] = slices.Clone(p.newer[key]); vectors[i] == nil {
			vectors[i] = slices.Clone(p.older[key])
		}
	})
}

// keep takes the vectors that aren't nil.
func (p *paidVectors) keep(inputs []string, vectors [][]float32) {
	const overhead = 64 // bytes of an entry
	p.each(inputs, func(i int, key [sha256.Size]byte) {
		if vectors[i] == nil || p.newer[key] != nil {
			return
		}
		if p.newer == nil || p.bytes > paidBytes {
			p.older, p.newer, p.bytes = p.newer, map[[sha256.Size]byte][]float32{}, 0
		}
		p.newer[key], p.bytes = vectors[i], p.bytes+4*len(vectors[i])+overhead
	})
}

func (p *paidVectors) forget(inputs []string) {
	p.each(inputs, func(_ int, key [sha256.Size]byte) {
		delete(p.newer, key)
		delete(p.older, key)
	})
}

func (p *paidVectors) each(inputs []string, visit func(i int, key [sha256.Size]byte)) {
	for i, input := range inputs {
		key := sha256.Sum256([]byte(input))
		p.mu.Lock()
		visit(i, key)
		p.mu.Unlock()
	}
}
