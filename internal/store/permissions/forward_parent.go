package permissions

import (
	"bytes"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A parent both grants and closes: it keeps out the readers of wherever else the file would lie. So over an
// exact link it follows the file. Over a guessed one the new id is left in no folder, until somebody places it.
//
// A feed's parent follows as a person's, since the feed has no row for the new id and would withdraw it.
// The feed takes it back by naming the new id, in any load that could have moved the old one.

// carriedPrefix and an id, in the bucket keys.Derived, hold the feeds for which its parent was carried or withheld.
const carriedPrefix = "c"

// namedPrefix, an id and a folder say that a feed's row has had the id's file there. A row that names
// the folder for the file's next id is taken for that row, and not for a placement of the id's own.
const namedPrefix = "r"

// carriedFor returns the feeds whose placement of an old id a parent's slot stands for.
func (w *writer) carriedFor(s *slot) []string {
	if !s.has(keys.ByHand) {
		return nil
	}
	return w.oldIDsFeeds(s)
}

func (w *writer) oldIDsFeeds(s *slot) []string {
	if !w.isUsed(keys.Derived.Key(carriedPrefix)) {
		return nil
	}
	feeds, ok := w.get(indexKey(carriedPrefix, s.fact.Name(), ""))
	if !ok {
		return nil
	}
	return strings.Split(string(feeds), ",")
}

// placers returns who has decided where something lies. The source "folders" only supplies a default.
func (w *writer) placers(s *slot) []string {
	if feeds := w.carriedFor(s); feeds != nil {
		return feeds
	}
	return s.others(keys.FolderSource)
}

// handBack returns a slot as a change is to find it: a carried parent is its feed's again once that names it.
func (w *writer) handBack(s *slot, change *picketv1.PermissionChange, source string) *slot {
	if w.protocol3 || s.fact.Relation != keys.Parent {
		return s
	}
	if change.Missing {
		if request := s.requestOf(source); s.grants() && len(request.GetTarget()) > 0 && !s.has(source) {
			w.setDerived(namedPrefix, s.fact.Name(), string(request.Target), nil)
		}
		return s
	}
	_, target, present := factOf(change)
	if source == keys.ByHand && (!present || !bytes.Equal(target, s.target)) || w.mayUndoLostMove(s, source) {
		w.forgetCarried(s)
	}
	feeds := w.oldIDsFeeds(s)
	if !slices.Contains(feeds, source) {
		return s
	}
	after := s.clone()
	switch {
	case s.has(keys.ByHand):
		after.sources = feeds
		w.store(s, after)
	case !present || keys.IsWallsOnly(change.GetAdd().GetRelation()) || s.isDisplacedRow(source, target):
		return s
	case slices.Contains(s.pin.GetAgreed(), source): // the pin that withholds it is none against this feed
		after.pin.Reopened = true
	}
	w.forgetCarried(s)
	return after
}

// foldersNamedFor returns the folders in which rows have had a file, under this id or an earlier one.
func (w *writer) foldersNamedFor(s *slot) []string {
	folders := w.suffixes(indexKey(namedPrefix, s.fact.Name(), ""))
	for _, request := range s.feedsRequests() {
		folders = append(folders, string(request.Target))
	}
	if !slices.Contains(w.placers(s), keys.ByHand) {
		folders = append(folders, string(s.target))
	}
	return folders
}

// feedsRequests returns the feeds' moves that are held back.
func (s *slot) feedsRequests() []*wire.PermissionPin_Wish {
	return slices.DeleteFunc(slices.Clone(s.pin.GetWishes()), func(request *wire.PermissionPin_Wish) bool {
		return request.Source == keys.ByHand || request.Source == keys.FolderSource || len(request.Target) == 0
	})
}

// hasOwnPlace reports whether a new id was put in a folder that owes nothing to its old id's rows, even if it is withheld now.
func (w *writer) hasOwnPlace(s, original *slot) bool {
	isOwn := func(folder []byte) bool {
		return !bytes.Equal(folder, original.target) && !slices.Contains(w.foldersNamedFor(original), string(folder))
	}
	switch {
	case w.links.reused[s.fact.Name()]:
		return false
	case s.present:
		return len(w.placers(s)) > 0 && isOwn(s.target)
	}
	return slices.ContainsFunc(s.feedsRequests(), func(request *wire.PermissionPin_Wish) bool { return isOwn(request.Target) })
}

// carryHeldMoves keeps a person's word against the feeds that have yet to agree with it.
func (s *slot) carryHeldMoves(original *slot) {
	for _, request := range original.feedsRequests() {
		if request.Reserves || s.requestOf(request.Source) != nil || !original.has(keys.ByHand) && !original.closedTo(request.Source) {
			continue
		}
		s.deferEdit(edit{source: request.Source, present: true, target: request.Target}, notSentSince)
		if !s.has(keys.ByHand) {
			s.pin.Closed, s.pin.Reopened = true, true
		}
	}
}

func (w *writer) forgetCarried(s *slot) {
	if w.isUsed(keys.Derived.Key(carriedPrefix)) {
		w.delete(indexKey(carriedPrefix, s.fact.Name(), ""))
	}
}

// carryParent is carrySlot for a parent.
func (w *writer) carryParent(original, before *slot, r restrictions, source string) (changed bool) {
	after, link := before.clone(), r.link
	switch {
	case original.grants():
		w.carryPlacement(original, after, r)
	case original.pin.GetClosed() && !original.pin.Reopened && original.guess() == nil && w.oldIDsFeeds(original) == nil:
		if w.forgetCarried(after); original.wallsOnly {
			w.carryWallsOnly(original, after)
		} else if after.carryRevocation(); w.isGuessing(link) {
			after.listAsGuessed(before)
		}
	case original.wallsOnly && w.oldIDsFeeds(original) == nil:
		w.carryWallsOnly(original, after)
	case link != mergedLink && (!before.closedToAll() || before.pin.Reopened):
		w.carryWaiting(original, after, w.oldIDsFeeds(original))
		if link == exactLink {
			w.releaseIfBack(original, after)
		}
	}
	return w.saveCarried(before, after, source)
}

func (w *writer) carryPlacement(original, s *slot, r restrictions) {
	placers, isThere := w.placers(original), bytes.Equal(s.target, original.target)
	if slices.ContainsFunc(placers, original.closedTo) { // a feed has the row, but may not move it
		placers = []string{keys.ByHand}
	}
	switch {
	case len(placers) == 0:
	case r.link == mergedLink:
		if !w.isPlacedSince(s, placers, r.hearing) && w.exposes(s, original.fact.Name(), original.target) {
			w.withhold(s, original.target, w.alsoPlaceHost(s, placers))
		} else if s.guess() != nil && r.hearing != repeated {
			w.withhold(s, s.guess().Target, w.entitled(s, original, placers))
		}
		s.releaseToFolders(original.target)
	case isThere && len(w.placers(s)) > 0 && w.carriedFor(s) == nil: // whoever has placed the new id agrees
		if r.hearing != repeated {
			s.carryHeldMoves(original)
		}
	case !w.givesWay(s, placers), s.closedToAll() && !s.pin.Reopened && s.guess() == nil:
	case r.link == exactLink && !w.hasOwnPlace(s, original) && w.tree.check(s.fact.Name(), w.tree.folder(original.target)) == nil:
		w.placeAs(s, original.target, placers)
		s.carryHeldMoves(original)
		for _, folder := range w.foldersNamedFor(original) {
			w.setDerived(namedPrefix, s.fact.Name(), folder, nil)
		}
	case !isThere:
		w.withhold(s, w.guessedFolder(s, original.target), w.entitled(s, original, placers))
	}
}

// guessedFolder returns the folder that a new id is withheld for, once it has text from another. Its own directory
// replaces no earlier guess, since releaseToFolders would then put it there with the other folder's text.
func (w *writer) guessedFolder(s *slot, folder []byte) []byte {
	_, id, _ := strings.Cut(s.fact.Name(), ":")
	if earlier := s.guess().GetTarget(); len(earlier) > 0 && !s.present && !w.links.reused[s.fact.Name()] && string(folder) == path.Dir(id) {
		return earlier
	}
	return folder
}

// isPlacedSince reports whether a document's folder may have been chosen in answer to the same link, when it last came.
func (w *writer) isPlacedSince(s *slot, oldPlacers []string, h hearing) bool {
	return h != first && slices.ContainsFunc(w.placers(s), func(placer string) bool {
		return h == repeated || placer != keys.ByHand && slices.Contains(oldPlacers, placer)
	})
}

// entitled returns those of an old id's placers that may place a new id. If that is
// withheld already, for text from another folder, they must have placed that text too.
func (w *writer) entitled(s, original *slot, placers []string) []string {
	if s.guess() == nil || s.present || w.links.reused[s.fact.Name()] {
		return placers
	}
	if bytes.Equal(s.guess().Target, original.target) && len(s.pin.Agreed) > 0 {
		return slices.Clone(s.pin.Agreed)
	}
	return slices.DeleteFunc(slices.Clone(placers), func(placer string) bool { return !slices.Contains(s.pin.Agreed, placer) })
}

// alsoPlaceHost returns those of an old id's placers that have also placed the document which takes in its text.
// Any other would undo the choice that was made for that document's own text.
func (w *writer) alsoPlaceHost(host *slot, placers []string) []string {
	own := w.placers(host)
	if !w.comparesEnds() || len(own) == 0 || w.links.reused[host.fact.Name()] {
		return placers
	}
	return slices.DeleteFunc(slices.Clone(placers), func(placer string) bool { return !slices.Contains(own, placer) || host.closedTo(placer) })
}

// carryWaiting is for an old id that lay in no folder, and that only some sources may place.
func (w *writer) carryWaiting(original, s *slot, feeds []string) {
	folder := original.target
	if guess := original.guess(); guess != nil {
		folder = guess.Target
	}
	switch {
	case len(folder) > 0:
		if w.givesWay(s, feeds) {
			w.withhold(s, folder, feeds)
		}
	case original.isReserved() || len(feeds) > 0:
		if feeds = slices.Concat(feeds, original.reservedFor()); w.givesWay(s, feeds) {
			s.unplace(feeds)
			w.noteCarried(s, feeds)
		}
	case original.pin.GetReopened() && !slices.ContainsFunc(s.sources, func(placer string) bool { return !original.closedTo(placer) }):
		s.pin = proto.CloneOf(original.pin)
		s.displace()
		s.remove()
	}
}

// givesWay reports whether a new id's parent yields to its old id's, unlike one that a person or the same feed chose.
func (w *writer) givesWay(s *slot, oldPlacers []string) bool {
	if w.links.reused[s.fact.Name()] && s.has(keys.ByHand) { // that was said of what had the id before
		return true
	}
	if w.carriedFor(s) != nil {
		return true
	}
	return !slices.ContainsFunc(s.sources, func(source string) bool {
		return source == keys.ByHand || slices.Contains(oldPlacers, source)
	})
}

// exposes reports whether a document would show text of an old id to people whom that was filed away from.
// A file wasn't if its folder has readers, and they include all of its own directory's. A feed's id names no directory.
func (w *writer) exposes(host *slot, old string, filedIn []byte) bool {
	if !host.grants() {
		return false
	}
	allowed := w.viewers(filedIn)
	if len(allowed) == 0 {
		return true
	}
	_, id, _ := strings.Cut(old, ":")
	directory := path.Dir(id)
	isFile := w.known("folder:"+directory) && !w.isNamedMove(old, host.fact.Name())
	return (!isFile || w.hasOtherReaders([]byte(directory), allowed)) && w.hasOtherReaders(host.target, allowed)
}

// placeAs puts a new id where its old one was placed.
func (w *writer) placeAs(s *slot, folder []byte, placers []string) {
	if !bytes.Equal(s.target, folder) {
		s.displace()
	}
	if s.dropRequest(keys.ByHand); s.pin != nil {
		s.pin.Closed, s.pin.Reopened, s.pin.Agreed = false, false, nil
	}
	s.put(folder, keys.ByHand)
	w.tx.Opens(s.key, s.fact.Name())
	w.noteCarried(s, placers)
}

func (w *writer) noteCarried(s *slot, placers []string) {
	if w.forgetCarried(s); len(placers) > 0 && !slices.Contains(placers, keys.ByHand) {
		w.setDerived(carriedPrefix, s.fact.Name(), "", []byte(strings.Join(placers, ",")))
	}
}

// displace lists the rows that have placed something as held back.
func (s *slot) displace() {
	for _, source := range s.others(keys.ByHand) {
		s.deferEdit(edit{source: source, present: true, target: s.target}, pinned)
	}
}

// isDisplacedRow reports whether a feed only repeats the row that it had before the id was withheld.
func (s *slot) isDisplacedRow(source string, folder []byte) bool {
	if s.protocol3 || s.present || s.guess() == nil || source == keys.ByHand || bytes.Equal(s.guess().Target, folder) {
		return false
	}
	return bytes.Equal(s.requestOf(source).GetTarget(), folder)
}

// withhold takes a new id out of its folder, since it may belong in another. Only a person, or the feeds
// that placed its old id, may place it again, and those only with a new row. Lifting the guess puts it in that other folder.
func (w *writer) withhold(s *slot, folder []byte, placers []string) {
	displaced := s.guess().GetDisplaced()
	if s.grants() && len(w.placers(s)) > 0 && !w.protocol3 {
		displaced = s.target
	}
	s.unplace(placers)
	w.noteCarried(s, placers)
	s.deferEdit(edit{source: keys.ByHand, present: true, target: folder}, guessed)
	s.guess().Displaced = displaced
}

func (s *slot) unplace(placers []string) {
	s.displace()
	s.remove()
	s.pinAgainstOthers(placers)
}

func (s *slot) reservedFor() (feeds []string) {
	for _, request := range s.pin.Wishes {
		if request.Reserves {
			feeds = append(feeds, request.Source)
		}
	}
	return feeds
}

func (s *slot) pinAgainstOthers(placers []string) {
	pin := s.ensurePin()
	pin.Closed, pin.Reopened = true, false
	pin.Agreed = slices.DeleteFunc(slices.Clone(placers), func(source string) bool { return source == keys.ByHand })
}

// releaseToFolders ends the withholding of a new id that lies in the very folder where its old one was placed.
func (s *slot) releaseToFolders(folder []byte) {
	mirrored := s.requestOf(keys.FolderSource).GetTarget()
	if !s.present && bytes.Equal(mirrored, folder) && bytes.Equal(s.guess().GetTarget(), folder) {
		s.put(folder, keys.FolderSource)
		s.pin = nil
	}
}

// forwardParent follows a change to where an old id lies.
func (w *writer) forwardParent(change *picketv1.PermissionChange, before, after *slot, e edit) (changed bool) {
	if e.source == keys.FolderSource {
		return false
	}
	if e.missing && before.has(e.source) && !after.present {
		w.holdForOldID(after, e.source)
	}
	for _, to := range w.reachFor(e.source, after.fact.Name())[1:] {
		if w.vouchFor(to.name); to.takesProvisionally(e) {
			changed = w.forwardParentProvisionally(before, after, e, to) || changed
		} else {
			changed = w.forwardParentTo(to, change, before, after, e) || changed
		}
	}
	return changed
}

func (w *writer) forwardParentTo(to place, change *picketv1.PermissionChange, before, after *slot, e edit) (changed bool) {
	isThere := after.present && bytes.Equal(after.target, e.target)
	restricts := !bytes.Equal(before.requestOf(e.source).GetTarget(), e.target) || after.requestOf(e.source).GetRestricts()
	if e.present && !isThere && to.link != mergedLink {
		w.forwardHeldMoves(after, to.name)
	}
	switch {
	case !e.present:
		return !after.present && (e.byHand() || before.present) && w.unfile(to, e)
	case e.byHand() && to.link == exactLink:
		return w.apply(w.renamed(change, to.name, "", after))
	case e.byHand() || !after.sameFact(before) || !isThere && restricts:
		return w.closeAsIfIn(to, e, before, isThere)
	}
	return false
}

// forwardHeldMoves notes at a new id, which a person has placed like the old one, what is held back there.
func (w *writer) forwardHeldMoves(old *slot, id string) {
	before := w.load(keys.FactKey(id, keys.Parent, ""))
	if slices.Contains(w.placers(before), keys.ByHand) && bytes.Equal(before.target, old.target) {
		after := before.clone()
		after.carryHeldMoves(old)
		w.store(before, after)
	}
}

// holdForOldID follows a feed that lacks an id's row. If it still places an earlier id of the file, it has only
// not learnt the new one, so no default may take its place. Release 0.1.2 carried parents as their feeds' own.
func (w *writer) holdForOldID(s *slot, feed string) {
	if !w.isUsed(keys.Derived.Key(forwardPrefix)) {
		return
	}
	for _, earlier := range w.linksInto(s.fact.Name()) {
		if t, _ := w.timesOf(earlier.name, s.fact.Name()); t.isPastFor(feed) { // the row is another document's
			continue
		}
		old := w.load(keys.FactKey(earlier.name, keys.Parent, ""))
		if earlier.link != mergedLink && (len(earlier.paths) == 0 || earlier.link == exactLink) && !s.closedToAll() && (old.has(feed) || slices.Contains(w.oldIDsFeeds(old), feed)) {
			after := s.clone()
			w.carryWaiting(old, after, []string{feed})
			w.saveCarried(s, after, feed)
			return
		}
	}
}

// unfile follows a person or a feed that has taken an old id out of its folder.
func (w *writer) unfile(to place, e edit) (changed bool) {
	before := w.load(keys.FactKey(to.name, keys.Parent, ""))
	after := before.clone()
	switch {
	case e.byHand():
		w.forgetCarried(after)
		if after.carryRevocation(); to.isGuess() {
			after.listAsGuessed(before)
		}
	case slices.Contains(w.carriedFor(before), e.source):
		// The feed may have dropped the row because the name has changed, so no default takes its place.
		after.sources, after.wallsOnly = []string{e.source}, true
		after.pinAgainstOthers(after.sources)
	}
	return w.saveCarried(before, after, e.source)
}

// followsOldID reports whether a source that moves an old id out of a folder has a say in where the new one lies.
func (w *writer) followsOldID(s *slot, left []byte, source string) bool {
	switch {
	case source == keys.ByHand:
		return true
	case s.has(source): // it knows the new id too
		return false
	case !s.present:
		return !s.closedTo(source)
	}
	return bytes.Equal(s.target, left) || !slices.ContainsFunc(w.placers(s), func(placer string) bool { return placer != source })
}

// closeAsIfIn gives a place the walls and level of the folder that its old id is to go into, and none of the grants.
// If the old id has gone there, the place also loses the readers that such a move would have cost it.
func (w *writer) closeAsIfIn(to place, e edit, old *slot, moved bool) (changed bool) {
	before := w.load(keys.FactKey(to.name, keys.Parent, ""))
	after := before.clone()
	follows := w.followsOldID(before, old.target, e.source) && (e.wallsOnly || !bytes.Equal(before.target, e.target))
	// A feed that has dropped the new id's rows, and files the old one again, has taken its document back.
	isBack := !e.byHand() && !old.present && w.isFeedsOldID(old.fact.Name()) && (w.hasLostItsRows(to.name) || w.hasOnlyDroppedGrants(to.name))
	if moved && follows && !isBack && (to.link != mergedLink || w.exposes(before, old.fact.Name(), e.target)) {
		placers := []string{e.source}
		if to.link == mergedLink {
			placers = w.alsoPlaceHost(before, placers)
		}
		w.withhold(after, e.target, placers)
	}
	w.heldMoves = append(w.heldMoves, heldMove{key: after.key, wanted: e.target, source: e.source})
	return w.saveCarried(before, after, e.source)
}
