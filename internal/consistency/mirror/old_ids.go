package mirror

// Releases up to 0.3.1 left a feed's old ids in service. Nobody reads those, though their text stays in the index until the
// upgrade ends them, or a person has answered for them.

// servedVersion is version, as a user's read sees it.
func (s *state) servedVersion(i id, d *document) Version {
	latest := s.version(i, d)
	latest.Retracted = latest.Retracted || s.record(i, d).moved
	return latest
}
