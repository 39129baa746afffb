package shard

import (
	"slices"
	"time"

	"larkmoor.example/picket/internal/index/access"
)

// A reordering orders the folders again, and maps the segments to that order, outside the shard's mutex. Folders
// that change meanwhile become the grafts of the new order.
type reordering struct {
	shard *Shard
	began time.Time
	// copy has the folders as they were at the beginning, and added counts those that were yet to be sorted by key.
	copy  *access.Folders
	added int

	groups map[*segment][]access.Group
	maps   map[*segment]*access.FolderMap
	strays map[*segment]*strays
}

// reorderIfDue reports whether it did anything.
func (s *Shard) reorderIfDue() bool {
	s.ordering.Lock()
	defer s.ordering.Unlock()
	s.mu.Lock()
	if !s.folders.ReorderDue() {
		s.mu.Unlock()
		return false
	}
	r := s.beginReordering()
	defer s.acquire().release() // a merge must not close the segments' vectors meanwhile
	s.mu.Unlock()
	r.prepare()
	r.install()
	return true
}

// beginReordering needs s.mu.
func (s *Shard) beginReordering() *reordering {
	f := s.folders
	f.GraftedSince = map[access.FolderID]bool{}
	r := &reordering{shard: s, began: time.Now(), added: len(f.Unsorted), groups: map[*segment][]access.Group{}}
	r.copy = &access.Folders{
		Keys: f.Keys, Parent: slices.Clone(f.Parent), Level: slices.Clone(f.Level), Free: slices.Clone(f.Free),
		ByKey: f.ByKey, Unsorted: slices.Clone(f.Unsorted),
	}
	for _, seg := range s.segments {
		r.groups[seg] = seg.index.groups
	}
	return r
}

func (r *reordering) prepare() {
	r.copy.Reorder()
	r.maps, r.strays = map[*segment]*access.FolderMap{}, map[*segment]*strays{}
	for seg, groups := range r.groups {
		r.maps[seg] = access.NewFolderMap(groups, r.copy.Order)
		r.strays[seg] = r.shard.straysOf(seg, r.maps[seg])
	}
}

func (r *reordering) install() {
	s, f := r.shard, r.shard.folders
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.GraftedSince == nil {
		return
	}
	for id := range r.copy.Grafted { // where a cycle was cut
		f.GraftedSince[id] = true
	}
	f.Order, f.ByKey, f.Unsorted = r.copy.Order, r.copy.ByKey, slices.Clone(f.Unsorted[r.added:])
	f.Grafted, f.GraftedSince, f.GraftWork, f.Latest = f.GraftedSince, nil, 0, nil
	f.Reordered(r.began)
	for seg, groups := range r.groups {
		if &groups[0] == &seg.index.groups[0] { // Settle may have made its index again
			seg.index.byFolder, seg.index.strays = r.maps[seg], r.strays[seg]
		}
	}
	s.publish()
}
