package source

import (
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// HeadSize is how much of a file tells its kind.
const HeadSize = 4096

// These are the kinds that Picket reads, besides text.
const pdf, word, html, sheets, slides, eml, msg = "PDF", "Word", "HTML", "Excel", "PowerPoint", "e-mail", "Outlook"

var richKinds = []string{pdf, word, html, sheets, slides, eml, msg}

// A fileKind is a kind of document that Picket knows by its name or its first bytes.
type fileKind struct {
	name       string
	extensions []string
	// signatures are in lower case.
	signatures []string
}

var fileKinds = []fileKind{
	{pdf, []string{".pdf"}, []string{"%pdf-"}},
	{word, []string{".docx", ".docm", ".dotx"}, nil},
	{html, []string{".html", ".htm", ".xhtml"}, []string{"<!doctype html", "<html"}},
	{sheets, []string{".xlsx", ".xlsm"}, nil},
	{slides, []string{".pptx", ".pptm", ".ppsx"}, nil},
	{eml, []string{".eml"}, nil},
	{msg, []string{".msg"}, nil},
	{"Word 97", []string{".doc"}, nil},
	{"web archive", []string{".mht", ".mhtml"}, nil},
	{"RTF", []string{".rtf"}, []string{`{\rtf`}},
	{"OpenDocument", []string{".odt", ".odp"}, nil},
	{"PowerPoint 97", []string{".ppt", ".pps"}, nil},
}

// kindOf returns "" for any other file. Its first bytes count for more than its name.
func kindOf(name string, head []byte) string {
	head, named := head[:min(len(head), HeadSize)], kindByName(name)
	if named != sheets && named != slides && bytes.HasPrefix(head, []byte(zipSignature)) && bytes.Contains(head, []byte("word/")) {
		return word
	}
	start := strings.ToLower(string(bytes.TrimSpace(head[:min(len(head), 512)])))
	for _, kind := range fileKinds {
		if slices.ContainsFunc(kind.signatures, func(signature string) bool { return strings.HasPrefix(start, signature) }) {
			return kind.name
		}
	}
	return named
}

const zipSignature = "PK\x03\x04"

// nameByContent returns a name under which a converter's output can be read.
func nameByContent(data []byte) string {
	if !bytes.HasPrefix(data, []byte(zipSignature)) {
		return cmp.Or(map[string]string{pdf: ".pdf", html: ".html"}[kindOf("", data)], ".txt")
	}
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	for part, name := range map[string]string{"xl/workbook.xml": ".xlsx", "ppt/presentation.xml": ".pptx"} {
		if err == nil && slices.ContainsFunc(archive.File, func(file *zip.File) bool { return file.Name == part }) {
			return name
		}
	}
	return ".docx"
}

func kindByName(name string) string {
	for _, kind := range fileKinds {
		if slices.Contains(kind.extensions, strings.ToLower(filepath.Ext(name))) {
			return kind.name
		}
	}
	return ""
}

// IsRich reports whether a file is named like one of those that Picket reads, and not like text.
func IsRich(name string) bool { return slices.Contains(richKinds, kindOf(name, nil)) }

// IsXLSX reports whether a file is named like a workbook that Picket reads.
func IsXLSX(name string) bool { return kindByName(name) == sheets }

// isWorkbook is for the other workbooks, and goes by the name alone. It is no fileKind, since programs export tables of permissions as text named .xls.
func isWorkbook(name string) bool {
	return slices.Contains([]string{".xlsb", ".xls", ".ods"}, strings.ToLower(filepath.Ext(name)))
}

const workbook = "workbook"

func errCannotRead(kind string) error {
	if kind == workbook {
		return errors.New("there is no reader for such workbooks; save a table of permissions as CSV, and a document as PDF or XLSX, or pass --convert")
	}
	return fmt.Errorf("there is no reader for %s files; save them as PDF, DOCX or text, or pass --convert", kind)
}

// RefuseUnread returns an error for a document that can't be read, or not under its name. Head is how the file starts.
func RefuseUnread(name string, head []byte) error {
	switch kind := kindOf(name, head); {
	case kind == "" && isWorkbook(name) && (bytes.HasPrefix(head, []byte(zipSignature)) || bytes.IndexByte(head, 0) >= 0):
		return errCannotRead(workbook)
	case kind == "" || IsRich(name):
		return nil
	case slices.Contains(richKinds, kind):
		return fmt.Errorf("this is %s; give its name the extension for that", kind)
	default:
		return errCannotRead(kind)
	}
}

// NameUnread returns a line for each kind of unreadable document among a folder's files,
// which names every one of them, and the files that are of no such kind.
func NameUnread(paths []string) (lines, others []string) {
	byKind := map[string][]string{}
	for _, path := range paths {
		if kind := kindOf(path, nil); kind != "" && !IsRich(path) {
			byKind[kind] = append(byKind[kind], path)
		} else if isWorkbook(path) {
			byKind[workbook] = append(byKind[workbook], path)
		} else {
			others = append(others, path)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		lines = append(lines, fmt.Sprintf("not imported, because %s: %s", errCannotRead(kind), strings.Join(byKind[kind], ", ")))
	}
	return lines, others
}

// IsMessage goes by a file's name.
func IsMessage(name string) bool { return slices.Contains([]string{eml, msg}, kindByName(name)) }
