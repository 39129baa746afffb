package fanout

import "larkmoor.example/picket/internal/schema/wire"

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
