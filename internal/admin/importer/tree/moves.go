package tree

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/validate"
)

// Nothing on disk says that a file has moved, so its text must. Taking a new file for a moved
// one hides too much, which the import reports; the opposite mistake could leak.
const (
	// A file with another name is the same one if it has this much of the old text.
	alike = 0.35
	// One with the same name needs less, or nothing if the old one has only just gone.
	faintlyAlike = 0.1
	// mostlyAlike is what a file needs to vouch for its root.
	mostlyAlike = 0.5
	// Files made from one template are all alike. So a match must beat this many other files, by a margin.
	rivals = 200
	margin = 0.1
	// mostPerBand bounds the work where thousands of files are alike.
	mostPerBand = 64
)

// A matcher pairs stored documents with arrivals: the files whose text is new under their ids.
type matcher struct {
	*Tree
	plan   *Plan
	byText map[fingerprint.Sketch][]string
	byName map[string][]string
	byBand map[uint32][]string
	// explained is the arrivals that have some stored document's exact text.
	explained map[string]bool
	// movedTo is by stored document.
	movedTo map[string]string
	moved   map[Move]bool
	// settled is some files that have stayed in their places.
	settled []fingerprint.Sketch
}

// findMoves fills in the plan's Moves and Inherits, and returns the new id of each document that has moved.
func (t *Tree) findMoves(ctx context.Context, gone map[string]bool, plan *Plan) (map[string]string, error) {
	arrivals := t.arrivals()
	if len(arrivals)+len(gone) == 0 || len(t.stored) == 0 && !t.roots.anyRecorded {
		return nil, nil
	}
	if len(arrivals) > 0 { // even a file that is only edited may have gained another's text
		if err := t.readOtherRoots(ctx); err != nil {
			return nil, err
		}
	}
	if err := t.makeSketches(ctx, t.worthSketching(gone)); err != nil {
		return nil, err
	}
	m := t.newMatcher(plan, t.arrivals())
	ids := slices.Sorted(maps.Keys(t.stored))
	for _, id := range ids {
		m.matchExactly(t.stored[id], gone[id])
	}
	for _, id := range ids {
		if m.movedTo[id] == "" {
			m.matchRoughly(t.stored[id], gone[id])
		}
	}
	m.matchReturns(arrivals, gone)
	if index := m.indexPassages(t.arrivals()); len(index.arrivals) > 0 {
		for _, id := range ids {
			m.matchParts(index, t.stored[id], gone[id])
		}
	}
	lost := m.lostPassages(gone)
	m.matchEarlierCopies(gone)
	if err := m.matchEarlierParts(ctx, lost, gone); err != nil {
		return nil, err
	}
	return m.movedTo, m.matchTransfers(ctx, gone)
}

func sketchOf(doc *picketv1.StoredDocument) fingerprint.Sketch {
	return fingerprint.ParseSketch(doc.GetSketch())
}

func (t *Tree) arrivals() (ids []string) {
	for _, f := range t.Files {
		doc := t.stored[f.ID]
		if t.hasText(f.ID) && (isVacant(doc) || sketchOf(doc) != t.files[f.ID].sketch) {
			ids = append(ids, f.ID)
		}
	}
	return ids
}

