package mirror

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// A confinement is the folders outside which a snapshot shows nothing. The zero value confines nobody.
type confinement struct {
	names []string
	// folders has the ids of those that exist.
	folders []id
}

// ConfineTo closes every document that doesn't lie below one of some folders, as IsBelow has it. With no folders it closes
// nothing. It must be called before anything is judged.
func (s *Snapshot) ConfineTo(folders []string) {
	s.confinement = confinement{names: folders}
	for _, name := range folders {
		if folder := s.state.folders.find([]byte(name)); folder != 0 {
			s.confinement.folders = append(s.confinement.folders, folder)
		}
	}
}

func (s *Snapshot) isOutsideConfinement(d *document) bool {
	c := &s.confinement
	return len(c.names) > 0 && !s.isBelow(d, func(folder id) bool { return slices.Contains(c.folders, folder) })
}

func (c *confinement) appendHints(principals [][]byte) [][]byte {
	for _, name := range c.names {
		principals = append(principals, append([]byte{keys.FolderHint}, name...))
	}
	return principals
}
