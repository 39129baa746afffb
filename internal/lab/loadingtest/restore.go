package loadingtest

import "maps"

// CopyContent gives the index all the content of another store's, as a restore does.
func (s *Store) CopyContent(from *Store) {
	maps.Copy(s.content, from.content)
	s.anyHeld.Store(from.anyHeld.Load())
}
