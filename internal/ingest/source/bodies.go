package source

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/text/metadata"
)

// A Bodiless is the error of a sound line whose text is empty, or whose file gives none.
type Bodiless struct {
	ID            string
	SourceVersion *uint64
	// Moves has the id, with the line's moved_from and moved_at. They count without text.
	Moves *picketv1.Document
	// Path is the line's file, if it has one. Cause is nil if the text or the file is merely empty.
	Path  string
	Cause error
}

func (b *Bodiless) Error() string {
	if b.Cause == nil {
		return fmt.Sprintf("document %q has no text", b.ID)
	}
	return fmt.Sprintf("%s, the file of document %q: %v", b.Path, b.ID, b.Cause)
}

// A body is what a line has in place of chunks. A database's NULL is an empty one.
type body struct{ text, file string }

func lineItem(at textfile.Position, line []byte, options Options) Item {
	var doubts []string
	var reference []byte
	decode := func() (*picketv1.Document, error) {
		if doc, ok := decodePlain(line); ok {
			return doc, nil
		}
		rest, b, err := cutBody(line)
		if err != nil {
			return nil, err
		}
		if b != nil && b.file != "" {
			reference = line
		}
		doc, err := decodeLine(rest, options.Zone)
		if err == nil && b != nil {
			doubts, err = b.fill(doc, at, options)
		}
		return doc, err
	}
	size := len(line)
	if bytes.Contains(line, []byte(`"file"`)) {
		size = max(size, leastRichSize)
	}
	return Item{At: at, Size: size, Decode: decode, Doubts: func() []string { return doubts }, Reference: func() []byte { return reference }}
}

// cutBody returns a line without its text or file, and those if it has either. It leaves malformed JSON to decodeLine.
func cutBody(line []byte) (rest []byte, _ *body, _ error) {
	if !hasBody(line) {
		return line, nil, nil
	}
	var fields map[string]json.RawMessage
	if !jsontext.Value(line).IsValid() || json.Unmarshal(line, &fields) != nil {
		return line, nil, nil
	}
	b := &body{}
	for name, value := range map[string]*string{"text": &b.text, "file": &b.file} {
		if raw := fields[name]; raw != nil && json.Unmarshal(raw, value) != nil {
			return nil, nil, fmt.Errorf("%s must be a string", name)
		}
		delete(fields, name)
	}
	rest, err := json.Marshal(fields)
	return rest, b, err
}

// hasBody spares most lines a second decoding.
func hasBody(line []byte) bool {
	names := jsontext.NewDecoder(bytes.NewBuffer(line))
	if start, err := names.ReadToken(); err != nil || start.Kind() != '{' {
		return false
	}
	for names.PeekKind() == '"' {
		name, err := names.ReadToken()
		if err == nil && (name.String() == "text" || name.String() == "file") {
			return true
		}
		if err != nil || names.SkipValue() != nil {
			return false
		}
	}
	return false
}

// fill gives a line's document its chunks. The line's own title and metadata come before the file's.
func (b *body) fill(doc *picketv1.Document, at textfile.Position, options Options) (doubts []string, err error) {
	if b.text != "" && b.file != "" || len(doc.Chunks) > 0 && b.text+b.file != "" {
		return nil, errors.New("a line has only one of chunks, text and file")
	} else if err := validate.ID("id", doc.Id); err != nil || len(doc.Chunks) > 0 {
		return nil, err
	}
	var content Content
	var path string
	if b.file == "" {
		r, _ := readText(b.text, false) // only Markdown can be malformed
		for _, c := range r.chunks {
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: c.text})
		}
	} else if path, err = b.pathFrom(at, options.FilesIn); err == nil {
		content, err = options.Reader.readNamed(path)
	}
	if file := content.Document; err == nil && file != nil {
		takeFile(doc, file, path)
	}
	if len(doc.Chunks) > 0 {
		for _, doubt := range content.Doubts {
			doubts = append(doubts, path+": "+doubt)
		}
		return doubts, nil
	}
	moves := &picketv1.Document{Id: doc.Id, MovedFrom: doc.MovedFrom, MovedAt: doc.MovedAt}
	if err := validate.Move(moves); err != nil {
		return nil, err
	}
	return nil, &Bodiless{doc.Id, doc.SourceVersion, moves, cmp.Or(path, b.file), err}
}

func (b *body) pathFrom(at textfile.Position, filesIn string) (string, error) {
	path := b.file
	if !filepath.IsAbs(path) {
		path = filepath.Join(cmp.Or(filesIn, filepath.Dir(at.File)), path)
	}
	if filesIn == "" {
		return path, nil
	}
	real := func(name string) (string, error) {
		name, err := filepath.Abs(name)
		if err != nil {
			return "", err
		}
		return filepath.EvalSymlinks(name)
	}
	folder, noFolder := real(filesIn)
	file, noFile := real(path)
	if err := cmp.Or(noFolder, noFile); err != nil {
		return path, Passing{err}
	}
	if below, err := filepath.Rel(folder, file); err != nil || !filepath.IsLocal(below) {
		return path, Passing{fmt.Errorf("it lies outside of --files %s", filesIn)}
	}
	return path, nil
}

// readNamed is ReadFile for a file of any name.
func (r *Reader) readNamed(path string) (Content, error) {
	if !r.Reads(path) {
		return Content{}, fmt.Errorf("there is no reader for %.20q files, and no --convert", filepath.Ext(path))
	}
	return r.ReadFile(path)
}

func takeFile(doc, file *picketv1.Document, path string) {
	name := strings.ToValidUTF8(filepath.Base(path), "\ufffd")
	values, lists := map[string]string{"name": name, "type": extensionOf(name)}, file.MetadataLists
	maps.Copy(values, file.Metadata)
	for key := range doc.MetadataLists {
		delete(values, key)
	}
	maps.Copy(values, doc.Metadata)
	for key, list := range lists {
		if _, isOwn := doc.Metadata[key]; !isOwn && doc.MetadataLists[key] == nil {
			if doc.MetadataLists == nil {
				doc.MetadataLists = metadata.Lists{}
			}
			doc.MetadataLists[key] = list
		}
	}
	doc.Title, doc.Metadata, doc.Chunks = cmp.Or(doc.Title, file.Title, strings.TrimSuffix(name, filepath.Ext(name))), values, file.Chunks
	doc.EarlierReading = file.EarlierReading
}
