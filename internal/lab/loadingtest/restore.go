package loadingtest

import "maps"

// CopyContent gives the index all the content of another store's, as a restore does.
func (s *Store) CopyContent(from *Store) {
	maps.Copy(s.content, from.content)
	s.anyHeld.Store(from.anyHeld.Load())
}

func (s *Store) hasContent(id uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.content[id] != nil
}
