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
	// gone is the stored documents that the import covers, and has no text for.
	gone map[string]bool

	links     []*link
	linked    map[Move]*link
	linksFrom map[string][]*link
	// movedTo is the first file that succeeds each stored document.
	movedTo map[string]string

	byText map[fingerprint.Sketch][]string
	byName map[string][]string
	byBand map[uint32][]string
	// twins and namesakes count the served documents by their text and by their stems.
	twins     map[fingerprint.Sketch]int
	namesakes map[string]int
	// endings has the served documents' endings, once isTelling needs them. doubted is the documents that it found a common one
	// in, and paired the folders between which other files have moved.
	endings spread
	doubted map[string]bool
	paired  map[Move]bool
	// explained is the arrivals that have some stored document's exact text.
	explained map[string]bool
	// settled is some files that have stayed in their places.
	settled []fingerprint.Sketch

	// whole is what readSentences has read, and unread what it couldn't. sentences is what had has worked out.
	whole     map[string]fingerprint.Passages
	unread    map[string]bool
	sentences map[string]sentences
	// lost is, by stored document, the sentences that leave its file in this import.
	lost map[string]fingerprint.Passages
	// common has the sentences that are boilerplate, whichever file loses them.
	common map[uint32]bool
	// dropped is, by document outside the import, the sentences that its file no longer has, and that an arrival gains.
	dropped map[string]fingerprint.Passages
	// damagedOutside is the documents outside the import that have such sentences, and whose files can't be read.
	damagedOutside []string
}

func (t *Tree) newMatcher() *matcher {
	return &matcher{
		Tree: t, gone: t.gone(), linked: map[Move]*link{}, linksFrom: map[string][]*link{}, movedTo: map[string]string{},
		byText: map[fingerprint.Sketch][]string{}, byName: map[string][]string{}, byBand: map[uint32][]string{},
		twins: map[fingerprint.Sketch]int{}, namesakes: map[string]int{}, explained: map[string]bool{},
		whole: map[string]fingerprint.Passages{}, unread: map[string]bool{}, sentences: map[string]sentences{},
		dropped: map[string]fingerprint.Passages{}, doubted: map[string]bool{}, paired: map[Move]bool{},
	}
}

// findLinks matches whole files first, and then their sentences.
func (m *matcher) findLinks(ctx context.Context, plan *Plan) error {
	arrivals, anyLeaves := m.arrivals(), false
	for id := range m.gone {
		anyLeaves = anyLeaves || m.stored[id].GetMovedTo() == ""
	}
	if len(arrivals) == 0 && !anyLeaves || len(m.stored) == 0 && !m.roots.anyRecorded {
		return nil
	}
	if err := m.readOtherRoots(ctx); err != nil {
		return err
	}
	if err := m.makeSketches(ctx, m.worthSketching(m.gone)); err != nil {
		return err
	}
	m.matchFiles()
	if err := m.matchWithFolders(ctx); err != nil {
		return err
	}
	m.matchReturns(arrivals)
	if m.hasChangedText() {
		if err := m.readSentences(ctx, plan); err != nil {
			return err
		}
		m.findDropped()
	}
	m.common = m.newLedger().findCommon() // which, unlike the rest of a ledger, the links below don't change
	m.matchParts()
	first := len(m.links)
	m.matchEarlierParts()
	m.dropFormsSince(first)
	first = len(m.links)
	x := m.newLedger()
	x.matchClauses(plan)
	m.finishTransfers(x.gained)
	m.matchReturningText()
	x.followCopies(plan)
	m.dropFormsSince(first)
	x.doubtOtherHosts()
	m.followCopiesOfFound(plan)
	m.findWaiting(plan)
	m.findUnread(plan, slices.Collect(maps.Keys(x.gained)))
	return nil
}

