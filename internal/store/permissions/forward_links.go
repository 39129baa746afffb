package permissions

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// A link leads from an id that a file, folder, user or group has left to one that it took. Only an id that nothing
// has is the start of links. When one is used again, the links that led to it are made to lead where its own did.
//
// If another file takes an id at once, the version that left stands in for the id as a departure: the links that
// led to the id lead to that, and from there to the new ids. So a repeat of the call moves no link a second time.

// These begin keys in the bucket keys.Derived.
const (
	// forwardPrefix, an old id and a new one are a link.
	forwardPrefix = "f"
	// oldUserPrefix and oldGroupPrefix list the users and groups that have other names.
	oldUserPrefix, oldGroupPrefix = "o", "g"
	// groupsIndexedKey says that the list of groups is whole.
	groupsIndexedKey = "indexed groups"
)

func oldNameKey(name string) []byte {
	if isGroup(name) {
		return keys.Derived.Key(oldGroupPrefix + name)
	}
	return keys.Derived.Key(oldUserPrefix + name)
}

// A linkKind says how far two ids are known to be one thing. A path is as weak as its weakest link.
type linkKind byte

const (
	// exactLink is the only kind that may grant.
	exactLink linkKind = iota
	// guessedLink leads to a new id that seems to be the old one's file. Those of release 0.1.2 count as such.
	guessedLink
	// mergedLink leads to a document that has a place of its own, and has taken in text of the old id.
	mergedLink
)

func (w *writer) kindOf(c *picketv1.CopyRestrictions) linkKind {
	switch {
	case !c.Guessed && !w.isJoined(c.To):
		return exactLink
	case c.Placed && !w.links.reused[c.To]:
		return mergedLink
	}
	return guessedLink
}

// isJoined reports whether the request gives a document or folder several old ids as its own. That is a merge.
func (w *writer) isJoined(name string) bool {
	if w.links.joined == nil {
		w.links.joined = map[string]bool{}
		from := map[string]string{}
		for _, change := range w.req.Changes {
			if c := change.GetCopyRestrictions(); c.GetFrom() != c.GetTo() && !c.Guessed && !isPrincipal(c.To) {
				w.links.joined[c.To] = w.links.joined[c.To] || from[c.To] != "" && from[c.To] != c.From
				from[c.To] = c.From
			}
		}
	}
	return w.links.joined[name]
}

// A hearing says whether the store has had a copy before. An import sends each before its rows, and again after them.
type hearing byte

const (
	// unrecorded is for a copy that leaves no link to know it by.
	unrecorded hearing = iota
	first
	repeated
)

// hearingOf must come before relink.
func (w *writer) hearingOf(c *picketv1.CopyRestrictions) hearing {
	from := c.From
	if departs(c) {
		from = departureOf(c)
	} else if !c.Vacated {
		return unrecorded
	}
	if w.has(indexKey(forwardPrefix, from, c.To)) {
		return repeated
	}
	return first
}

// A link's value is its kind. A guessed one has none, like all that release 0.1.2 stored.
func linkValue(kind linkKind) []byte {
	if kind == guessedLink {
		return nil
	}
	return []byte{byte(kind)}
}

func parseLinkKind(value []byte) linkKind {
	if len(value) == 0 {
		return guessedLink
	}
	return linkKind(value[0])
}

// A place is an id, and the kind of the link or path that leads to it.
type place struct {
	name string
	link linkKind
	// paths has the questions on the way, unless some way has none.
	paths provisional.Paths
	// asked says that all doubt about the way is, or was, in its questions. So what follows it is listed as no guess.
	asked bool
}

func (p place) isGuess() bool { return p.link != exactLink && !p.asked }

// isSame reports whether the place is beyond doubt the same thing under a later name.
func (p place) isSame() bool { return p.link == exactLink && len(p.paths) == 0 }

// then returns where a link from a place leads.
func (p place) then(next place) place {
	asked := (p.asked || next.asked) && !p.isGuess() && !next.isGuess()
	return place{next.name, max(p.link, next.link), p.paths.Along(next.paths), asked}
}

// or joins two ways to one place. A way with no question decides alone, so that no release leaves another's kind behind.
func (p place) or(other place) place {
	switch {
	case len(p.paths) == 0 && len(other.paths) > 0:
		return p
	case len(p.paths) > 0 && len(other.paths) == 0:
		return other
	}
	return place{p.name, min(p.link, other.link), p.paths.Or(other.paths), p.asked || other.asked}
}

func (p place) equal(other place) bool {
	return p.link == other.link && p.asked == other.asked && p.paths.Equal(other.paths)
}

// parseLink takes the id at one end of a link, and its value.
func (k *records) parseLink(name string, value []byte) place {
	var stored wire.LinkPaths
	if len(value) > 1 {
		k.fail(stored.UnmarshalVT(value[1:]))
	}
	return place{name, parseLinkKind(value), stored.Paths, stored.Asked}
}

