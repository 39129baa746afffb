package keys

import (
	"encoding/binary"
	"strings"
)

// ConfirmedKey holds, as a uvarint, the version store's last revision that confirmed a document and made no version of it.
var ConfirmedKey = Control.Key("confirmed")

// HistoryOf names the history, in the bucket Sources, by which a document of a load is dated. A file's is that of its
// root, and all roots that are single files share one. No source's name has a slash.
func HistoryOf(source, doc string, isFile bool) string {
	if isFile {
		return HistoryOfRoot(doc[:max(0, strings.IndexByte(doc, '/'))])
	}
	return source
}

// HistoryOfRoot names the history of a root's files.
func HistoryOfRoot(root string) string { return "files/" + root }

// The ids of a source's documents are stored in pages, beside its history.
const (
	rosterPrefix = "roster/"
	// RosterFormat begins each page.
	RosterFormat = "roster 1\n"
)

// RosterPage returns the name under which one is stored.
func RosterPage(source, page string) string { return rosterPrefix + source + "/" + page }

// SourceOfRoster returns the source that a page belongs to, or any other name as it is.
func SourceOfRoster(name string) string {
	rest, isPage := strings.CutPrefix(name, rosterPrefix)
	if source, _, _ := strings.Cut(rest, "/"); isPage && source != "" {
		return source
	}
	return name
}

// ExportedAtPrefix begins the key of the date of each source's latest full export of documents.
var ExportedAtPrefix = Sources.Key("exported/")

// ExportedAtValue encodes such a date, in microseconds since 1970. A later one sorts later.
func ExportedAtValue(at int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(at)) }

// ParseExportedAt undoes ExportedAtValue, and returns 0 for an absent key.
func ParseExportedAt(value []byte) int64 {
	if len(value) != 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}

// The register of files without text is stored in numbered pages, beside the sources' histories. A page is a JSON object by id.
const (
	// RegisterPrefix begins the name of each page.
	RegisterPrefix = "textless/"
	// RegisterFormat begins each page. It makes that no JSON, so that a catch-up doesn't merge it as a history.
	RegisterFormat = "textless 1\n"
)
