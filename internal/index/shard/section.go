package shard

import (
	"context"

	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/content"
)

// A section is a further part of a segment, beside its catalog and its vectors, with a file of its own. Like them it
// is made from content, so a segment whose section is missing, damaged or of another version is recomputed.
// Only Erase changes it. Package segfile has a format for its file.
type section interface {
	// Save writes the section to a new file. It may be called again, with another path.
	Save(path string) error
	// Erase blanks what the section holds of some sorted rows, in memory and, unless path is empty, in the file that
	// it was saved to. Searches run meanwhile, but return none of those rows. Rows may be named again after a crash.
	Erase(rows []sets.Run, path string) error
	// Close frees the section, once no search reads it.
	Close()
}

// An indexedBlob is a document's content, without what is withheld of it.
type indexedBlob struct {
	content.Blob
	// withholds says that some of its title or metadata is withheld.
	withholds bool
}

// A sectionBuilder makes the section of a segment of new versions.
type sectionBuilder interface {
	// Add appends a document's chunks, which are the next rows. It must not keep the blob.
	Add(blob indexedBlob)
	Finish() section
}

// A sectionKind says how to make one of the sections that every segment has.
type sectionKind struct {
	suffix string // of its file, such as ".postings"
	// start begins the section of a new segment of about so many rows. It runs under the shard's mutex.
	start func(s *Shard, rows int) sectionBuilder
	// merge makes the section of a merged segment, whose slot i is slot origins[i].slot of inputs[origins[i].input].
	// It takes no lock, and should let searches run, as a pacer does.
	merge func(ctx context.Context, s *Shard, merged *catalog.Catalog, inputs []*segment, origins []ranked) (section, error)
	// load reads what Save wrote. Its error wraps segfile.ErrFormat if the file is of another version.
	load func(s *Shard, path string, c *catalog.Catalog) (section, error)
}

// sectionKinds lists the kinds, in the order of segment.sections.
var sectionKinds = []sectionKind{wordsKind}

// suffixes lists the files of a saved segment.
func suffixes() []string {
	list := []string{catalogSuffix, vectorsSuffix}
	for _, kind := range sectionKinds {
		list = append(list, kind.suffix)
	}
	return list
}

// sectionOf returns the segment's section of type T.
func sectionOf[T section](seg *segment) T {
	for _, s := range seg.sections {
		if found, ok := s.(T); ok {
			return found
		}
	}
	panic("a kind of section is missing from sectionKinds")
}

// addSections gives a segment a section of each kind. If one can't be made, it closes the segment.
func (seg *segment) addSections(obtain func(kind sectionKind) (section, error)) error {
	for _, kind := range sectionKinds {
		made, err := obtain(kind)
		if err != nil {
			seg.close()
			return err
		}
		seg.setSections(append(seg.sections, made))
	}
	return nil
}

// sectionBuilders has a builder for each kind.
type sectionBuilders []sectionBuilder

func (s *Shard) startSections(rows int) (builders sectionBuilders) {
	for _, kind := range sectionKinds {
		builders = append(builders, kind.start(s, rows))
	}
	return builders
}

func (builders sectionBuilders) add(blob indexedBlob) {
	for _, b := range builders {
		b.Add(blob)
	}
}

// feed returns a function that adds a blob, and one that waits until all have been added. If parallel is set,
// they are added on a goroutine of its own, so the caller must leave each blob as it is until then.
func (builders sectionBuilders) feed(parallel bool) (add func(indexedBlob), wait func()) {
	if !parallel {
		return builders.add, func() {}
	}
	const mostWaiting = 16
	blobs, done := make(chan indexedBlob, mostWaiting), make(chan struct{})
	go func() {
		defer close(done)
		for blob := range blobs {
			builders.add(blob)
		}
	}()
	return func(blob indexedBlob) { blobs <- blob }, func() {
		close(blobs)
		<-done
	}
}

func (builders sectionBuilders) finish() (sections []section) {
	for _, b := range builders {
		sections = append(sections, b.Finish())
	}
	return sections
}

func (seg *segment) setSections(sections []section) {
	seg.sections = sections
	for _, s := range sections {
		if w, ok := s.(*words); ok {
			w.segment = seg
		}
	}
}
