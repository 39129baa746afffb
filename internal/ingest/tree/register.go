package tree

import (
	"maps"
	"os"
	"path"
	"slices"
	"time"

	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/schema/validate"
)

// A scan, or a locked, empty or unsupported file, has no document, but its id can have restrictions. So imports keep a
// register of such files, which is to them what documents' records are to the others.

// A Textless is what the register has of one id.
type Textless struct {
	// Mark stands for the file's bytes. It is empty if they couldn't be read.
	Mark string `json:"mark,omitempty"`
	// Identity is the one that the file has on disk, if any. A folder's entry has only this, or a Mark.
	Identity string `json:"identity,omitempty"`
	// Pages has the hashes of a scan's pages. Release 0.2.0 kept the lowest 8.
	Pages []uint64 `json:"pages,omitempty"`
	// Version is that of the id's document, if it had one. Any later version makes the entry void.
	Version uint64 `json:"version,omitempty"`
	// Origins is the documents that the file was while it had text.
	Origins []string `json:"origins,omitempty"`
	// Replaces is the missing documents that the file is suspected of replacing, until it is loaded. OnlyReplaces says
	// that the entry is there just for that, since the file has text.
	Replaces     []string `json:"replaces,omitempty"`
	OnlyReplaces bool     `json:"only_replaces,omitempty"`
	// Heirs is the files that may be made from this one. They get its restrictions when it goes.
	Heirs []string `json:"heirs,omitempty"`
	// Presumed is more heirs, as release 0.2.0 listed them.
	Presumed map[string][]string `json:"presumed,omitempty"`
	// Owed is the earlier ids whose restrictions have yet to be carried here, since an import's key could not.
	Owed []string `json:"owed,omitempty"`
	// Gone says that the file has left the id, GoneAt when, and Moved that it was found elsewhere.
	Gone   bool      `json:"gone,omitempty"`
	GoneAt time.Time `json:"gone_at,omitzero"`
	Moved  bool      `json:"moved,omitempty"`
	// Sought says that what was found may only be made from the file, so that its pages still count.
	Sought bool `json:"sought,omitempty"`
	// Folders is the names that the file's folder has got since it went.
	Folders []string `json:"folders,omitempty"`
	// Late is set if a catch-up brought the entry after imports had run without it.
	Late *Late `json:"late,omitempty"`
}

// isConvertible reports whether a file that no import reads is a document or a picture, and not a link.
func isConvertible(name string) bool {
	if !isPicture(name) && !isEditable(name) {
		return false
	}
	info, err := os.Lstat(name)
	return err == nil && info.Mode().IsRegular()
}

// Convertible returns the files that no import reads, and that could be turned into documents.
func (t *Tree) Convertible() (files []source.TextFile) {
	for _, id := range slices.Sorted(maps.Keys(t.unsupported)) {
		files = append(files, source.TextFile{ID: id, Path: t.unsupported[id]})
	}
	return files
}

func isPicture(name string) bool {
	return slices.Contains([]string{".tif", ".tiff", ".jpg", ".jpeg", ".png"}, loose(path.Ext(name)))
}

// isEditable reports whether a file without text is a workbook, or a document of a kind that isn't read.
func isEditable(name string) bool {
	documents, _ := source.NameUnread([]string{name})
	return len(documents) > 0
}

func isValidID(id string) bool { return validate.ID("id", id) == nil }

// change returns the entry that the register is to have for an id.
func (x *textlessMatcher) change(id string) *Textless {
	if x.changes[id] == nil {
		x.changes[id] = new(x.before[id])
	}
	return x.changes[id]
}

// updateRegister works out the entries of the files that have come, gone or changed.
func (x *textlessMatcher) updateRegister(plan *Plan) {
	for _, id := range x.left {
		if hasMoved := len(x.became[id]) > 0; !x.isHere(id) && (hasMoved || !x.before[id].Gone && x.covers(id)) {
			entry := x.change(id)
			if !entry.Gone {
				entry.Gone, entry.GoneAt = true, x.Now
			}
			entry.Moved, entry.Sought = hasMoved, hasMoved && !x.isSure(id)
		}
	}
	for id, entry := range x.before {
		if folders := besides(path.Dir(id), x.foldersOf(id)); (entry.Gone || x.changes[id] != nil) && !x.isHere(id) && !slices.Equal(folders, entry.Folders) {
			x.change(id).Folders = folders
		}
		if entry.Gone && x.isHere(id) { // links from the id end
			plan.Reused = append(plan.Reused, id)
			x.changes[id] = &Textless{Version: x.stored[id].GetVersion()}
		}
	}
	for id := range x.cameFrom {
		if x.hasText(id) { // it may fail to be put
			x.changes[id] = &Textless{Version: x.stored[id].GetVersion(), Origins: x.originsOf(id)}
		}
	}
	for id, mark := range x.marks {
		if x.hasChanged(id) || x.cameFrom[id] != nil {
			x.changes[id] = &Textless{Mark: mark, Pages: x.pagesOf(id), Version: x.stored[id].GetVersion(), Origins: x.originsOf(id)}
		}
		if identity := x.identityOf(id); x.changes[id] != nil || identity != x.before[id].Identity {
			x.change(id).Identity = identity
		}
	}
}

// originsOf returns the documents that a file has been, as far as the register tells.
func (x *textlessMatcher) originsOf(id string) (origins []string) {
	for _, place := range append([]string{id}, x.cameFrom[id]...) {
		if entry := x.before[place]; place != id || !entry.Moved && len(x.became[id]) == 0 {
			origins = append(origins, entry.Origins...)
		}
		if doc := x.stored[place]; doc != nil && doc.GetMovedTo() == "" && x.movedTo[place] == "" {
			origins = append(origins, place)
		}
	}
	return besides("", origins)
}

// repeatOwed makes the links that an earlier import's key could not, to the places that their files have now.
func (x *textlessMatcher) repeatOwed() {
	for _, id := range slices.Sorted(maps.Keys(x.before)) {
		if len(x.before[id].Owed) == 0 || x.before[id].Moved {
			continue
		}
		places := []string{id}
		for _, l := range x.linksFrom[id] {
			places = append(places, l.To)
		}
		for _, from := range x.before[id].Owed {
			for _, to := range besides(from, places) {
				x.suspect(from, to, closes, movedText)
			}
		}
	}
}

// noteOwed records each move between ids without text, which can wait until the new one gets some.
func (x *textlessMatcher) noteOwed(moves []Carry) {
	for i, carry := range moves {
		_, isRegistered := x.before[carry.From]
		if x.hasText(carry.To) || !isRegistered && !x.isHere(carry.To) || !x.isHere(carry.To) && !x.gone[carry.To] && x.Serves(carry.To) {
			continue
		}
		if _, isKnown := x.before[carry.To]; !isKnown && x.changes[carry.To] == nil { // an heir that is deleted
			x.changes[carry.To] = &Textless{Version: x.stored[carry.To].GetVersion(), Gone: true}
		}
		entry := x.change(carry.To)
		moves[i].CanWait, entry.Owed = true, besides("", append(slices.Clone(entry.Owed), carry.From))
	}
}
