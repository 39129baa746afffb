package tree

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/source"
	"larkmoor.example/picket/internal/fingerprint"
)

// Text also moves between the files of an import and those outside it. Which is imported first must not matter.

// pathOf returns where a document's file would be, if its root is on this machine.
func (t *Tree) pathOf(id string) (_ string, isLocal bool) {
	name, below, _ := strings.Cut(id, "/")
	r := t.roots.named(name)
	if r == nil || !r.isLocal(t.roots.host) {
		return "", false
	}
	return filepath.Join(r.path, below), true
}

// readOutside returns what a file holds now, though it may be outside the import. That is nil if it is gone, has no text or is damaged.
func (t *Tree) readOutside(id string) (doc *picketv1.Document, isDamaged bool) {
	name, _ := t.pathOf(id)
	info, err := os.Stat(name)
	if err != nil || !info.Mode().IsRegular() {
		return nil, os.IsPermission(err)
	}
	files := source.Texts([]source.TextFile{{Path: name, ID: id, Size: info.Size()}}, source.Options{})
	if err := files(func(item source.Item) (err error) { doc, err = item.Decode(); return err }); err != nil {
		return nil, IsDamage(err)
	}
	return doc, false
}

// findDropped looks whether the files outside the import still have the sentences that those in it gain.
// One that is damaged has lost none.
func (m *matcher) findDropped() {
	var all fingerprint.Passages
	for _, passages := range m.gains() {
		all = append(all, passages...)
	}
	all = all.Union(nil)
	shared, holders := map[string]fingerprint.Passages{}, map[uint32]int{}
	for id := range m.stored {
		if _, isLocal := m.pathOf(id); isLocal && !m.isCovered(id) && !isVacant(m.stored[id]) {
			shared[id] = m.had(id).all.Among(all)
			for _, hash := range shared[id] {
				holders[hash]++
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(shared)) {
		isRare := slices.ContainsFunc(shared[id], func(hash uint32) bool { return holders[hash] <= manyFiles })
		if !isRare || m.HasLeft(id) {
			continue
		}
		if doc, isDamaged := m.readOutside(id); isDamaged {
			m.damagedOutside = append(m.damagedOutside, id)
		} else {
			_, has := m.outline(doc)
			m.dropped[id] = shared[id].Without(has)
		}
	}
}

// findWaiting fills in the plan's Waiting.
func (m *matcher) findWaiting(plan *Plan) {
	for _, id := range m.damagedOutside {
		for _, l := range m.linksFrom[id] {
			if m.hasText(l.To) {
				plan.Waiting = append(plan.Waiting, l.Move)
			}
		}
	}
}

// hasChangedOutside reports whether a file outside the import is known to differ from its document.
func (t *Tree) hasChangedOutside(id string) bool {
	doc, _ := t.readOutside(id)
	if doc == nil || sketchOf(t.stored[id]) == (fingerprint.Sketch{}) {
		return false
	}
	sketch, _ := t.outline(doc)
	return sketch != sketchOf(t.stored[id])
}

// retractOutside fills in the plan's Retractions and Unreached. A file in the import needs neither, as its put applies marks.
func (m *matcher) retractOutside(plan *Plan) {
	owed := map[string]fingerprint.Passages{}
	for _, l := range m.links {
		giver := m.stored[l.From]
		if !l.is(left) || m.isCovered(l.To) || !isServed(m.stored[l.To]) {
			continue
		}
		retracted := fingerprint.RetractedPassages(giver.GetSketch())
		if giver.GetRetracted() && !giver.GetWithdrawn() {
			retracted = m.had(l.From).all
		}
		if !l.is(derives) { // the two may share a footer besides what has moved
			retracted = retracted.Among(l.passages)
		}
		if served := retracted.Among(m.had(l.To).kept); len(served) > 0 {
			owed[l.To] = owed[l.To].Union(served)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(owed)) {
		doc, _ := m.readOutside(id)
		stored, chunks := m.stored[id], doc.GetChunks()
		if len(chunks) != int(stored.GetChunks()) || fingerprint.SketchOf(chunks) != sketchOf(stored) {
			plan.Unreached = append(plan.Unreached, id)
			continue
		}
		r := &picketv1.Retraction{DocumentId: id, ExpectedVersion: new(stored.GetVersion())}
		for i := range chunks {
			if _, has := fingerprint.Outline(chunks[i : i+1]); owed[id].Count(has) > 0 {
				r.Chunks = append(r.Chunks, uint32(i))
			}
		}
		if len(r.Chunks) > 0 {
			plan.Retractions = append(plan.Retractions, r)
		}
	}
}
