package shard

import (
	"math"

	"larkmoor.example/picket/internal/index/spelling"
	"larkmoor.example/picket/internal/schema/content"
)

// The postings keep each row's text and its content.Frame, so a search reads no content. A document's label is in the
// frame of its first row that is served. When that chunk is retracted the document gets new rows (title.go), so the label
// lasts as long as any of its texts.
//
// A document with a withheld title or value keeps no text there. Its label and seals are yet to be replaced in its
// content, and what is withheld must not outlast that.

// A framer makes the frames of one document's rows.
type framer struct {
	blob     content.Blob // nil if the rows keep no text
	labelled bool
	frame    []byte
}

// begin takes a document, whose blob is nil if it could not be read whole.
func (f *framer) begin(doc indexedBlob) {
	f.blob, f.labelled = doc.Blob, false
	if doc.withholds {
		f.blob = nil
	}
}

// next returns the frame of the next chunk that gets a row, or nil.
func (f *framer) next(chunk uint32) []byte {
	if f.blob == nil {
		return nil
	}
	f.frame = f.blob.AppendFrame(f.frame[:0], int(chunk), !f.labelled)
	f.labelled = true
	return f.frame
}

// A PassageReader reads passages from shards' memory. Its zero value is ready, and one goroutine uses it at a time.
type PassageReader struct {
	// SparesDisk has it pass over a row that memory is too short for, where it would otherwise wait by a page fault.
	SparesDisk bool

	texts        spelling.Reader
	frame, first []byte
}

// Append appends the passage of a live document's chunk, as content.Blob.AppendPassage would but for its text being
// expanded. The label is empty unless it is asked for. It appends nothing if the shard doesn't keep the chunk's text, or
// finds it damaged, or if its row takes more than so many bytes.
func (r *PassageReader) Append(dst []byte, s *Shard, key content.Key, chunk uint32, withLabel bool, most int) []byte {
	v := s.acquire()
	if v == nil {
		return dst
	}
	defer v.release()
	for i := range v.parts {
		seg := v.parts[i].segment
		for slot := range seg.SlotsNamed(key.Doc) {
			rows := seg.RowsOf(slot)
			if seg.ID(slot) != key.ID || !seg.slots[slot].state().is(live) || chunk >= rows.End-rows.Start {
				continue
			}
			out := dst
			if s.guard(func() { out = r.appendRow(dst, seg, slot, rows.Start+chunk, withLabel, most) }) != nil {
				return dst
			}
			return out
		}
	}
	return dst
}

// keptRow returns a row's passage, if the postings have it.
func (r *PassageReader) keptRow(seg *segment, row uint32) (p content.Passage, ok bool) {
	return content.ReadPassage(r.appendRow(nil, seg, seg.SlotOf(row), row, true, math.MaxInt))
}

func (r *PassageReader) appendRow(dst []byte, seg *segment, slot, row uint32, withLabel bool, most int) []byte {
	x := seg.words().acquire()
	defer x.Release()
	if !x.HasText() || seg.words().damaged.Load() || x.RowSize(row) > most || r.SparesDisk && x.IsOnDisk(row) {
		return dst
	}
	r.frame = x.AppendFrame(r.frame[:0], row)
	frame, ok := content.ParseFrame(r.frame)
	if !withLabel {
		frame.Label = nil
	} else if ok && frame.Label == nil {
		labelled := seg.RowsOf(slot).Start + uint32(valueIn(seg.Catalog, slot, leadingField).Lo)
		if r.SparesDisk && x.IsOnDisk(labelled) {
			return dst
		}
		r.first = x.AppendFrame(r.first[:0], labelled)
		first, _ := content.ParseFrame(r.first)
		frame.Label, ok = first.Label, first.Label != nil
	}
	if !ok {
		return dst
	}
	out, ok := x.AppendText(frame.AppendBefore(dst), row, &r.texts)
	if !ok {
		return dst
	}
	return frame.AppendAfter(out)
}
