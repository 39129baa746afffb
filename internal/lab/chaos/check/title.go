package check

// mayBeTitled reports whether a document may be shown with a title. After a retraction, the titles of that version and
// of later ones are withheld until a gateway has found that they don't repeat the retracted text.
func (s *state) mayBeTitled(title string) bool {
	return title == s.version.GetTitle() || title == "" && s.retractedAt > 0
}

// mustBeTitled reports whether a cluster that has healed has no cause left to withhold the title.
func (s *state) mustBeTitled() bool { return len(s.retractedChunks) == 0 }
