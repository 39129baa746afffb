package versions

import (
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/wire"
)

// A place is some versions of a document that have had a file's text. If first is above last, they have yet to be put.
type place struct {
	id          string
	first, last uint64
	// latest is the document's record as the walk found it.
	latest *wire.Version
	// sure says that no guess leads to any of the versions, and arrivedSure says so of the first.
	sure, arrivedSure bool
}

func (p place) isPending() bool { return p.first > p.last }

func (p place) has(number uint64) bool { return p.first <= number && number <= p.last }

// isPresent reports whether the document's latest version is among them.
func (p place) isPresent() bool { return !p.isPending() && p.last == p.latest.Number }

func (p place) isLive() bool { return p.isPresent() && !p.latest.Retracted }

// placesByID is a set of versions.
type placesByID map[string][]place

func (s placesByID) has(id string, number uint64) bool {
	return slices.ContainsFunc(s[id], func(p place) bool { return p.has(number) })
}

// A step is a version that a walk has come to.
type step struct {
	id     string
	number uint64
	// through is as in wire.MoveRecord.
	through uint64
	sure    bool
	// isFile says that a file's link led here. Nothing tells an edit of it from another file that is saved over it.
	isFile bool
	// byFeed says that addFeedMoves has added it, with all that feeds' moves lead to from there.
	byFeed bool
	// over is the link that led here, if the text may have come only with the next version.
	over *wire.MoveRecord
	from string
}

// A walk takes each step once, and has no other bound. It must not outlast a change to the links.
type walk struct {
	*writer
	// parts says that it also follows the links that carry only some sentences.
	parts bool
	// undoubted leaves out those of them that may be from another file.
	undoubted bool
	// released is nil unless it also follows released moves, and then has those that it has read, by their old ids.
	released  map[string][]link
	histories map[string]*history
	taken     map[step]bool
	queue     []step
	// byFeeds has the feeds' moves that it has followed, by whether it came to them for sure.
	byFeeds map[bool]*feedmoves.Walk
	// partsFollowed is the links that it has followed, other than moves.
	partsFollowed []link
}

func (w *writer) newWalk() *walk {
	return &walk{writer: w, histories: map[string]*history{}, taken: map[step]bool{}, byFeeds: map[bool]*feedmoves.Walk{}}
}

func (k *walk) of(id string) *history {
	if k.histories[id] == nil {
		k.histories[id] = k.history(id)
	}
	return k.histories[id]
}

func (k *walk) add(s step) {
	if !k.taken[s] {
		k.taken[s], k.queue = true, append(k.queue, s)
	}
}

func (k *walk) next() (s step, ok bool) {
	if len(k.queue) == 0 || k.err != nil {
		return s, false
	}
	s, k.queue = k.queue[0], k.queue[1:]
	return s, true
}

// isSure reports whether a link is exact, as far as can be told yet.
func (k *walk) isSure(l link) bool {
	return l.Kind == named && !l.Doubted || l.Kind == exact && (!l.Awaited || !k.isOtherThanGiven(l, k.of(l.to).Version))
}

// later returns the places that the file of a document has had since, but for those that this walk has returned before.
func (k *walk) later(id string) []place {
	h := k.of(id)
	k.addFeedMoves(id, true)
	for _, l := range k.waysFrom(id) {
		switch {
		case l.Last == h.Number:
			k.follow(l, true)
		case l.Last < h.startOf(h.Number):
		case l.Kind == named, !l.isMove() && k.parts && hasGone(h.Version): // a file may be broken up over several nights
			k.follow(l, false)
		}
	}
	return slices.DeleteFunc(k.onward(), func(p place) bool { return p.id == id && p.isPresent() })
}

func (k *walk) follow(l link, sure bool) {
	if l.Kind == named && followsTimes(k.of(l.from).Version) {
		return
	}
	if (l.Kind != part || k.parts && (!k.undoubted || !l.Doubted)) && !k.isCopy(l, k.of(l.from)) {
		if k.cross(l, sure); !l.isMove() {
			k.partsFollowed = append(k.partsFollowed, l)
		}
	}
}

func (k *walk) cross(l link, sure bool) {
	s := step{id: l.to, number: l.First, through: l.Through, sure: sure && k.isSure(l), isFile: l.Kind != named}
	if l.Awaited {
		s.over, s.from = l.MoveRecord, l.from
	}
	k.add(s)
}