// worthSketching returns the documents without a sketch that a file could inherit something from.
func (t *Tree) worthSketching(gone map[string]bool) (ids []string) {
	for id, doc := range t.stored {
		restricted := doc.GetHasRetractions() || doc.GetExpiresAt() != nil
		if len(doc.GetSketch()) == 0 && (gone[id] || restricted || !t.Has(id) && t.isOffDisk(id)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// readOtherRoots reads the documents of every root, since a file may have come from any.
func (t *Tree) readOtherRoots(ctx context.Context) error {
	var single []string
	for _, r := range t.roots.byName {
		if r.isFile {
			single = append(single, r.name)
		} else if err := t.list(ctx, r); err != nil {
			return err
		}
	}
	return t.describe(ctx, single, false)
}

// makeSketches asks for the sketches that release 0.1.0 didn't store.
func (t *Tree) makeSketches(ctx context.Context, ids []string) error {
	return t.describe(ctx, slices.DeleteFunc(ids, func(id string) bool {
		return !isServed(t.stored[id]) || len(t.stored[id].GetSketch()) > 0
	}), true)
}

// stem is a file's name without its folder, format, letter case and Unicode form.
func stem(id string) string { return loose(strings.TrimSuffix(path.Base(id), path.Ext(id))) }

func (t *Tree) newMatcher(plan *Plan, arrivals []string) *matcher {
	m := &matcher{
		Tree: t, plan: plan, explained: map[string]bool{}, movedTo: map[string]string{}, moved: map[Move]bool{},
		byText: map[fingerprint.Sketch][]string{}, byName: map[string][]string{}, byBand: map[uint32][]string{},
	}
	for _, id := range arrivals {
		sketch := t.files[id].sketch
		if doc := t.stored[id]; isServed(doc) && len(doc.GetSketch()) == 0 {
			continue // release 0.1.0 stored it, and it may well be unchanged
		}
		m.byText[sketch], m.byName[stem(id)] = append(m.byText[sketch], id), append(m.byName[stem(id)], id)
		for _, band := range sketch.Bands() {
			if len(m.byBand[band]) < mostPerBand {
				m.byBand[band] = append(m.byBand[band], id)
			}
		}
	}
	for _, f := range t.Files {
		if len(m.settled) < rivals && isServed(t.stored[f.ID]) {
			m.settled = append(m.settled, t.files[f.ID].sketch)
		}
	}
	return m
}

// hasArrived reports whether a document's file moved earlier, and is stored at its new place.
func (m *matcher) hasArrived(doc *picketv1.StoredDocument) bool {
	to := doc.GetMovedTo()
	return m.stored[to] != nil && (!m.hasText(to) || m.ownLikeness(to) >= m.files[to].sketch.Likeness(sketchOf(doc)))
}

// ownLikeness is how like its stored version a file is.
func (m *matcher) ownLikeness(id string) float64 {
	return m.files[id].sketch.Likeness(sketchOf(m.stored[id]))
}

func (m *matcher) matchExactly(doc *picketv1.StoredDocument, gone bool) {
	from := doc.GetId()
	same := slices.Clone(m.byText[sketchOf(doc)])
	if earlier := fingerprint.ParseSketch(
		doc.GetRetractedSketch(),
	); doc.GetHasRetractions() &&
		earlier != sketchOf(doc) {
		same = append(same, m.byText[earlier]...)
	}
	same = slices.DeleteFunc(same, func(id string) bool { return id == from })
	for _, id := range same {
		m.explained[id] = true
		if doc.GetHasRetractions() && !m.hasArrived(doc) { // a copy counts too
			m.inherit(id, from)
		}
	}
	replaced := m.hasText(from) && m.ownLikeness(from) < 1
	switch to := doc.GetMovedTo(); {
	case m.hasArrived(doc):
	case m.hasText(to): // an earlier run was interrupted
		m.move(from, to)
	case len(same) == 0 || m.hasText(from) && !replaced:
	case gone, replaced, doc.GetWithdrawn(), m.isOffDisk(from):
		nearest := slices.MaxFunc(
			same,
			func(a, b string) int { return cmp.Compare(commonEnd(a, from), commonEnd(b, from)) },
		)
		for _, id := range same {
			if commonEnd(id, from) == commonEnd(nearest, from) {
				m.move(from, id)
			}
		}
	}
}

// commonEnd counts the names that two ids end with alike.
func commonEnd(a, b string) (n int) {
	for ; a != "." && b != "." && stem(a) == stem(b); n++ {
		a, b = path.Dir(a), path.Dir(b)
	}
	return n
}

// matchRoughly looks for a file that was both moved and edited.
func (m *matcher) matchRoughly(doc *picketv1.StoredDocument, gone bool) {
	from, sketch := doc.GetId(), sketchOf(doc)
	if m.hasText(from) || m.hasArrived(doc) {
		return
	}
	hasCandidates := len(m.byName[stem(from)]) > 0 || len(doc.GetSketch()) == 0 && doc.GetRetracted() ||
		slices.ContainsFunc(sketch.Bands(), func(band uint32) bool { return len(m.byBand[band]) > 0 })
	if !hasCandidates || !gone && !doc.GetWithdrawn() && !m.isOffDisk(from) {
		return
	}
	best, bestScore := "", 0.0
	for _, id := range slices.Concat(m.byName[stem(from)], m.resembling(doc)) {
		if score := m.score(doc, id, gone); score > bestScore {
			best, bestScore = id, score
		}
	}
	if best == "" {
		m.matchErased(doc)
		return
	}
	likeness := sketch.Likeness(m.files[best].sketch)
	templated := slices.ContainsFunc(m.settled, func(other fingerprint.Sketch) bool {
		return other != m.files[best].sketch && sketch.Likeness(other) > likeness-margin
	})
	switch {
	case !templated || likeness == 0 || stem(best) == stem(from):
		m.move(from, best)
	case doc.GetHasRetractions() && !doc.GetRetracted() && doc.GetExpiresAt() == nil:
		m.inherit(best, from) // which matters only if it has the retracted text
	}
}

// matchErased takes every suspect for the file of a document whose text is unknown, as nothing tells them apart.
func (m *matcher) matchErased(doc *picketv1.StoredDocument) {
	if len(doc.GetSketch()) > 0 {
		return
	}
	for _, id := range m.suspects(doc) {
		if !m.explained[id] {
			m.move(doc.GetId(), id)
		}
	}
}

// resembling returns the arrivals that are worth comparing with a document.
func (m *matcher) resembling(doc *picketv1.StoredDocument) (ids []string) {
	for _, band := range sketchOf(doc).Bands() {
		ids = append(ids, m.byBand[band]...)
	}
	return ids
}

// score is 0 unless an arrival could be a document's file.
func (m *matcher) score(doc *picketv1.StoredDocument, id string, gone bool) float64 {
	likeness, named := sketchOf(doc).Likeness(m.files[id].sketch), stem(id) == stem(doc.GetId())
	unknown := len(doc.GetSketch()) == 0
	switch {
	case m.explained[id] && (unknown || !named), m.stored[id] != nil && m.ownLikeness(id) >= likeness:
		return 0
	case named && (likeness >= faintlyAlike || unknown || gone && isServed(doc)):
		return likeness + alike
	case likeness >= alike:
		return likeness
	}
	return 0
}

// matchReturns gives a file that is back in an old place what it was given in all of its others.
func (m *matcher) matchReturns(arrivals []string, gone map[string]bool) {
	places := map[string][]string{}
	for id, doc := range m.stored {
		if first := doc.GetFirstId(); first != "" && first != id {
			places[first] = append(places[first], id)
		}
	}
	for _, id := range arrivals {
		if m.stored[id] == nil || !isVacant(m.stored[id]) {
			continue
		}
		others := slices.Sorted(slices.Values(places[m.firstID(id)]))
		for _, from := range slices.Insert(others, 0, m.firstID(id)) {
			switch {
			case from == id || m.stored[from] == nil:
			case gone[from] && m.stored[from].GetMovedTo() == "":
				m.move(from, id)
			case m.inherit(id, from):
				m.plan.Moves = append(m.plan.Moves, Move{from, id})
			}
		}
	}
}

// firstID is the same for all the places and copies of a file.
func (t *Tree) firstID(id string) string { return cmp.Or(t.stored[id].GetFirstId(), id) }

// isVacant reports whether a place had no file when it was last imported.
func isVacant(doc *picketv1.StoredDocument) bool {
	return doc == nil || doc.GetWithdrawn() || doc.GetMovedTo() != ""
}

func (m *matcher) move(from, to string) {
	m.inherit(to, from)
	m.movedTo[from] = cmp.Or(m.movedTo[from], to)
	if move := (Move{from, to}); !m.moved[move] {
		m.moved[move], m.plan.Moves = true, append(m.plan.Moves, move)
	}
}

// inherit reports whether it added anything.
func (m *matcher) inherit(id, from string) bool {
	earlier := m.plan.Inherits[id]
	if slices.Contains(earlier, from) || len(earlier) == validate.MaxMovedFrom {
		return false
	}
	m.plan.Inherits[id] = append(earlier, from)
	return true
}
