package fanout

import (
	"cmp"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// lostLabels has the documents that lost some of their label after a revision, as of one snapshot.
type lostLabels struct {
	after uint64
	docs  []string
}

// TellWithheld has each shard asked again that answered from values which a snapshot withholds from its user, whatever the
// query is. Without those values a document may have words that the shard has no posting of, and no recheck notices what was never proposed.
//
// Only the documents that the first such snapshot lists count, or a steady feed could keep a search going. What is withheld
// later was no secret when the search began.
func (s *Search) TellWithheld(snap *gate.Snapshot) {
	if oldest := s.OldestVersions(); !s.hasLostLabels || oldest < s.lostLabels.after {
		s.hasLostLabels, s.lostLabels = true, lostLabels{oldest, snap.LabelsChangedAfter(oldest)}
	}
	for _, doc := range s.lostLabels.docs {
		partition := keys.Partition(doc)
		for i := range s.sources {
			from := &s.sources[i]
			if from.progress == nil || !keys.Set(from.progress.Covers).Has(partition) {
				continue
			}
			label := snap.ValuesTakenAway(doc, from.progress.Versions)
			if !from.heeds(label) && !from.skip.labelOf(label.Content).GetAllValues() { // what that leaves out is merely late
				from.mistakes().addWithheld(label)
				from.ceiling = unbounded
			}
		}
	}
}

// manyWithheld is how many labels a shard must have had wrong before it is worth listing them all.
const manyWithheld = 32

// DropLabel sets a candidate aside, and has its shard asked again, to judge the document without what is withheld of its passage.
// It does nothing, and reports false, if the shard can't have any of that, or had been told of it.
//
// After a storm of retractions thousands of titles may be in doubt, and have the query's word. So a shard that proposes many is
// told of them all at once, and not round by round.
func (c *Candidate) DropLabel(snap *gate.Snapshot, passage *gate.Passage) bool {
	label := passage.WithheldSince(c.Reflects())
	if label == nil && c.source.skip.labelOf(c.ID) != nil { // a doubt may have ended since it was told
		label = cmp.Or(snap.LabelWithheld(c.Key), &wire.WithheldLabel{Document: c.Doc, Content: c.ID})
	}
	if c.source.heeds(label) {
		return false
	}
	s := c.askAgain()
	s.addWithheld(label)
	if !s.hasAllWithheld && len(s.withheld) >= manyWithheld {
		s.hasAllWithheld = true
		for _, other := range snap.LabelsWithheldSince(c.Reflects()) {
			if keys.Set(c.source.progress.Covers).Has(keys.Partition(other.Document)) {
				s.addWithheld(other)
			}
		}
	}
	return true
}

// heeds reports whether the source's latest reply answers a request that had a label, and no later one of its content.
func (from *source) heeds(label *wire.WithheldLabel) bool {
	if label == nil {
		return true
	}
	s := from.skip
	return from.err == nil && s.hasLabel(label) && s.labels[label.Content] < s.toldWithheld
}

// labelOf returns the last label that the skip has of some content, or nil. The skip may be nil.
func (s *skip) labelOf(content uint64) *wire.WithheldLabel {
	if s == nil {
		return nil
	}
	if at, ok := s.labels[content]; ok {
		return s.withheld[at]
	}
	return nil
}

func (s *skip) hasLabel(label *wire.WithheldLabel) bool {
	last := s.labelOf(label.Content)
	return last != nil && last.Equal(label)
}

func (s *skip) addWithheld(label *wire.WithheldLabel) {
	if !s.hasLabel(label) {
		s.add(mistake{kind: withheldLabel, number: int64(len(s.withheld))})
		s.labels[label.Content], s.withheld = len(s.withheld), append(s.withheld, label)
	}
}

// hasUnsentWithheld is false if the skip is nil.
func (s *skip) hasUnsentWithheld() bool { return s != nil && len(s.withheld) > s.toldWithheld }