// matchFiles finds the files that have been renamed or copied whole.
func (m *matcher) matchFiles() {
	m.indexFiles()
	ids := slices.Sorted(maps.Keys(m.stored))
	for _, id := range ids {
		m.matchExactly(m.stored[id], m.gone[id])
	}
	renamed := m.renamedInto()
	for _, id := range ids {
		m.matchCopies(m.stored[id], renamed)
		if m.movedTo[id] == "" {
			m.matchRoughly(m.stored[id], m.gone[id])
		}
	}
}

// matchWithFolders lets a file that has kept only a common name follow the others of its folder, with or without text.
func (m *matcher) matchWithFolders(ctx context.Context) error {
	if len(m.doubted) == 0 {
		return nil
	}
	x, err := m.findTextlessMoves(ctx)
	if err != nil {
		return err
	}
	maps.Copy(m.paired, x.renamedFolders)
	pairAbove := func(move Move) {
		for _, pair := range m.above(move) {
			m.paired[pair] = true
		}
	}
	for _, carry := range x.carries {
		if !x.isCommon[x.before[carry.From].Mark] {
			pairAbove(carry.Move)
		}
	}
	for from, to := range m.movedTo {
		if m.twins[sketchOf(m.stored[from])] < manyFiles {
			pairAbove(Move{from, to})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(m.doubted)) {
		if m.movedTo[id] == "" {
			m.matchRoughly(m.stored[id], m.gone[id])
		}
	}
	return nil
}

// isTelling reports whether the name that the ends of a move share is evidence of it. Where each folder has a letter.md, it is only
// together with the folder's. Where many have forms/form.md, and one goes as another comes, that must seem to be a rename.
func (m *matcher) isTelling(move Move) bool {
	if isOnly := m.namesakes[stem(move.To)] == 1; isOnly || commonEnd(move.From, move.To) < 2 {
		return isOnly
	}
	if m.endings == nil {
		m.endings = spread{}
		m.endings.addServed(m.Tree)
	}
	pair := parting(move)
	if len(m.endings[sharedName(move.From, move.To)]) < manyFiles || pair.From == "." || pair.To == "." ||
		m.paired[pair] || !m.isOffDisk(pair.From) || m.keepsName(pair) {
		return true
	}
	m.doubted[move.From] = true
	return false
}

// renamedInto returns the arrivals that are a document's file, unchanged. They bring no text from any other.
func (m *matcher) renamedInto() map[string]bool {
	renamed := map[string]bool{}
	for _, l := range m.links {
		doc := m.stored[l.From]
		wasThere := !isVacant(doc) || doc.GetMovedTo() == l.To
		if l.is(succeeds) && wasThere && m.hasText(l.To) && m.files[l.To].sketch == sketchOf(doc) {
			renamed[l.To] = true
		}
	}
	return renamed
}

// newTexts returns the arrivals that may have text from several documents.
func (m *matcher) newTexts() []string {
	renamed := m.renamedInto()
	return slices.DeleteFunc(m.arrivals(), func(id string) bool { return renamed[id] })
}

// hasChangedText reports whether any file does more than move or stay away.
func (m *matcher) hasChangedText() bool {
	for id, doc := range m.stored {
		if m.isCovered(id) && !isVacant(doc) && !m.isUnchanged(id) && !m.isRenamed(id) {
			return true
		}
	}
	return len(m.newTexts()) > 0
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

func (m *matcher) indexFiles() {
	for _, id := range m.arrivals() {
		sketch := m.files[id].sketch
		if doc := m.stored[id]; isServed(doc) && len(doc.GetSketch()) == 0 {
			continue // release 0.1.0 stored it, and it may well be unchanged
		}
		m.byText[sketch], m.byName[stem(id)] = append(m.byText[sketch], id), append(m.byName[stem(id)], id)
		for _, band := range sketch.Bands() {
			if len(m.byBand[band]) < mostPerBand {
				m.byBand[band] = append(m.byBand[band], id)
			}
		}
	}
	for _, f := range m.Files {
		if len(m.settled) < rivals && isServed(m.stored[f.ID]) {
			m.settled = append(m.settled, m.files[f.ID].sketch)
		}
	}
	for id, doc := range m.stored {
		if !isVacant(doc) {
			m.twins[sketchOf(doc)]++
			m.namesakes[stem(id)]++
		}
	}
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
			m.link(from, id, derives)
		}
	}
	replaced := m.hasText(from) && m.ownLikeness(from) < 1
	switch to := doc.GetMovedTo(); {
	case m.hasArrived(doc):
	case m.hasText(to): // an earlier run was interrupted
		m.move(from, to)
	case len(same) == 0 || m.hasText(from) && !replaced:
	case gone, replaced, doc.GetWithdrawn(), m.isOffDisk(from):
		for _, id := range nearestTo(from, same) {
			m.move(from, id)
		}
	}
}

