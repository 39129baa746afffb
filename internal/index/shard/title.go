package shard

import (
	"slices"

	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/metadata"
)

// A row's words are those of its chunk and of its document's title, unless the title is withheld. When that changes,
// the document gets new rows, as a new version does, and the old ones are erased.

// untitledTerm is among the metadata of a slot whose rows were made without the title. So merges, restarts and copies
// keep that fact with the rows. No filter can name it, since its key is not UTF-8.
var untitledTerm = metadata.TermOf([]byte("\xffuntitled"), nil)

func (u Update) untitled() bool { return keys.TitleWithheld(u.Doc, u.Version) }

func (c *catalog) untitled(slot uint32) bool {
	column := c.dictionary.find(untitledTerm.Field) // most catalogs have none
	return column != nil && slices.Contains(c.termsOf(slot), column.numbers.start)
}

// readIndexed returns what is indexed of an update's content, and the terms of its metadata.
func (s *Shard) readIndexed(u Update) (content.Blob, []metadata.Term, error) {
	blob, err := s.source.Read(u.content())
	if err != nil {
		return nil, nil, err
	}
	terms := make([]metadata.Term, 0, 16)
	if u.untitled() {
		blob, terms = blob.Untitled(nil), append(terms, untitledTerm)
	}
	return blob, blob.AppendTerms(terms), nil
}

// textOf reads the title and the text from which a row was made, and reports whether it could.
func (s *Shard) textOf(seg *segment, row uint32) (title, text string, ok bool) {
	title, text, ok = s.source.Text(seg.chunkAt(row))
	if seg.untitled(seg.slotOf(row)) {
		title = ""
	}
	return title, text, ok
}