// onward takes the steps that are waiting, and all that they lead to.
func (k *walk) onward() (places []place) {
	for s, ok := k.next(); ok; s, ok = k.next() {
		h := k.of(s.id)
		p := place{id: s.id, first: s.number, last: h.endOf(s.number), latest: h.Version, arrivedSure: s.sure}
		if s.through > 0 {
			p.last = min(p.last, s.through)
		}
		p.sure = s.sure && (!s.isFile || p.last <= p.first)
		places = append(places, p)
		if !s.byFeed && p.isPresent() {
			k.addFeedMoves(s.id, p.sure)
		}
		for _, l := range k.waysFrom(s.id) {
			if p.first <= l.Last && l.Last <= p.last {
				k.follow(l, p.sure)
			}
		}
		switch awaited := s.over != nil; {
		case h.after[p.last] == maybeSame, awaited && p.last == p.first && p.last < h.Number:
			k.add(step{id: s.id, number: p.last + 1, byFeed: s.byFeed})
		case awaited && p.isPending() && h.MovedTo != "" && !k.awaitsOtherFile(link{s.from, s.id, s.over}):
			k.add(step{id: s.id, number: h.Number}) // it may have joined the file that has since left this id
		}
	}
	return places
}

// awaitsOtherFile reports whether a move is known to bring an id another file than the one that has left it.
func (w *writer) awaitsOtherFile(l link) bool {
	v := w.load(l.to)
	return isVacant(v) && w.isOtherThanGiven(l, v) && (l.Kind == exact || isUnrelated(w.load(l.from), v))
}

// earlier returns the versions of a document, and the places that its text has come from. It leaves out the givers of
// copies, which are documents in their own right, and the past of the files that have moved away from its id.
func (k *walk) earlier(id string) (places []place) {
	own, hasMoved := k.of(id), false
	for i, p := range own.stays(id, own.Number) {
		if own.after[p.last] == otherFile {
			hasMoved = len(own.movesAt(p.last)) > 0
		}
		if p.sure = i == 0; p.sure || !hasMoved {
			places = append(places, p)
			k.addGivers(p)
		}
	}
	return append(places, k.backward()...)
}

// backward takes the steps that are waiting, and all that their text has come from.
func (k *walk) backward() (places []place) {
	for s, ok := k.next(); ok; s, ok = k.next() {
		h := k.of(s.id)
		for i, p := range h.stays(s.id, s.number) {
			if i > 0 && h.after[p.last] == otherFile {
				break
			}
			p.sure = s.sure && i == 0
			places = append(places, p)
			k.addGivers(p)
		}
	}
	return places
}

// owners returns the documents whose text or history a place is: those where its file is in service, or has ended up.
// It goes no further than a version that is settled.
func (k *walk) owners(start place, settled placesByID) (places []place) {
	clear(k.taken)
	k.add(step{id: start.id, number: start.last})
	for s, ok := k.next(); ok; s, ok = k.next() {
		h := k.of(s.id)
		p := place{id: s.id, first: s.number, last: h.endOf(s.number), latest: h.Version}
		if settled.has(p.id, p.last) {
			continue
		}
		moves, hasLeft := h.movesAt(p.last), false
		for _, l := range moves {
			k.add(step{id: l.to, number: l.First})
			hasLeft = hasLeft || l.Kind == named && !l.Doubted
		}
		if h.after[p.last] == maybeSame && !hasLeft {
			k.add(step{id: p.id, number: p.last + 1})
		} else if len(moves) == 0 || p.isLive() {
			places = append(places, p)
		}
	}
	return places
}

func (k *walk) addGivers(p place) {
	for _, l := range k.linksTo(p.id) {
		if l.First > p.last || l.First < p.first && (!l.Awaited || l.First+1 < p.first) {
			continue
		}
		giver := k.of(l.from)
		if retractedInPlace := l.Last == giver.Number && giver.Retracted && !isVacant(giver.Version); retractedInPlace || !k.isCopy(l, giver) {
			k.add(step{id: l.from, number: l.Last, sure: p.sure && k.isSure(l)})
		}
		for _, end := range giver.ends {
			if l.MayRepeat && end < l.Last {
				k.add(step{id: l.from, number: end})
			}
		}
	}
}

// presentAmong returns the places that have their documents' latest versions, each once, and as sure if any way to it is.
func presentAmong(places []place) []place {
	sure := map[string]bool{}
	present := slices.DeleteFunc(slices.Clone(places), func(p place) bool { return !p.isPresent() })
	for _, p := range present {
		sure[p.id] = sure[p.id] || p.sure
	}
	slices.SortFunc(present, func(a, b place) int { return cmp.Compare(a.id, b.id) })
	present = slices.CompactFunc(present, func(a, b place) bool { return a.id == b.id })
	for i := range present {
		present[i].sure = sure[present[i].id]
	}
	return present
}
