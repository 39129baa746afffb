package source

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/schema/validate"
)

// A TextFile is a file of a kind that is read, and the id of the document that it becomes.
type TextFile struct {
	Path, ID string
	Size     int64
	Modified time.Time
	// Status is zero unless a walk has found the file, on a system that tells it.
	Status Status
}

// A Status tells a file from one that has been put in its place, or rewritten and given its old date.
type Status struct {
	Device, Inode uint64
	Changed       time.Time
}

// IsSelfContained reports whether a file's bytes alone decide its text. A page's style sheets may hide some.
func IsSelfContained(name string) bool {
	if !IsRich(name) {
		return true
	}
	file, err := os.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	head, err := io.ReadAll(io.LimitReader(file, HeadSize))
	return err == nil && kindOf(name, head) != html
}

func (f TextFile) stem() string { return strings.TrimSuffix(path.Base(f.ID), path.Ext(f.ID)) }

func isMarkdown(name string) bool {
	return slices.Contains([]string{".md", ".markdown"}, strings.ToLower(filepath.Ext(name)))
}

// IsText reports whether a file is named like text or Markdown.
func IsText(name string) bool {
	return isMarkdown(name) || strings.EqualFold(filepath.Ext(name), ".txt")
}

// systemFolders are where Windows, file servers and file systems keep deleted files, snapshots and what they have recovered.
var systemFolders = []string{
	"$recycle.bin", "#recycle", "@recycle", "network trash folder", "system volume information", "lost+found",
	"#snapshot", "~snapshot", "@recently-snapshot", "@eadir", "dfsrprivate",
}

// isSystemFolder takes a path. "Recycler" is also a plain word, so there only the users' bins count, which are named by their SIDs.
func isSystemFolder(folder string) bool {
	above, name := path.Split(strings.ToLower(folder))
	return slices.Contains(systemFolders, name) || path.Base(above) == "recycler" && strings.HasPrefix(name, "s-1-")
}

// Walk lists a folder's text files at any depth, and the other files. An id is the
// folder's own name and the path below it. Hidden names and system folders are passed over, and links aren't followed.
func (r *Reader) Walk(folder string) (files []TextFile, others []string, err error) {
	absolute, err := filepath.Abs(folder)
	if err != nil {
		return nil, nil, err
	}
	var denied DeniedError
	err = fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil && name != "." && errors.Is(err, fs.ErrPermission):
			denied.Paths = append(denied.Paths, filepath.Join(folder, name))
			return fs.SkipDir
		case err != nil:
			return fmt.Errorf("%s: %w", folder, err)
		case name != "." && entry.IsDir() && (strings.HasPrefix(entry.Name(), ".") || isSystemFolder(name)):
			return fs.SkipDir
		case entry.IsDir() || strings.HasPrefix(entry.Name(), "."):
			return nil
		case strings.HasPrefix(entry.Name(), "~$") && r.Reads(name) && !IsText(name): // Office's mark on a file that is open
			return nil
		case !entry.Type().IsRegular() || !r.Reads(name):
			others = append(others, filepath.Join(folder, name))
			return nil
		}
		info, err := entry.Info()
		if above := path.Dir(name); above != "." && errors.Is(err, fs.ErrPermission) { // it may be listed, but not entered
			denied.Paths = append(denied.Paths, filepath.Join(folder, above))
			return fs.SkipDir
		}
		if err == nil {
			files = append(files, TextFile{filepath.Join(folder, name), path.Join(filepath.Base(absolute), name), info.Size(), info.ModTime(), statusOf(info)})
		}
		return err
	})
	if err == nil && len(denied.Paths) > 0 {
		err = &denied
	}
	return files, others, err
}

// A DeniedError names the folders that a walk may not open. It has found all files but theirs.
type DeniedError struct{ Paths []string }

func (e *DeniedError) Error() string {
	return "permission is denied for " + strings.Join(e.Paths, ", ")
}

// Texts makes a document of each file. One that holds no text decodes to nil.
func Texts(files []TextFile, options Options) Source {
	reader := options.reader()
	return func(yield func(Item) error) error {
		for _, file := range files {
			if err := yield(file.item(reader)); err != nil {
				return err
			}
		}
		return nil
	}
}

func (f TextFile) item(reader *Reader) Item {
	var content Content
	decode := func() (_ *picketv1.Document, err error) {
		if content, err = reader.ReadFile(f.Path); err != nil || content.Document == nil {
			return nil, err
		}
		doc := content.Document
		doc.Id, doc.Title = f.ID, cmp.Or(doc.Title, f.stem())
		return doc, nil
	}
	size := int(f.Size)
	if !IsText(f.Path) {
		size = max(size, leastRichSize)
	}
	return Item{At: textfile.Position{File: f.Path}, Size: size, Decode: decode, Doubts: func() []string { return content.Doubts }, IsFile: true}
}

// decodeText returns a file as UTF-8.
func decodeText(data []byte) []byte {
	if len(data) == 0 || data[0] < utf8.RuneSelf { // it has no byte-order mark
		return data
	}
	text, _ := io.ReadAll(textfile.Decode(bytes.NewReader(data))) // reading memory can't fail
	return text
}

// checkLines names the first line that is no text.
func checkLines(text []byte) error {
	if textfile.Check(text) == nil {
		return nil
	}
	number := 0
	for line := range bytes.Lines(text) {
		if number++; textfile.Check(line) != nil {
			break
		}
	}
	return fmt.Errorf("line %d: %w", number, textfile.ErrEncoding)
}

// ReleaseChunks returns how many chunks release 0.1.0 made of a file, whose front matter and comments it stored.
func ReleaseChunks(name string) int {
	data, _ := os.ReadFile(name) // a file that can no longer be read fails its import later
	_, chunks := split(string(decodeText(data)), isMarkdown(name))
	return len(chunks)
}

var errTextTooLarge = fmt.Errorf("the file is larger than %d MiB", validate.MaxRequestBytes>>20)

// readPlain reads text or Markdown, and keeps some fields of its front matter.
func readPlain(name string, data []byte, fields []string) (Content, error) {
	text := decodeText(data)
	if len(text) > validate.MaxRequestBytes {
		return Content{}, errTextTooLarge
	}
	if err := cmp.Or(RefuseUnread(name, text[:min(len(text), HeadSize)]), checkLines(text)); err != nil {
		return Content{}, err
	}
	r, err := readText(string(text), isMarkdown(name))
	if err != nil || len(r.chunks) == 0 {
		return Content{Doubts: r.doubts}, err
	}
	doc := &picketv1.Document{Title: r.matter.title, EarlierReading: r.earlier}
	for _, c := range r.chunks {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: c.text})
	}
	return Content{doc, r.doubts}, r.matter.keep(fields, doc)
}
