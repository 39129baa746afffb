package importer_test

import (
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

// This file has what people do to a share between imports. twin_test.go says what the twin checks.

const (
	twinRoot = "hb"
	// Everybody reads the first area, and only counsel the second.
	openArea  = twinRoot + "/open"
	legalArea = twinRoot + "/legal"
)

// A fileVersion is a file's content at one time. One without sentences is a picture.
type fileVersion struct {
	sentences []string
	picture   string
	// inode numbers the file on the disk. It is 0 where the file system keeps no times of birth.
	inode int
}

func (e fileVersion) has(sentence string) bool { return slices.Contains(e.sentences, sentence) }

func (e fileVersion) sameContent(other fileVersion) bool {
	return e.picture == other.picture && slices.Equal(e.sentences, other.sentences)
}

func (e fileVersion) sameInode(other fileVersion) bool { return e.inode != 0 && e.inode == other.inode }

// sentence returns a new sentence, of over 40 letters or of about 20.
func (w *twin) sentence(long bool) string {
	w.serial++
	words := make([]string, 2)
	if long {
		words = make([]string, 20)
	}
	for i := range words {
		for range 7 {
			words[i] += string(rune('a' + w.random.IntN(26)))
		}
	}
	return fmt.Sprintf("Item%d %s.", w.serial, strings.Join(words, " "))
}

func isLong(sentence string) bool { return len(sentence) > 60 }

// newText returns a few new sentences. Half of the texts are letters on a form, and have one of its sentences too.
func (w *twin) newText() (text []string) {
	for range 1 + w.random.IntN(4) {
		text = append(text, w.sentence(w.random.IntN(4) > 0))
	}
	if w.random.IntN(2) == 0 {
		text = append(text, oneOf(w, w.forms))
	}
	return text
}

func oneOf[T any](w *twin, items []T) T { return items[w.random.IntN(len(items))] }

func (w *twin) newFolder() string {
	w.serial++
	return fmt.Sprintf("%s/d%d", oneOf(w, []string{openArea, openArea, legalArea}), w.serial)
}

// freeID returns a vacant id: mostly a new one, but also one with a common name, or one that was in use.
func (w *twin) freeID(extension string) string {
	for {
		folder := w.newFolder()
		if w.random.IntN(4) > 0 && len(w.disk) > 0 {
			folder = path.Dir(oneOf(w, slices.Sorted(maps.Keys(w.disk))))
		}
		id := fmt.Sprintf("%s/f%d%s", folder, w.serial, extension)
		switch way := w.random.IntN(8); {
		case way == 0:
			id = folder + "/report" + extension
		case way == 1 && len(w.departures) > 0:
			id = oneOf(w, w.departures).id
		}
		if _, taken := w.disk[id]; !taken && path.Ext(id) == extension {
			return id
		}
	}
}

func (w *twin) filesWith(extension string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.disk)), func(id string) bool { return path.Ext(id) != extension })
}

// save writes a file in place, so that one that exists keeps its inode.
func (w *twin) save(id string, content fileVersion) {
	before, exists := w.disk[id]
	if content.inode = before.inode; !exists && w.hasBirths {
		w.serial++
		content.inode = w.serial
	}
	w.disk[id] = content
	w.site.writeText(id, content.picture+strings.Join(content.sentences, "\n\n"))
	w.logf("  %s has %s", id, labels(content.sentences))
}

func (w *twin) saveText(id string, sentences ...[]string) {
	var text []string
	for _, sentence := range slices.Concat(sentences...) {
		if !slices.Contains(text, sentence) {
			text = append(text, sentence)
		}
	}
	if len(text) == 0 {
		w.delete(id)
		return
	}
	w.save(id, fileVersion{sentences: text})
}

func (w *twin) delete(id string) {
	delete(w.disk, id)
	w.site.remove(id)
	w.logf("  %s is deleted", id)
}

// rename keeps the file's inode, or half of the time copies and deletes it.
func (w *twin) rename(from, to string) {
	if w.random.IntN(2) == 0 {
		w.save(to, w.disk[from])
		w.delete(from)
		return
	}
	w.disk[to] = w.disk[from]
	delete(w.disk, from)
	w.site.move(from, to)
	w.logf("  %s is renamed %s", from, to)
}

// paste adds text to some file, or to a new one.
func (w *twin) paste(text []string) {
	if files := w.filesWith(".md"); w.random.IntN(2) == 0 && len(files) > 0 {
		id := oneOf(w, files)
		w.saveText(id, w.disk[id].sentences, text)
		return
	}
	w.saveText(w.freeID(".md"), text, w.newText()[:w.random.IntN(2)])
}

func (w *twin) cut(id string) []string {
	text := w.disk[id].sentences
	n := 1 + w.random.IntN(len(text))
	w.saveText(id, text[n:])
	return text[:n]
}

