package versions

import (
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/wire"
)

// A place is some versions of a document that have had a file's text. If first is above last, they have yet to be put.
type place struct {
	id          string
	first, last uint64
	// latest is the document's record as the walk found it.
	latest *wire.Version
	// sure says that only exact links lead to it.
	sure bool
}

func (p place) isPending() bool { return p.first > p.last }

// isPresent reports whether the document's latest version is among them.
func (p place) isPresent() bool { return !p.isPending() && p.last == p.latest.Number }

func (p place) isLive() bool { return p.isPresent() && !p.latest.Retracted }

// A step is a version that a walk has come to.
type step struct {
	id     string
	number uint64
	sure   bool
	// over is the link that led here, if the text may have come only with the next version.
	over *wire.MoveRecord
	from string
}

// A walk takes each step once, and has no other bound. It must not outlast a change to the links.
type walk struct {
	*writer
	// parts says that it also follows the links that carry only some sentences.
	parts     bool
	histories map[string]*history
	taken     map[step]bool
	queue     []step
}

func (w *writer) newWalk() *walk {
	return &walk{writer: w, histories: map[string]*history{}, taken: map[step]bool{}}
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
	return l.Kind == named || l.Kind == exact && (!l.Awaited || !k.isOtherThanGiven(l, k.of(l.to).Version))
}

// later returns the places that the file of a document has had since, but for those that this walk has returned before.
func (k *walk) later(id string) []place {
	h := k.of(id)
	for _, l := range h.links {
		if l.Last == h.Number {
			k.follow(l, true)
		} else if l.Kind == named && l.Last >= h.startOf(h.Number) {
			k.follow(l, false)
		}
	}
	return slices.DeleteFunc(k.onward(), func(p place) bool { return p.id == id && p.isPresent() })
}

func (k *walk) follow(l link, sure bool) {
	if (l.Kind != part || k.parts) && !k.isCopy(l, k.of(l.from)) {
		k.cross(l, sure)
	}
}

func (k *walk) cross(l link, sure bool) {
	s := step{id: l.to, number: l.First, sure: sure && k.isSure(l)}
	if l.Awaited {
		s.over, s.from = l.MoveRecord, l.from
	}
	k.add(s)
}

// onward takes the steps that are waiting, and all that they lead to.
func (k *walk) onward() (places []place) {
	for s, ok := k.next(); ok; s, ok = k.next() {
		h := k.of(s.id)
		p := place{id: s.id, first: s.number, last: h.endOf(s.number), latest: h.Version, sure: s.sure}
		places = append(places, p)
		for _, l := range h.links {
			if p.first <= l.Last && l.Last <= p.last {
				k.follow(l, s.sure)
			}
		}
		switch awaited := s.over != nil; {
		case h.after[p.last] == maybeSame, awaited && p.last == p.first && p.last < h.Number:
			k.add(step{id: s.id, number: p.last + 1})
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

// earlier returns the places that the text of a document has come from. It leaves out the givers of copies, which are
// documents in their own right, and the past of the files that have moved away from its id.
func (k *walk) earlier(id string) (places []place) {
	h, first := k.of(id), uint64(0)
	for _, l := range h.links {
		if l.isMove() && h.after[l.Last] == otherFile {
			first = max(first, l.Last+1)
		}
	}
	k.addGivers(place{id: id, first: first, last: h.Number, sure: true})
	for s, ok := k.next(); ok; s, ok = k.next() {
		h := k.of(s.id)
		p := place{id: s.id, first: h.startOf(s.number), last: s.number, latest: h.Version, sure: s.sure}
		places = append(places, p)
		k.addGivers(p)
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
