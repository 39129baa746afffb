package keys

import (
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// IsNamedAsOwn reports whether the id of a document or folder, written "type:id", begins with one of a confined key's
// prefixes, or with one of its folders and a slash. Only the log entries of earlier releases have folders.
func IsNamedAsOwn(to *picketv1.Confinement, object string) bool {
	kind, id, _ := strings.Cut(object, ":")
	if kind == "folder" {
		id += "/"
	} else if kind != "doc" {
		return false
	}
	return slices.ContainsFunc(to.GetPrefixes(), func(prefix string) bool { return strings.HasPrefix(id, prefix) }) ||
		slices.ContainsFunc(to.GetFolders(), func(folder string) bool { return strings.HasPrefix(id, folder+"/") })
}

// FolderHint begins the id of a folder, among a search's principals, that its key is confined to. Such names come first.
// A shard that takes one for an unknown principal only proposes more, which the gate drops.
const FolderHint = '/'
