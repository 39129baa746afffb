package tree

import (
	"bytes"
	"errors"
	"fmt"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// ErrChanged says that a file no longer holds what was checked.
var ErrChanged = errors.New("the input changed during the import")

// Note takes in what a file holds. It may be called for several files at once.
func (t *Tree) Note(doc *picketv1.Document) {
	f, stored := t.files[doc.GetId()], t.stored[doc.GetId()]
	if f == nil {
		return
	}
	f.chunks, f.digest, f.subject = len(doc.GetChunks()), fingerprint.Digest(doc), SubjectOf(doc)
	if stored.GetHasRetractions() {
		f.envelopes = fingerprint.Envelopes(doc)
	}
	switch {
	case !isVacant(stored) && len(stored.GetSketch()) > 0 && bytes.Equal(f.digest, stored.GetDigest()):
		f.sketch = sketchOf(stored)
	case len(t.stored) > 0 || t.roots.anyRecorded: // or else there is nothing to compare it with
		if f.read(doc); f.earlierSketch == sketchOf(stored) && len(stored.GetSketch()) > 0 {
			f.sketch = f.earlierSketch
		}
	}
}

// NoteUnchanged is Note for a file that is known to hold what its document does.
func (t *Tree) NoteUnchanged(id string, subject traceset.Trace) {
	f, stored := t.files[id], t.stored[id]
	f.subject = subject
	f.chunks, f.digest, f.sketch = int(stored.GetChunks()), stored.GetDigest(), sketchOf(stored)
}

// NoteMark is for a file that is known to have no text, and the bytes that it had.
func (t *Tree) NoteMark(id, mark string) { t.files[id].mark = mark }

// IsAsNoted reports whether a file still holds what the plan was made for.
func (t *Tree) IsAsNoted(doc *picketv1.Document) bool {
	return bytes.Equal(t.files[doc.GetId()].digest, fingerprint.Digest(doc))
}

// readAgain returns the document that one of the import's files was noted with.
func (t *Tree) readAgain(id string) (doc *picketv1.Document, err error) {
	files := source.Texts([]source.TextFile{{Path: t.PathOf(id), ID: id}}, source.Options{Reader: t.options.Reader})
	err = files(func(item source.Item) (err error) { doc, err = item.Decode(); return err })
	if err == nil && (doc == nil || !t.IsAsNoted(doc)) {
		err = ErrChanged
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", t.PathOf(id), err)
	}
	return doc, nil
}

// read gives a file the traces of an earlier release's reading too, so that a better reader doesn't seem to move text.
func (f *file) read(doc *picketv1.Document) {
	f.sketch, f.text = fingerprint.SketchOf(doc.GetChunks()), traces.OfText(doc.GetChunks())
	f.earlierSketch = f.sketch
	var earlier []*picketv1.Chunk
	for _, passage := range doc.GetEarlierReading().GetPassages() {
		earlier = append(earlier, &picketv1.Chunk{Text: passage.GetText()})
	}
	if len(earlier) > 0 {
		text := traces.OfText(earlier)
		f.earlierSketch, f.text = fingerprint.SketchOf(earlier), traces.Text{All: f.text.All.Union(text.All), Short: f.text.Short.Union(text.Short)}
	}
}

// chooseReadings goes by a file's earlier reading if only that is some document's text, so that it is known under any name.
func (m *matcher) chooseReadings() {
	isStored := make(map[fingerprint.Sketch]bool, len(m.stored))
	for _, doc := range m.stored {
		isStored[sketchOf(doc)] = true
	}
	for _, id := range m.arrivals {
		if f := m.files[id]; !isStored[f.sketch] && isStored[f.earlierSketch] {
			f.sketch = f.earlierSketch
		}
	}
}
