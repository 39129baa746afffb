package fanout

// DropTitle sets a candidate aside, and has its shard asked again, to judge the document without its title.
func (c *Candidate) DropTitle() { c.askAgain().addUntitled(c.ID) }

// IsUntitled reports whether the reply that brought the candidate came after a DropTitle for its document.
func (c *Candidate) IsUntitled() bool {
	return c.source.hasHeard(mistake{kind: withheldTitle, content: c.ID})
}

func (s *skip) addUntitled(id uint64) {
	if s.add(mistake{kind: withheldTitle, content: id}) {
		s.untitled = append(s.untitled, id)
	}
}

// hasUnsentUntitled is false if the skip is nil.
func (s *skip) hasUnsentUntitled() bool { return s != nil && len(s.untitled) > s.toldUntitled }