// A linkCache is what one command has learned about links.
type linkCache struct {
	// used says, by prefix, whether the store has any such key.
	used map[string]bool
	// into has the ids that are linked to each id that linksInto is for. It is nil until it is needed.
	into map[string]map[string]bool
	// pinned has the keys of pinned grants by their principal. It too is nil until it is needed.
	pinned map[string][]string
	// departed says that the request's departures have been made.
	departed bool
	// reused has the ids that the request has given to something new.
	reused map[string]bool
	// joined is isJoined's.
	joined map[string]bool
	// looked has the users whom findSpelling has looked up.
	looked map[string]bool
	// repeating is set while a change is forwarded. visited is instead, for an entry of protocol 3.
	repeating bool
	visited   visits
}

// isUsed spares most stores the reads of the keys that only renames and directories make.
func (w *writer) isUsed(prefix []byte) bool {
	used, known := w.links.used[string(prefix)]
	if !known {
		used = w.hasPrefix(prefix)
		put(&w.links.used, string(prefix), used)
	}
	return used
}

func put(set *map[string]bool, key string, value bool) {
	if *set == nil {
		*set = map[string]bool{}
	}
	(*set)[key] = value
}

func (w *writer) setDerived(prefix, name, other string, value []byte) {
	w.set(indexKey(prefix, name, other), value)
	put(&w.links.used, string(keys.Derived.Key(prefix)), true)
}

// linksFrom returns where an id's thing has gone. A file that was split has gone to several places.
func (w *writer) linksFrom(name string) (next []place) {
	if w.isUsed(keys.Derived.Key(forwardPrefix)) {
		prefix := indexKey(forwardPrefix, name, "")
		w.scan(prefix, func(key, value []byte) { next = append(next, w.parseLink(string(key[len(prefix):]), value)) })
	}
	return next
}

// linksInto is for an id in one of the request's copies or missing rows. Links are stored by
// their start, so the first call reads them all.
func (w *writer) linksInto(name string) (earlier []place) {
	if w.links.into == nil {
		w.links.into = map[string]map[string]bool{}
		for _, change := range w.req.Changes {
			if c := change.GetCopyRestrictions(); c != nil {
				w.links.into[c.From], w.links.into[c.To] = map[string]bool{}, map[string]bool{}
			} else if change.Missing {
				w.links.into[change.GetRemove().GetObject()] = map[string]bool{}
			}
		}
		w.scan(keys.Derived.Key(forwardPrefix), func(key, _ []byte) {
			if f, ok := ParseForward(key); ok && w.links.into[f.To] != nil {
				w.links.into[f.To][f.From] = true
			}
		})
	}
	for _, from := range slices.Sorted(maps.Keys(w.links.into[name])) {
		value, _ := w.get(indexKey(forwardPrefix, from, name))
		earlier = append(earlier, w.parseLink(from, value))
	}
	return earlier
}

func (w *writer) setLink(from string, to place) {
	value := linkValue(to.link)
	if len(to.paths) > 0 || to.asked {
		paths, err := (&wire.LinkPaths{Paths: to.paths, Asked: to.asked}).MarshalVT()
		w.fail(err)
		value = append([]byte{byte(to.link)}, paths...)
	}
	w.setDerived(forwardPrefix, from, to.name, value)
	if isUser(from) || isGroup(from) && !w.protocol3 {
		w.set(oldNameKey(from), nil)
	}
	if into := w.links.into[to.name]; into != nil {
		into[from] = true
	}
}

// addLink keeps a link that is there already, if it is surer.
func (w *writer) addLink(from string, to place) {
	value, ok := w.get(indexKey(forwardPrefix, from, to.name))
	known := w.parseLink(to.name, value)
	if ok {
		to = known.or(to)
	}
	if from != to.name && (!ok || !to.equal(known)) {
		w.setLink(from, to)
	}
}

func (w *writer) deleteLink(from, to string) {
	w.delete(indexKey(forwardPrefix, from, to))
	w.forgetTimes(from, to)
	delete(w.links.into[to], from)
}

func (w *writer) cutLinks(from string) {
	for _, to := range w.linksFrom(from) {
		w.deleteLink(from, to.name)
		w.delete(oldNameKey(from))
	}
}

// linksKey stands for all of an id's links, in the guard against late copies.
func linksKey(name string) []byte { return indexKey(forwardPrefix, name, "") }