// nearestTo returns those of some ids that end most like another.
func nearestTo(from string, ids []string) (nearest []string) {
	most := 0
	for _, id := range ids {
		if n := commonEnd(id, from); n > most {
			nearest, most = []string{id}, n
		} else if n == most {
			nearest = append(nearest, id)
		}
	}
	return nearest
}

// matchCopies links a document to its exact copies, unless it is one of many, such as a blank form.
func (m *matcher) matchCopies(doc *picketv1.StoredDocument, renamed map[string]bool) {
	if isVacant(doc) || m.twins[sketchOf(doc)] >= manyFiles {
		return
	}
	for _, id := range m.byText[sketchOf(doc)] {
		if id == doc.GetId() || renamed[id] {
			continue
		}
		m.link(doc.GetId(), id, derives)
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
		m.link(from, best, derives) // which matters only if it has the retracted text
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
	case named && (likeness >= faintlyAlike || unknown || gone && isServed(doc) && m.isTelling(Move{doc.GetId(), id})):
		return likeness + alike
	case likeness >= alike:
		return likeness
	}
	return 0
}

// matchReturns gives a file that is back in an old place what it was given in all of its others.
func (m *matcher) matchReturns(arrivals []string) {
	places := m.placesByFirstID()
	for _, id := range arrivals {
		if m.stored[id] == nil || !isVacant(m.stored[id]) || m.isNewcomer(id) {
			continue
		}
		for _, from := range slices.Concat([]string{m.firstID(id)}, places[m.firstID(id)]) {
			if from != id && m.stored[from] != nil && !m.hasSucceeded(id, from) {
				m.takePart(from, id)
			}
		}
	}
}

// isNewcomer reports whether a file plainly has nothing of the one that had its id before.
func (m *matcher) isNewcomer(id string) bool { return m.hasNothingOf(id, m.stored[id]) }

// hasSucceeded reports whether a file is just as it was withdrawn, as by a catch-up, and had only taken the id of another's.
func (m *matcher) hasSucceeded(id, other string) bool {
	doc := m.stored[id]
	return doc.GetMovedTo() == "" && sketchOf(doc) == m.files[id].sketch && m.hasNothingOf(id, m.stored[other])
}

func (m *matcher) hasNothingOf(id string, doc *picketv1.StoredDocument) bool {
	record, has := doc.GetSketch(), m.files[id].passages
	return len(record) > 0 && len(has) > 0 && m.files[id].sketch.Likeness(sketchOf(doc)) < alike &&
		has.Count(fingerprint.ParsePassages(record))+has.Count(fingerprint.RetractedPassages(record)) == 0
}

// placesByFirstID returns, in order, the later places and the copies of each file that has any.
func (t *Tree) placesByFirstID() map[string][]string {
	places := map[string][]string{}
	for id, doc := range t.stored {
		if first := doc.GetFirstId(); first != "" && first != id {
			places[first] = append(places[first], id)
		}
	}
	for _, ids := range places {
		slices.Sort(ids)
	}
	return places
}

// firstID is the same for all the places and copies of a file.
func (t *Tree) firstID(id string) string { return cmp.Or(t.stored[id].GetFirstId(), id) }

// isVacant reports whether a place had no file when it was last imported.
func isVacant(doc *picketv1.StoredDocument) bool {
	return doc == nil || doc.GetWithdrawn() || doc.GetMovedTo() != ""
}
