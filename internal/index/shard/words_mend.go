package shard

import (
	"errors"
	"path/filepath"

	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/segfile"
	"larkmoor.example/picket/internal/keyword"
)

// mendWords checks the file of a busy segment's postings, and makes them again from content if it is damaged. It must
// precede a merge, whose new checksums would otherwise vouch for the damage, and a purge, which would trip over it.
func (s *Shard) mendWords(seg *segment) error {
	w := sectionOf[*words](seg)
	path := w.fileOr(s.wordsFile(seg))
	if path == "" {
		return nil
	}
	x, err := inverted.Open(path)
	if err == nil {
		x.Release()
	}
	if !errors.Is(err, segfile.ErrDamaged) && !errors.Is(err, segfile.ErrFormat) {
		return nil // a file that has gone is still mapped
	}
	s.log.Warn("making a segment's damaged postings again", "error", err)
	if x, err = s.rereadWords(seg); err != nil {
		return err
	}
	return w.saveAnew(x, path)
}

// wordsFile returns the path of a busy segment's postings, or "" if it has not been saved.
func (s *Shard) wordsFile(seg *segment) string {
	if seg.file == "" {
		return ""
	}
	return filepath.Join(s.dir, seg.file) + wordsSuffix
}

func (s *Shard) rereadWords(seg *segment) (*inverted.Index, error) {
	builder, reader := inverted.NewBuilder(), keyword.NewReader()
	defer reader.Close()
	for row := range uint32(seg.rows()) {
		if err := s.running.Err(); err != nil {
			return nil, err
		}
		key, chunk := seg.chunkAt(row)
		title, text, ok := s.textOf(seg, row)
		if !ok && seg.slots[seg.slotOf(row)].state().is(live) {
			s.log.Error("a chunk can't be read either, so this replica won't find it by words", "document", key.Doc)
		}
		if !ok || seg.vectors.IsErased(row) {
			builder.Skip()
			continue
		}
		reader.Read(title, text)
		builder.Add(reader, key.Doc, chunk)
	}
	return builder.Finish(), nil
}