// twinActs has each act by name. It is given a file with text.
var twinActs = map[string]func(w *twin, id string){
	"add":    func(w *twin, _ string) { w.saveText(w.freeID(".md"), w.newText()) },
	"edit":   func(w *twin, id string) { w.saveText(id, w.disk[id].sentences[1:], w.newText()) },
	"delete": func(w *twin, id string) { w.delete(id) },
	"rename": func(w *twin, id string) { w.rename(id, w.freeID(".md")) },
	"rename and edit": func(w *twin, id string) {
		to, text := w.freeID(".md"), w.disk[id].sentences
		w.rename(id, to)
		w.saveText(to, text[1:], w.newText())
	},
	"move and rewrite": func(w *twin, id string) {
		to := path.Dir(w.freeID(".md")) + "/" + path.Base(id)
		if _, taken := w.disk[to]; !taken {
			w.rename(id, to)
			w.saveText(to, w.newText())
		}
	},
	"roll over": func(w *twin, id string) {
		w.rename(id, w.freeID(".md"))
		w.saveText(id, w.newText())
	},
	"swap": func(w *twin, id string) {
		if other, spare := oneOf(w, w.filesWith(".md")), w.freeID(".md"); other != id {
			w.rename(id, spare)
			w.rename(other, id)
			w.rename(spare, other)
		}
	},
	"move text": func(w *twin, id string) { w.paste(w.cut(id)) },
	"cut":       func(w *twin, id string) { w.clipboard = w.cut(id) },
	"paste": func(w *twin, _ string) {
		if len(w.clipboard) > 0 {
			w.paste(w.clipboard)
		}
	},
	"copy text": func(w *twin, id string) { w.paste(w.disk[id].sentences[:1]) },
	"copy":      func(w *twin, id string) { w.save(w.freeID(".md"), w.disk[id]) },
	"split": func(w *twin, id string) {
		text := w.disk[id].sentences
		w.delete(id)
		for part := range slices.Chunk(text, 2) {
			w.saveText(w.freeID(".md"), part)
		}
	},
	"restore an old edition": func(w *twin, _ string) {
		if len(w.departures) == 0 {
			return
		}
		if old := oneOf(w, w.departures); old.picture == "" {
			w.saveText(oneOf(w, []string{old.id, w.freeID(".md")}), old.sentences, w.newText()[:w.random.IntN(2)])
		}
	},
	"move a folder": func(w *twin, id string) { w.moveFolder(path.Dir(id), w.newFolder()) },
	"a picture": func(w *twin, _ string) {
		// The cluster's listing can't show how much of a picture's move an interrupted import has taken in.
		if w.interrupted {
			return
		}
		switch pictures, way := w.filesWith(".png"), w.random.IntN(3); {
		case len(pictures) == 0 || way == 0:
			w.save(w.freeID(".png"), fileVersion{picture: "\x89PNG\r\n\x1a\n\x00" + w.sentence(true)})
		case way == 1:
			w.rename(oneOf(w, pictures), w.freeID(".png"))
		default:
			converted := oneOf(w, pictures)
			w.delete(converted)
			w.serial++
			w.saveText(fmt.Sprintf("%s/f%d.md", path.Dir(converted), w.serial), w.newText())
		}
	},
}

// moveFolder renames a folder, or half of the time moves its files one by one.
func (w *twin) moveFolder(from, to string) {
	files := slices.DeleteFunc(slices.Sorted(maps.Keys(w.disk)), func(id string) bool { return path.Dir(id) != from })
	if w.interrupted && slices.ContainsFunc(files, func(id string) bool { return w.disk[id].picture != "" }) {
		return
	}
	if w.random.IntN(2) == 0 {
		for _, id := range files {
			w.rename(id, to+"/"+path.Base(id))
		}
		require.NoError(w.t, os.Remove(w.site.path(from)))
		return
	}
	w.site.move(from, to)
	for _, id := range files {
		w.disk[to+"/"+path.Base(id)] = w.disk[id]
		delete(w.disk, id)
	}
	w.renamedFolders = append(w.renamedFolders, [2]string{from, to})
	w.logf("  the folder %s is renamed %s", from, to)
}

// workADay takes one to four acts.
func (w *twin) workADay() {
	names := slices.Sorted(maps.Keys(twinActs))
	for range 1 + w.random.IntN(4) {
		for len(w.filesWith(".md")) < 4 {
			w.saveText(w.freeID(".md"), w.newText())
		}
		name := oneOf(w, names)
		w.logf("%s:", name)
		twinActs[name](w, oneOf(w, w.filesWith(".md")))
	}
	w.saveText(w.freeID(".md"), w.newText()) // an empty share would be taken for a missing mount
}

// labels names sentences by their first words, with a mark on short ones.
func labels(sentences []string) (names []string) {
	for _, sentence := range sentences {
		name, _, _ := strings.Cut(sentence, " ")
		if !isLong(sentence) {
			name += "(short)"
		}
		names = append(names, name)
	}
	return names
}
