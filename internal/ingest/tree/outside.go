package tree

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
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

func (t *Tree) isOnOtherHost(id string) bool {
	name, _, _ := strings.Cut(id, "/")
	r := t.roots.named(name)
	return r != nil && !r.isLocal(t.roots.host)
}

// An outsideFile is what a file holds now, though the import may not cover it. One that is gone holds nothing.
type outsideFile struct {
	traces traceset.Set
	// isStored says that it has its document's text.
	isStored bool
	// isUnreadable says that it is damaged, or on another host.
	isUnreadable bool
}

func (m *matcher) readOutside(id string) *outsideFile {
	if share := m.shareOf(id); share != nil && share.Files[id].Copy == Erased {
		return &outsideFile{traces: m.had(id), isStored: true}
	}
	if m.outside[id] == nil {
		doc, isDamaged := m.decode(id)
		f := &file{}
		f.read(doc)
		isStored := doc != nil && (f.sketch == sketchOf(m.stored[id]) || f.earlierSketch == sketchOf(m.stored[id]))
		m.outside[id] = &outsideFile{traces: f.text.All, isStored: isStored, isUnreadable: isDamaged || m.isOnOtherHost(id)}
	}
	return m.outside[id]
}

// decode returns nil if a file is gone, has no text or is damaged.
func (t *Tree) decode(id string) (doc *picketv1.Document, isDamaged bool) {
	if share := t.shareOf(id); share != nil && share.Files[id].Copy != Copied {
		return nil, share.MayHave(id)
	}
	name, _ := t.pathOf(id)
	info, err := os.Stat(name)
	if err != nil || !info.Mode().IsRegular() || t.isOffDisk(id) {
		return nil, os.IsPermission(err)
	}
	files := source.Texts([]source.TextFile{{Path: name, ID: id, Size: info.Size()}}, source.Options{Reader: t.options.Reader})
	if err := files(func(item source.Item) (err error) { doc, err = item.Decode(); return err }); err != nil {
		return nil, IsDamage(err)
	}
	return doc, false
}

// recoverUnread returns the traces of a document whose shard is down, as far as its file or its record has them.
func (m *matcher) recoverUnread(id string) traceset.Set {
	s, record := m.tracesOf(id), m.stored[id].GetSketch()
	switch file := m.readOutside(id); {
	case file.isStored:
		s.Unread, s.latest = false, file.traces
	case len(record) > 0 && !fingerprint.ParsePassages(record).MayBeSample():
		s.Unread = false
	default:
		m.unread = append(m.unread, id)
	}
	m.traces[id] = s
	return s.latest.Without(s.Retracted)
}

// findUnread fills in the plan's Unread and Uncompared.
func (m *matcher) findUnread(plan *Plan) {
	takers := slices.DeleteFunc(m.newTexts(), func(id string) bool { return len(m.gainedAt(id)) == 0 })
	for _, id := range besides("", m.unread) {
		if m.isRenamed(id) {
			continue
		}
		mayHaveGiven := slices.ContainsFunc(takers, func(taker string) bool { return taker != id })
		if mayHaveGiven && !m.readOutside(id).isUnreadable {
			plan.Unread = append(plan.Unread, id)
		} else {
			plan.Uncompared = append(plan.Uncompared, id)
		}
	}
}

// retractOutside fills in the plan's Retractions and Unreached. A file in the import needs neither, as its put applies marks.
func (m *matcher) retractOutside(plan *Plan) {
	owed := map[string]traceset.Set{}
	for _, l := range m.links {
		if !l.is(left) || m.isCovered(l.To) || !isServed(m.stored[l.To]) {
			continue
		}
		retracted := m.tracesOf(l.From).Retracted
		if !l.is(derives) { // the two may share a footer besides what has moved
			retracted = retracted.Among(traceset.NewSet(l.traces...))
		}
		if served := m.tracesOf(l.To).Served.Among(retracted); len(served) > 0 {
			owed[l.To] = owed[l.To].Union(served)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(owed)) {
		doc, _ := m.decode(id)
		m.readMarks([]string{id})
		m.retracted.Of[id].Quoted().SetApart(doc)
		stored, chunks := m.stored[id], doc.GetChunks()
		if len(chunks) != int(stored.GetChunks()) || fingerprint.SketchOf(chunks) != sketchOf(stored) {
			plan.Unreached = append(plan.Unreached, id)
			continue
		}
		r := &picketv1.Retraction{DocumentId: id, ExpectedVersion: new(stored.GetVersion()), Inherited: true}
		for i := range chunks {
			if owed[id].Count(traces.OfText(chunks[i:i+1]).All) > 0 {
				r.Chunks = append(r.Chunks, uint32(i))
			}
		}
		if len(r.Chunks) > 0 {
			plan.Retractions = append(plan.Retractions, r)
		}
	}
}
