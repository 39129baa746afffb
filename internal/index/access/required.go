package access

import (
	"maps"
	"slices"
)

// A requirement is the folders that require one group. To a user outside it, they are walled.
type requirement struct {
	Group   uint64
	Folders []FolderID
}

// SetRequired says whether a folder requires a group.
func (f *Folders) SetRequired(id FolderID, group uint64, required bool) {
	switch {
	case required && f.Required[group] == nil:
		f.Required[group] = map[FolderID]bool{id: true}
	case required:
		f.Required[group][id] = true
	default:
		if delete(f.Required[group], id); len(f.Required[group]) == 0 {
			delete(f.Required, group)
		}
	}
	f.requirements, f.Latest = nil, nil
}

// listRequirements returns a list that never changes.
func (f *Folders) listRequirements() []requirement {
	if f.requirements == nil {
		for group, folders := range f.Required {
			f.requirements = append(f.requirements, requirement{group, slices.Collect(maps.Keys(folders))})
		}
	}
	return f.requirements
}
