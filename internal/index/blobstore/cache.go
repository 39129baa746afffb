package blobstore

import (
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/schema/content"
)

// Chunk reads through a mapping, which costs nothing if the pages are in memory. If they aren't, it waits for them one
// after another, and meanwhile keeps a processor from other goroutines. These let a caller find that out, and wait
// more cheaply. None of them reports an error: Chunk meets it.

// A blob of up to smallBlob bytes is read whole, in one request to the disk. Most heads are within likelyHead.
const smallBlob, likelyHead = 16 << 10, 1 << 10

var memoryPage = os.Getpagesize()

// pages returns the whole pages of the mapping that hold a span of the file.
func (f *file) pages(start, stop int) []byte { return f.mapped[start&^(memoryPage-1) : stop] }

// Cached reports whether Chunk would find all that it reads in memory. That is one system call for most blobs.
func (d *Store) Cached(key content.Key, chunk int) bool {
	var seen residency
	return d.reach(key, chunk, func(f *file, at place, start, stop int) bool {
		for page := start / memoryPage; page*memoryPage < stop; page++ {
			if !seen.covers(page) {
				end := min(int(at.offset+at.size), (page+len(seen.states))*memoryPage)
				seen.look(page, f.pages(page*memoryPage, end))
			}
			if seen.states[page-seen.first]&1 == 0 {
				return false
			}
		}
		return true
	})
}

// A residency says which of a few pages of a file are in memory.
type residency struct {
	first, count int
	// The lowest bit of a page's state is set if it is.
	states [8]byte
}

func (r *residency) covers(page int) bool { return page >= r.first && page < r.first+r.count }

func (r *residency) look(first int, pages []byte) {
	r.first, r.count = first, (len(pages)+memoryPage-1)/memoryPage
	if !mincore(pages, r.states[:]) {
		r.states = [...]byte{1, 1, 1, 1, 1, 1, 1, 1} // so searches wait for the disk themselves
	}
}

// A ChunkRef names one chunk of a blob.
type ChunkRef struct {
	Key   content.Key
	Chunk int
}

// Load returns once the chunks are in memory. The disk reads them side by side, and the wait is in
// system calls, so other goroutines run meanwhile.
func (d *Store) Load(chunks []ChunkRef) {
	var small []content.Key
	var large []ChunkRef
	for _, c := range chunks {
		switch e, ok := d.lookup(SlotOf(c.Key)); {
		case !ok:
		case e.size > smallBlob:
			large = append(large, c)
			d.withStart(c.Key, likelyHead, (*file).prefetch)
		case !slices.Contains(small, c.Key):
			if small = append(small, c.Key); len(small) > 1 { // the first is about to be read in any case
				d.withStart(c.Key, smallBlob, (*file).prefetch)
			}
		}
	}
	for _, key := range small {
		d.withStart(key, smallBlob, (*file).await)
	}
	for _, ofChunk := range []func(*file, int, int){(*file).prefetch, (*file).await} {
		for _, c := range large {
			d.loadLarge(c, ofChunk)
		}
	}
}

// withStart calls do with the span of a blob's first bytes, up to so many.
func (d *Store) withStart(key content.Key, size uint32, do func(f *file, start, stop int)) {
	if f, at := d.acquire(SlotOf(key)); f != nil {
		defer f.readers.RUnlock()
		do(f, int(at.offset), int(at.offset+min(at.size, size)))
	}
}

// loadLarge waits for a blob's head, and calls ofChunk with the span of one of its chunks.
func (d *Store) loadLarge(c ChunkRef, ofChunk func(f *file, start, stop int)) {
	spans := 0
	d.reach(c.Key, c.Chunk, func(f *file, _ place, start, stop int) bool {
		if spans++; spans <= content.HeadSpans {
			f.await(start, stop)
		} else {
			ofChunk(f, start, stop)
		}
		return true
	})
}

func (f *file) prefetch(start, stop int) { _ = unix.Madvise(f.pages(start, stop), unix.MADV_WILLNEED) }

var readBuffers = sync.Pool{New: func() any { return new([smallBlob]byte) }}

// await reads a span, only to have it in the page cache.
func (f *file) await(start, stop int) {
	buffer := readBuffers.Get().(*[smallBlob]byte)
	defer readBuffers.Put(buffer)
	for ; start < stop; start += len(buffer) {
		_, _ = f.ReadAt(buffer[:min(len(buffer), stop-start)], int64(start))
	}
}

// reach is content.Reach, with spans of the blob's file.
func (d *Store) reach(key content.Key, chunk int, need func(f *file, at place, start, stop int) bool) bool {
	f, at := d.acquire(SlotOf(key))
	if f == nil {
		return true
	}
	reached := true
	_ = f.lend(at, func(raw []byte) error {
		reached = content.Reach(raw, chunk, func(start, stop int) bool {
			return need(f, at, int(at.offset)+start, int(at.offset)+stop)
		})
		return nil
	})
	return reached
}
