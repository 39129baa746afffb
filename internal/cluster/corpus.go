package cluster

import (
	"cmp"
	"math"

	"larkmoor.example/picket/internal/text/embed"
)

// DefaultChunkSize is the bytes of text in a chunk, unless Options says otherwise.
const DefaultChunkSize = 1024

// usualChunks is how many a document has, unless Options says how many documents there are.
const usualChunks = 13.6

// What a document costs besides its chunks, in bytes: in an index node's memory and content, and in each gateway's memory.
const documentResidentBytes, documentContentBytes, documentMirrorBytes = 300, 120, 65

// What a chunk costs an index node, in bytes. docs/reference/sizing.md has the measurements.
const (
	residentBytes, residentBytesPerDimension = 103, 0.75 // the latter for each dimension past the default
	postingsBytes, postingsBytesPerByte      = 150, 0.47
	contentBytes, contentBytesPerByte        = 51, 0.5 // and four for each dimension
	segmentBytes, segmentBytesPerDimension   = 64, 1.125
	// Every search by words reads postings, so they must stay in memory, which their bounds and merges also use.
	cachePerPostingsByte = 1.27
	// fullest is how much of a machine a new shape may fill, since the system takes some and the corpus grows.
	fullest = 0.9
)

// A Corpus is the size of some documents, in a shard or in all.
type Corpus struct {
	Documents, Chunks, Dimensions int
	// Postings and Content are in bytes.
	Postings, Content int
}

// EstimateCorpus returns the likely size of so many documents and chunks, with so many bytes of text in each chunk.
// With 0 documents, it takes them to be of the usual length.
func EstimateCorpus(documents, chunks, chunkSize int, settings Settings) Corpus {
	c := Corpus{
		Documents: cmp.Or(documents, int(float64(chunks)/usualChunks)), Chunks: chunks,
		Dimensions: max(settings.Embedding.Dimensions, embed.DefaultDimensions),
	}
	c.Postings = c.times(0, postingsBytes+postingsBytesPerByte*float64(chunkSize))
	c.Content = c.times(documentContentBytes, contentBytes+contentBytesPerByte*float64(chunkSize)+4*float64(c.Dimensions))
	return c
}

// times returns the bytes of the whole corpus. It stops at a size that no cluster holds, so that sums can't overflow.
func (c Corpus) times(bytesPerDocument, bytesPerChunk float64) int {
	return int(min(float64(c.Documents)*bytesPerDocument+float64(c.Chunks)*bytesPerChunk, 1<<58))
}

// MirrorBytes returns about how much of each gateway's memory the corpus takes.
func (c Corpus) MirrorBytes() int { return c.times(documentMirrorBytes, 0) }

// A Machine is what an index node has or needs, in bytes.
type Machine struct{ Memory, Disk int }

// Needs returns what one node needs to hold the corpus. The disk has the segments twice, as it does during a merge.
func (c Corpus) Needs() Machine {
	further := float64(max(0, c.Dimensions-embed.DefaultDimensions))
	resident := c.times(documentResidentBytes, residentBytes+residentBytesPerDimension*further)
	return Machine{
		Memory: resident + int(cachePerPostingsByte*float64(c.Postings)),
		Disk:   c.Content + 2*c.Segments(),
	}
}

// Segments returns about how much of a disk the corpus's segments take.
func (c Corpus) Segments() int {
	return c.Postings + c.times(0, segmentBytes+segmentBytesPerDimension*float64(c.Dimensions))
}

// ShardsOn returns the fewest shards that hold the corpus on such machines. A zero in the machine sets no limit.
func (c Corpus) ShardsOn(machine Machine) int {
	shards, needs := 1, c.Needs()
	for _, pair := range [][2]int{{needs.Memory, machine.Memory}, {needs.Disk, machine.Disk}} {
		if pair[1] > 0 {
			shards = max(shards, int(math.Ceil(float64(pair[0])/float64(pair[1])/fullest)))
		}
	}
	return shards
}

// MemoryFor returns the GiB that each index node needs for ShardsOn to give no more than so many shards.
func (c Corpus) MemoryFor(shards int) int {
	return int(math.Ceil(float64(c.Needs().Memory) / float64(shards) / fullest / (1 << 30)))
}
