package gate

import (
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

// SearchedValues returns the metadata that a search by words may match. While the values are yet to be compared with
// retracted text that is none, even after CheckValues, since no shard could tell which.
func (p *Passage) SearchedValues() (map[string]string, metadata.Lists) {
	if !p.IsOpen() || p.wasUnchecked {
		return nil, nil
	}
	return p.shownMetadata()
}

// WithheldSince returns what is withheld of the passage's title and metadata, if a shard may still have some of that indexed
// at a revision of the version store. Otherwise it returns nil.
func (p *Passage) WithheldSince(revision uint64) *wire.WithheldLabel {
	if !p.version.WithholdsSince(revision) {
		return nil
	}
	return withheldLabel(p.key, p.version.Title)
}

// LabelsWithheldSince is Passage.WithheldSince for all the content that the user may see. It steers a search, and allows nothing.
func (s *Snapshot) LabelsWithheldSince(revision uint64) (labels []*wire.WithheldLabel) {
	for _, doc := range s.state.ValuesWithheldSince(revision) {
		if latest, ok := s.state.Latest(doc); ok {
			labels = append(labels, withheldLabel(content.Key{Doc: doc, ID: latest.Content}, latest.Title))
		}
	}
	return labels
}

// LabelsChangedAfter is [mirror.Snapshot.LabelsChangedAfter].
func (s *Snapshot) LabelsChangedAfter(revision uint64) []string {
	return s.state.LabelsChangedAfter(revision)
}

// ValuesTakenAway returns what is withheld of a document that the user may see, if it has lost values that a shard may still have
// indexed at a revision of the version store. Otherwise it returns nil. It steers a search, and allows nothing.
func (s *Snapshot) ValuesTakenAway(doc string, revision uint64) *wire.WithheldLabel {
	latest, ok := s.state.Latest(doc)
	if !ok || latest.ValuesChanged <= revision || !latest.TakesValuesAway() {
		return nil
	}
	return withheldLabel(content.Key{Doc: doc, ID: latest.Content}, latest.Title)
}

func withheldLabel(key content.Key, t mirror.Title) *wire.WithheldLabel {
	values := t.WithheldValues
	return &wire.WithheldLabel{
		Document: key.Doc, Content: key.ID, Title: t.TitleWithheld, ExactValues: []byte(values.Exact), Phrases: values.Phrases, AllValues: values.All,
	}
}

// LabelWithheld returns what is withheld of the title and metadata of content that the user may see, or nil. It steers a
// search, and allows nothing.
func (s *Snapshot) LabelWithheld(key content.Key) *wire.WithheldLabel {
	if latest, _ := s.state.Latest(key.Doc); latest.WithholdsAny() {
		return withheldLabel(key, latest.Title)
	}
	return nil
}
