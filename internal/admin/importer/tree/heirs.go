package tree

import (
	"maps"
	"path"
	"slices"
	"strings"
)

// When a file without text goes, whatever was made from it gets its restrictions. Its heirs are the files that have its
// bytes, its pages or its name, and the heirs of those. Every import adds to them, and follows them as they move. One
// that comes after the file has gone gets the restrictions at once.

// mostHeirBytes bounds each list of heirs in an entry. Those that don't fit get the restrictions without waiting.
const mostHeirBytes = 32 << 10

// presumptions has heirs by the trait that speaks for them.
type presumptions map[string][]string

func (p presumptions) all() []string { return slices.Concat(slices.Collect(maps.Values(p))...) }

// An original is a file without text that may have heirs.
type original struct {
	Textless
	id string
	// isFresh says that this import is the first to find its bytes at the id.
	isFresh bool
}

// A succession works out one import's heirs. They are named by the ids that they have once it is done.
type succession struct {
	*textlessMatcher
	names *nameIndex
	// next has the ids that each file, or text of it, goes to in this import.
	next map[string][]string
	// holders has the files that there are with each mark.
	holders map[string][]string
}

// inherit gives the restrictions of the files that have gone to their heirs, and records the heirs of all.
func (x *textlessMatcher) inherit(folderMoves []Carry) {
	s := x.newSuccession(folderMoves)
	known, found, presumed := map[string][]string{}, map[string][]string{}, map[string]presumptions{}
	heirs, presumedAt := s.heirsOfFresh()
	for id, entry := range x.before {
		if !entry.Moved || entry.Sought {
			known[id] = s.follow(id, entry.Heirs)
			found[id], presumed[id] = s.madeFrom(original{Textless: entry, id: id}, x.converted[id], known[id])
			if len(s.placesOfBytes(id)) == 0 { // they inherit now, and so can't lapse
				s.spareNamesakes(id, slices.Concat(known[id], found[id]), presumed[id], presumedAt[id])
				found[id] = append(found[id], presumed[id].all()...)
			}
		}
	}
	foundFor := func(heirs []string) (ids []string) {
		for _, heir := range heirs { // which may have gone itself
			ids = append(ids, found[heir]...)
		}
		return ids
	}
	direct := func(id string) []string { return slices.Concat(known[id], found[id], foundFor(x.before[id].Heirs)) }
	for id := range known {
		places := s.placesOfBytes(id)
		for _, place := range places {
			if heirs[place] = append(heirs[place], direct(id)...); len(places) < manyFiles { // any may be the others' original
				heirs[place] = append(heirs[place], places...)
			}
			if presumedAt[place] == nil {
				presumedAt[place] = presumptions{}
			}
			for trait, ids := range presumed[id] {
				presumedAt[place][trait] = slices.Concat(presumedAt[place][trait], ids, foundFor(x.before[id].Presumed[trait]))
			}
		}
	}
	either := map[string][]string{}
	for id, ids := range heirs {
		either[id] = slices.Concat(ids, presumedAt[id].all())
	}
	for _, id := range slices.Sorted(maps.Keys(known)) {
		switch entry := x.before[id]; {
		case x.stays(id):
		case entry.Gone:
			s.bequeath(id, slices.DeleteFunc(slices.Clone(found[id]), func(to string) bool { return slices.Contains(known[id], to) }))
			s.recordGone(id, slices.Concat(entry.Heirs, known[id], found[id]))
		default:
			all := withTheirHeirs(slices.Concat(direct(id), presumed[id].all()), either)
			all = slices.DeleteFunc(all, func(to string) bool { return !s.mayHaveLeftTo(id, to) })
			s.bequeath(id, all)
			s.recordGone(id, slices.Concat(all, s.next[id]))
		}
	}
	for id, ids := range heirs {
		if !x.hasText(id) {
			s.record(id, withTheirHeirs(ids, heirs))
			s.recordPresumed(id, presumedAt[id], heirs)
		}
	}
}

func (x *textlessMatcher) newSuccession(folderMoves []Carry) *succession {
	s := &succession{textlessMatcher: x, names: x.indexNames(folderMoves), next: map[string][]string{}, holders: map[string][]string{}}
	for _, carry := range x.carries {
		s.next[carry.From] = append(s.next[carry.From], carry.To)
	}
	for _, l := range x.links {
		if l.is(derives) || l.is(left) {
			s.next[l.From] = append(s.next[l.From], l.To)
		}
	}
	for id, mark := range x.marks {
		s.holders[mark] = append(s.holders[mark], id)
	}
	for id, entry := range x.before {
		if x.stays(id) && !x.isHere(id) {
			s.holders[entry.Mark] = append(s.holders[entry.Mark], id)
		}
	}
	delete(s.holders, "")
	return s
}

