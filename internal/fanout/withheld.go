package fanout

import (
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
			if label := snap.ValuesTakenAway(doc, from.progress.Versions); !from.heeds(label) {
				from.mistakes().addWithheld(label)
				from.ceiling = unbounded
			}
		}
	}
}

// DropLabel sets a candidate aside, and has its shard asked again, to judge the document without what is withheld of it.
// It does nothing, and reports false, if the label is nil or the shard had been told of it.
func (c *Candidate) DropLabel(label *wire.WithheldLabel) bool {
	if c.source.heeds(label) {
		return false
	}
	c.askAgain().addWithheld(label)
	return true
}

func (from *source) heeds(label *wire.WithheldLabel) bool {
	return label == nil || from.hasHeard(mistakeOf(label))
}

func mistakeOf(label *wire.WithheldLabel) mistake {
	return mistake{kind: withheldLabel, label: string(encode(label))}
}

func (s *skip) addWithheld(label *wire.WithheldLabel) {
	if s.add(mistakeOf(label)) {
		s.withheld = append(s.withheld, label)
	}
}

// hasUnsentWithheld is false if the skip is nil.
func (s *skip) hasUnsentWithheld() bool { return s != nil && len(s.withheld) > s.toldWithheld }
