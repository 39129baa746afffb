package gate

import (
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/metadata"
)

// Values returns what may be shown of an open passage's values for a key, to be counted or sorted by. undecided says
// that it has some, which are withheld only because they could not be compared with retracted text in time.
func (p *Passage) Values(key string) (values []string, undecided bool) {
	if !p.IsOpen() {
		return nil, false
	}
	shown, lists := p.shownMetadata()
	stored := p.text.label
	return metadata.ValuesOf(key, shown, lists), p.version.WithheldValues.All && len(metadata.ValuesOf(key, stored.metadata, stored.lists)) > 0
}

// Withholds reports whether the passage's title is withheld, and whether that or any of its metadata is. A shard that
// has not heard so may have matched it by them.
func (p *Passage) Withholds() (title, anything bool) {
	return p.version.TitleWithheld, p.version.WithholdsAny()
}

// Withheld returns the chunks that are retracted from content of which the user may see others. It steers a search,
// and allows nothing.
func (s *Snapshot) Withheld(key content.Key) (chunks []uint32) {
	latest, _ := s.state.Latest(key.Doc)
	return latest.RetractedChunks
}

// ValuesWithheldSince returns the ids of the content that the user may see, and that has withheld values which a shard
// may still have indexed at a revision of the version store. It steers a search, and allows nothing.
func (s *Snapshot) ValuesWithheldSince(revision uint64) (ids []uint64) {
	for _, doc := range s.state.ValuesWithheldSince(revision) {
		if latest, ok := s.state.Latest(doc); ok {
			ids = append(ids, latest.Content)
		}
	}
	return ids
}