// stays reports whether an entry's file is still at its id. With other bytes it is if it keeps its pages, if it is of
// a kind that people edit, or if it was no scan and can now be read. Any other may have been overwritten.
func (x *textlessMatcher) stays(id string) bool {
	if _, hasLeft := slices.BinarySearch(x.left, id); !x.wasHere(id) || !hasLeft {
		return x.wasHere(id)
	}
	return x.isHere(id) && x.renamedTo[id] == nil &&
		(slices.Contains(x.converted[id], id) || isEditable(id) || x.hasText(id) && len(x.before[id].Pages) == 0)
}

// placesOfBytes returns the ids that an entry's file may have now.
func (s *succession) placesOfBytes(id string) []string {
	if s.stays(id) {
		return []string{id}
	}
	return slices.DeleteFunc(slices.Clone(s.next[id]), func(to string) bool { return !s.isReceiver[to] || s.marks[to] != s.before[id].Mark })
}

// mayHaveLeftTo reports whether a file that has left its id counts as gone for an heir. In another folder it may be a copy
// whose original is deleted. And any new file with its bytes may be the one that it became.
func (s *succession) mayHaveLeftTo(from, heir string) bool {
	near := append(s.names.foldersOf(from, Textless{}), path.Dir(heir))
	return s.marks[heir] == s.before[from].Mark && s.isFirstSeen(heir) ||
		!slices.ContainsFunc(s.renamedTo[from], func(id string) bool { return slices.Contains(near, path.Dir(id)) })
}

// follow returns where an entry's heirs are now. One that is deleted keeps its id, since it may turn up again.
func (s *succession) follow(from string, heirs []string) (places []string) {
	for _, id := range heirs {
		for seen := map[string]bool{}; id != "" && !seen[id]; id = s.stored[id].GetMovedTo() {
			seen[id], places = true, append(places, s.next[id]...)
			isFilledIn := isEditable(id) && path.Ext(id) == path.Ext(from) && s.isHere(id) && s.hasChanged(id)
			if !s.isAnothers(id) && !isFilledIn {
				places = append(places, id)
			}
			if s.wasHere(id) {
				break
			}
		}
	}
	return places
}

// isAnothers reports whether the last file at an id has moved away, or was deleted and has an unrelated one in its place.
func (s *succession) isAnothers(id string) bool {
	entry, doc := s.before[id], s.stored[id]
	switch {
	case s.renamedTo[id] != nil:
		return true
	case s.wasHere(id):
		return false
	case entry.Gone:
		return s.isHere(id) && s.marks[id] != entry.Mark && !slices.Contains(s.converted[id], id)
	}
	return s.movedTo[id] != "" || doc.GetMovedTo() != "" || isVacant(doc) && s.hasText(id) && s.isNewcomer(id)
}

// madeFrom returns the files that this import shows to be an original's heirs, and all that are still presumed to be.
func (s *succession) madeFrom(o original, withPages, known []string) (ids []string, presumed presumptions) {
	presumed = presumptions{}
	presume := func(trait string, heirs ...string) {
		if !s.isCommon[trait] {
			presumed[trait] = append(presumed[trait], heirs...)
		}
	}
	for trait, heirs := range o.Presumed {
		presume(trait, s.follow(o.id, heirs)...)
	}
	holders := s.holders[o.Mark]
	if !o.Gone || !slices.ContainsFunc(holders, func(id string) bool { return !s.isFirstSeen(id) }) { // or else they are a copy's
		ids = slices.DeleteFunc(slices.Clone(withPages), func(id string) bool { return s.marks[id] == o.Mark || s.sharesOnlyForm(o, id) })
		// Of two that come together, either may be the copy. More are a template's.
		if len(holders) < manyFiles && (!o.isFresh || len(holders) == 2) {
			for _, id := range holders {
				switch {
				case !s.isHere(id) || !s.hasChanged(id) || s.isReceiver[id]:
				case stem(id) == stem(o.id) && path.Dir(id) != path.Dir(o.id): // as with the first few of a blank form
					presume(o.Mark, id)
				default:
					ids = append(ids, id)
				}
			}
		}
	}
	ids = append(ids, s.names.namedAfter(o)...)
	for _, id := range s.names.namedElsewhere(o, slices.Concat(known, ids, presumed.all())) {
		if !slices.Contains(ids, id) {
			presume(sharedName(o.id, id), id)
		}
	}
	if trait, near := s.names.namedAtHome(o, slices.Concat(known, ids, presumed.all())); len(near) > 0 {
		presume(trait, near...)
	}
	return ids, presumed
}

// ofEarlierScan stands for the trait of the heirs that a scan has taken over. Its own conversion tells nothing of them.
const ofEarlierScan = "earlier scan"

