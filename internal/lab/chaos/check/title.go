package check

// mayBeTitled reports whether a document may be shown with a title. A retracted chunk has the title withheld until a
// gateway has found that it doesn't repeat the chunk.
func (s *state) mayBeTitled(title string) bool {
	return title == s.version.GetTitle() || title == "" && len(s.retractedChunks) > 0
}