// relink records what a copy says about where things are.
func (w *writer) relink(c *picketv1.CopyRestrictions, source string) {
	w.makeDepartures()
	if !isDocument(c.To) {
		w.revoked.limits = nil
	}
	if !c.KeepsLinks && w.reuse(c.To) || c.From != c.To {
		w.tx.Opens(linksKey(c.To), c.To)
	}
	w.noteLineOfOldID(c)
	w.noteTimes(c, source)
	kind := w.kindOf(c)
	to := place{c.To, kind, questionOf(c), c.Provisional || (c.Strict || c.EndsAt != 0) && kind != exactLink}
	if kind == mergedLink && !c.Provisional && w.hearingOf(c) != repeated { // it is no longer just the file that its earlier ids had
		w.extendLinksInto(place{name: c.To, link: guessedLink, asked: c.EndsAt != 0}) // what follows a feed's moves is no guess
	}
	switch {
	case c.From == c.To:
		if c.Guessed { // what has come to the id may not be what the links into it meant
			w.weakenLinksInto(c.To, guessedLink)
		} else if c.Refilled {
			w.cutLinksInto(c.To)
		}
	case c.Vacated:
		if c.ProvisionalLater && c.Refilled { // the old id is still in use, so its parent may be another document's
			to.link = mergedLink
		}
		w.addLink(c.From, to)
		w.tx.Closes(linksKey(c.From))
	case departs(c):
		w.addLink(departureOf(c), to)
	case c.Refilled: // nobody knows which of the two files an earlier id meant
		for _, earlier := range w.linksInto(c.From) {
			w.addLink(earlier.name, earlier.then(place{c.To, max(kind, guessedLink), to.paths, to.asked}))
		}
		if kind == exactLink {
			w.weakenLinksInto(c.From, guessedLink)
		}
	}
}

// noteLineOfOldID tells the review queue of an old id that may be the rest of a split. The version store can't, since
// an import may send that line before the move. An id that the document only passes through is none.
func (w *writer) noteLineOfOldID(c *picketv1.CopyRestrictions) {
	if w.tx.Protocol() < wire.LoadsProtocol || !c.ProvisionalLater || !c.Refilled {
		return
	}
	w.isJoined(c.From) // which finds the new ids of all the request's moves
	if _, isOnTheWay := w.links.joined[c.From]; !isOnTheWay {
		w.set(keys.Under(keys.OldIDLinePrefix, strings.TrimPrefix(c.From, "doc:")), nil)
	}
}

// reuse gives an id to something new. It reports whether that ended links.
func (w *writer) reuse(name string) bool {
	if isUser(name) {
		w.unlinkSpellings(name)
		w.delete(indexKey(clearancePrefix, name, ""))
	}
	next := w.linksFrom(name)
	if len(next) == 0 {
		return false
	}
	for _, earlier := range w.linksInto(name) {
		w.deleteLink(earlier.name, name)
		for _, to := range next {
			w.addLink(earlier.name, earlier.then(to))
		}
	}
	w.cutLinks(name)
	put(&w.links.reused, name, true)
	return true
}

// cutLinksInto gives the id of a deleted file to an unrelated one. The links then end in a departure
// that leads nowhere, so that reuse still knows their starts for ids that were left.
func (w *writer) cutLinksInto(name string) {
	for _, earlier := range w.linksInto(name) {
		w.deleteLink(earlier.name, name)
		w.addLink(earlier.name, place{name: departureOf(&picketv1.CopyRestrictions{From: name}), link: guessedLink})
		w.tx.Opens(linksKey(earlier.name), name)
	}
	put(&w.links.reused, name, true)
}

func (w *writer) weakenLinksInto(name string, kind linkKind) {
	w.extendLinksInto(place{name: name, link: kind})
}

// extendLinksInto adds a step to each link into a place's id.
func (w *writer) extendLinksInto(step place) {
	for _, earlier := range w.linksInto(step.name) {
		w.setLink(earlier.name, earlier.then(step))
	}
}

func departs(c *picketv1.CopyRestrictions) bool {
	return c.GetRefilled() && c.FromVersion != 0 && !c.Vacated && c.From != c.To
}

// departurePrefix begins no id, since each begins with its type.
const departurePrefix = "@"

func departureOf(c *picketv1.CopyRestrictions) string {
	return departurePrefix + string(binary.BigEndian.AppendUint64(nil, c.FromVersion)) + c.From
}

// makeDepartures comes before the request's first link, which may lead to an id that a later copy refills.
func (w *writer) makeDepartures() {
	if w.links.departed {
		return
	}
	w.links.departed = true
	var leaving []*picketv1.CopyRestrictions
	isSure := map[string]bool{}
	for _, change := range w.req.Changes {
		if c := change.GetCopyRestrictions(); departs(c) && len(w.linksFrom(departureOf(c))) == 0 {
			// A link has no time, so a late move can't tell those of its own document from those of the id's next one.
			isLate := c.Late && w.tx.Protocol() >= wire.LoadsProtocol
			leaving, isSure[c.From] = append(leaving, c), isSure[c.From] || !isLate && (!c.Guessed || c.ShiftedVersion != 0 && c.Declared)
		}
	}
	for _, c := range leaving {
		put(&w.links.reused, c.From, true)
		w.tx.Closes(linksKey(c.From))
		for _, earlier := range w.linksInto(c.From) {
			w.addLink(earlier.name, earlier.then(place{name: departureOf(c)}))
			if isSure[c.From] {
				w.deleteLink(earlier.name, c.From)
			}
		}
		w.weakenLinksInto(c.From, guessedLink)
	}
}