// spareNamesakes drops the presumed heirs that have nothing of a file but its common stem, if the file's own folder shows
// what became of it: it is converted there to other words, or scanned again. They are then presumed to be the new scan's.
func (s *succession) spareNamesakes(from string, heirs []string, presumed, ofNewScan presumptions) {
	if ofNewScan != nil {
		ofNewScan[ofEarlierScan] = presumed[ofEarlierScan]
		delete(presumed, ofEarlierScan)
	}
	home, trait := s.names.homeOf(from)
	conversions := slices.DeleteFunc(append(heirs, from), func(id string) bool {
		return !s.hasText(id) || path.Dir(id) != path.Dir(from) || stem(id) != stem(from)
	})
	isConverted, nextTrait := len(conversions) > 0, ofEarlierScan
	if home == "" || !isConverted && ofNewScan == nil {
		return
	}
	if isConverted {
		nextTrait = trait
	}
	presumed[trait] = slices.DeleteFunc(presumed[trait], func(id string) bool {
		isSpared := strings.HasPrefix(id, home+"/") && commonEnd(from, id) < 2 && (isConverted || !s.isFirstSeen(id)) &&
			!s.readsLikeAny(id, conversions)
		if isSpared && ofNewScan != nil {
			ofNewScan[nextTrait] = append(ofNewScan[nextTrait], id)
		}
		return isSpared
	})
}

// likeReadings is the least likeness of two readings of one scan, which may have a quarter of their words different.
const likeReadings = 0.25

func (s *succession) readsLikeAny(id string, conversions []string) bool {
	sketch := sketchOf(s.stored[id])
	if s.hasText(id) {
		sketch = s.files[id].sketch
	}
	return slices.ContainsFunc(conversions, func(other string) bool { return sketch.Likeness(s.files[other].sketch) >= likeReadings })
}

// sharesOnlyForm reports whether a file in another folder has none but common pages of an original, and no rare name of it.
func (s *succession) sharesOnlyForm(o original, id string) bool {
	tells := func(page uint64) bool {
		return !s.isCommon[pageTrait(page)] && slices.Contains(s.pages[id].Hashes, page)
	}
	return path.Dir(id) != path.Dir(o.id) && !slices.ContainsFunc(o.Pages, tells) &&
		(stem(id) != stem(o.id) || s.isCommon[sharedName(o.id, id)])
}

// heirsOfFresh returns the heirs of the files without text that are new at their ids.
func (s *succession) heirsOfFresh() (map[string][]string, map[string]presumptions) {
	fresh, heirs, presumed := map[string]Textless{}, map[string][]string{}, map[string]presumptions{}
	for id, mark := range s.marks {
		if s.hasChanged(id) {
			fresh[id] = Textless{Mark: mark, Pages: s.pagesToStore(id)}
		}
	}
	withPages := s.findConverted(fresh, manyFiles)
	for id, entry := range fresh {
		heirs[id], presumed[id] = s.madeFrom(original{entry, id, true}, withPages[id], nil)
	}
	return heirs, presumed
}

func withTheirHeirs(ids []string, heirs map[string][]string) []string {
	all := map[string]bool{}
	for queue := slices.Clone(ids); len(queue) > 0; queue = queue[1:] {
		if id := queue[0]; !all[id] {
			all[id], queue = true, append(queue, heirs[id]...)
		}
	}
	return slices.Collect(maps.Keys(all))
}

// besides returns some ids in order, each once, and without one of them.
func besides(id string, ids []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(other string) bool { return other == id })
}

func (s *succession) bequeath(from string, heirs []string) {
	for _, to := range besides(from, heirs) {
		if !slices.Contains(s.givers[to], from) {
			s.bequests = append(s.bequests, Carry{Move: Move{from, to}, Vacated: !s.isHere(from)})
		}
	}
}

// fit returns as many of a file's heirs as its entry has room for, and bequeaths to the others.
func (s *succession) fit(id string, heirs []string) []string {
	heirs, size := besides(id, heirs), 0
	for i, heir := range heirs {
		if size += len(heir); size > mostHeirBytes {
			s.bequeath(id, heirs[i:])
			return heirs[:i]
		}
	}
	return heirs
}

func (s *succession) recordPresumed(id string, presumed presumptions, heirs map[string][]string) {
	kept := map[string][]string{}
	for _, trait := range slices.Sorted(maps.Keys(presumed)) {
		if ids := s.fit(id, withTheirHeirs(presumed[trait], heirs)); len(ids) > 0 {
			kept[trait] = ids
		}
	}
	if s.changes[id] != nil || !maps.EqualFunc(kept, s.before[id].Presumed, slices.Equal) {
		s.change(id).Presumed = kept
	}
}

func (s *succession) record(id string, heirs []string) {
	if heirs = s.fit(id, heirs); s.changes[id] != nil || !slices.Equal(heirs, s.before[id].Heirs) {
		s.change(id).Heirs = heirs
	}
}

// recordGone keeps what a later import needs to know the heirs that are still to come.
func (s *succession) recordGone(id string, heirs []string) {
	if s.isHere(id) || s.renamedTo[id] != nil {
		return
	}
	s.record(id, heirs)
	s.recordPresumed(id, nil, nil)
	if folders := besides(path.Dir(id), s.names.foldersOf(id, s.before[id])); !slices.Equal(folders, s.before[id].Folders) {
		s.change(id).Folders = folders
	}
	if len(heirs) > 0 && !s.before[id].Gone {
		s.change(id).Gone = true
	}
}
