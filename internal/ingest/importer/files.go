package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/validate"
)

type format int

const (
	permissionTable format = iota
	jsonLines
	parquetTable
	text
)

// formatOf goes by the name, and by the first bytes where that doesn't settle it.
// A spreadsheet saves tables as .txt, and walls must not be loaded as a document.
func formatOf(file *os.File) (format, error) {
	head := make([]byte, source.HeadSize)
	n, err := file.ReadAt(head, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	head = head[:n]
	start, _ := io.ReadAll(textfile.Decode(bytes.NewReader(head))) // reading memory can't fail
	if err := source.RefuseUnread(file.Name(), start); err != nil {
		return 0, fmt.Errorf("%s: %w", file.Name(), err)
	}
	switch extension := strings.ToLower(filepath.Ext(file.Name())); {
	case source.IsXLSX(file.Name()) && !bytes.HasPrefix(head, []byte("PK\x03\x04")) && bytes.IndexByte(start, 0) < 0:
		return permissionTable, nil // programs export text under such names
	case source.IsRich(file.Name()):
		return text, nil
	case extension == ".parquet" || bytes.HasPrefix(head, []byte("PAR1")):
		return parquetTable, nil
	case bytes.HasPrefix(head, []byte("PK\x03\x04")), bytes.HasPrefix(head, []byte("\x1f\x8b")):
		return 0, fmt.Errorf("%s is compressed, or a workbook; unpack it, or save it as PDF, or as CSV if it holds permissions", file.Name())
	case extension == ".txt":
		return formatOfTxt(file)
	case source.IsText(file.Name()):
		return text, nil
	case extension == ".jsonl", extension == ".ndjson", extension == ".json", bytes.HasPrefix(bytes.TrimSpace(start), []byte("{")):
		return jsonLines, nil
	}
	return permissionTable, nil
}

// formatOfTxt doesn't guess where rows follow other text: a letter may quote them.
func formatOfTxt(file *os.File) (format, error) {
	switch isTable, hasTitle := rules.IsCSV(io.NewSectionReader(file, 0, 1<<20)); {
	case hasTitle:
		return 0, fmt.Errorf("%s has both text and rows of permissions; name it .csv to load the rows, or .md to load it as a document", file.Name())
	case isTable:
		return permissionTable, nil
	}
	return text, nil
}

// refuseRules is for a workbook that is given by name. If it has walls, or may have, the other files must not be loaded without those.
func refuseRules(name string, reader *source.Reader) error {
	const advice = "save a table of permissions as CSV, and a document as PDF, or import its folder"
	content, err := reader.ReadFile(name)
	if err != nil {
		return fmt.Errorf("%s: the workbook can't be read, and may have permissions: %w; %s", name, err, advice)
	}
	bySheet := map[string]string{}
	for _, chunk := range content.Document.GetChunks() {
		if sheet := chunk.GetMetadata()["sheet"]; len(bySheet[sheet]) < source.HeadSize {
			bySheet[sheet] += strings.ReplaceAll(chunk.GetText(), "|", ",") + "\n"
		}
	}
	for _, rows := range bySheet {
		if isTable, _ := rules.IsCSV(strings.NewReader(rows)); isTable {
			return fmt.Errorf("%s has rows of permissions; %s", name, advice)
		}
	}
	return nil
}

func (o *Options) reading() source.Options {
	return source.Options{
		IgnoredColumns: o.IgnoredColumns, Metadata: o.Metadata, ChunkMetadata: o.ChunkMetadata, Zone: o.Zone,
		Reader: o.Tree.Reader, FilesIn: o.FilesIn,
	}
}

func (o *Options) newReader(ctx context.Context) *source.Reader {
	return source.NewReader(ctx, source.ReaderOptions{
		Fields: o.Metadata, Converters: o.Converters, ConvertLimit: o.ConvertLimit, Retry: o.Retry, CacheDir: o.CacheDir, Build: thisBuild(),
	})
}

// isTable reports whether a file is named like rules or a feed. Given by name, it is read as that, whatever converts its kind.
func isTable(name string) bool {
	return slices.Contains([]string{".csv", ".tsv", ".json", ".jsonl", ".ndjson", ".parquet"}, strings.ToLower(filepath.Ext(name))) || source.IsXLSX(name)
}

// open reads a file of permissions, or notes a source of documents.
func (in *input) open(name string, options Options) error {
	path := options.spools.pathOf(name)
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case info.IsDir():
		in.texts = append(in.texts, name)
		return nil
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is no regular file, and an import reads its files twice", name)
	case options.Converters[strings.ToLower(strings.TrimPrefix(filepath.Ext(name), "."))] != nil && options.export == nil && !isTable(name):
		in.texts = append(in.texts, name)
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	kind, err := formatOf(file)
	if err != nil {
		return err
	}
	if options.export != nil && info.Size() == 0 {
		kind = jsonLines
	}
	switch kind {
	case permissionTable:
		in.rules.Zone = options.Zone
		return in.rules.ReadExport(name, file, options.IgnoredColumns)
	case jsonLines:
		reading := options.reading()
		reading.Deleted, reading.Name = in.deleted.note, name
		in.sources = append(in.sources, source.JSONLines(path, reading))
		in.feeds = append(in.feeds, feedFile(name, info))
	case parquetTable:
		in.sources = append(in.sources, source.Parquet(path, options.reading()))
		in.feeds = append(in.feeds, feedFile(name, info))
	case text:
		if in.texts = append(in.texts, name); source.IsXLSX(name) {
			return refuseRules(name, options.Tree.Reader)
		}
	}
	return nil
}

// openTexts gives the text files their ids, which depend on what the cluster has imported before.
func (s *session) openTexts(ctx context.Context, in *input, options Options) (err error) {
	if s.confinedTo != nil && len(in.texts) > 0 {
		return errConfinedFiles
	}
	var known *picketv1.ListRootsResponse
	if len(in.texts)+len(in.sources) > 0 { // a key for permissions alone may not ask
		if known, err = patiently(ctx, s.cluster.ListRoots, &picketv1.ListRootsRequest{}); err != nil {
			return err
		}
	}
	in.began, in.takesDates = known.GetToken(), known.GetDatesFeeds()
	if in.tree, err = tree.Open(ctx, withComingRows{catalog{s}, in.rules}, known.GetRoots(), in.texts, options.Tree); err != nil {
		return err
	}
	unread, others := source.NameUnread(in.tree.Others)
	failures, denied := in.tree.Denied()
	in.textless, in.warnings = append(in.textless, failures...), slices.Concat(in.warnings, unread, denied)
	if len(others) > 0 {
		in.warnings = append(in.warnings, "passed over, because they are links, or of a kind that has no reader and no --convert: "+some(others, len(others)))
	}
	in.sources = append(in.sources, source.Texts(in.tree.Files, options.reading()))
	if len(in.tree.Files) == 0 {
		return nil
	}
	return s.chooseFacts(ctx, in, options)
}

// addFolders files each text under its path, except where a row gives another parent. A file that isn't served must
// have its folder's walls to pass them on. It gets no grant, since a feed's document may have its id.
// A folder without files is filed only if a row names it, so that the row isn't taken for misspelt.
func (in *input) addFolders(isServed func(source.TextFile) bool) error {
	named := map[string]bool{}
	for row := range in.rules.All() {
		if id, isFolder := strings.CutPrefix(row.Object, "folder:"); isFolder && len(in.texts) > 0 {
			named[id] = true
		}
	}
	for _, file := range slices.Concat(in.tree.Files, in.tree.Convertible()) {
		at := textfile.Position{File: file.Path}
		if validate.ID("id", file.ID) != nil {
			continue // it is named with the files that can't be read
		}
		if err := in.addParents("doc:", file.ID, isServed(file), at); err != nil {
			return err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(named)) {
		if path, isFolder := in.tree.FolderAt(id); isFolder {
			if err := in.addParents("folder:", id, true, textfile.Position{File: path}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (in *input) addParents(kind, id string, getsGrants bool, at textfile.Position) error {
	object := kind + id
	for folder := in.tree.Parent(id); folder != ""; object, folder = "folder:"+folder, in.tree.Parent(folder) {
		rule := rules.Rule{Object: object, Relation: rules.Parent, Subject: "folder:" + folder, Source: rules.FolderSource}
		if _, given := in.rules.Get(rule); given {
			continue
		}
		if object == kind+id && !getsGrants {
			rule = rule.WithoutGrants()
		}
		if err := in.rules.Add(rule, at); err != nil {
			return err
		}
	}
	return nil
}
