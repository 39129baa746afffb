package importer

import (
	"context"
	"io"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/ingest/rules"
)

// Export writes the permissions of one revision, sorted, as Import and Sync read them. It leaves out the walls-only
// parents that only mirror the place of a file that nobody can read: in a feed, such a row would keep it closed once it has text.
// One with a viewer of its own needs its folder's walls, and gets a row that says whose it is.
func Export(ctx context.Context, cluster Cluster, out io.Writer) error {
	s := newSession(cluster, nil)
	current, err := s.readPermissions(ctx, withSources)
	if err != nil {
		return err
	}
	unread, viewed := current.OnlyMirrored()
	// An export needs neither the version store nor a key for documents. A file without a viewer is closed with no row too.
	ctx, cancel := context.WithTimeout(ctx, versionsPatience)
	defer cancel()
	docs, _ := catalog{s}.Describe(ctx, slices.Collect(maps.Keys(unread)), false)
	for _, doc := range docs {
		unread[doc.GetId()] = doc.GetRetracted() || doc.GetWithdrawn()
	}
	return writeExport(out, current, slices.DeleteFunc(current.Sorted(), func(r rules.Rule) bool {
		id, isFile := strings.CutPrefix(r.Object, "doc:")
		return isFile && r.Relation == rules.Parent && unread[id] && !viewed[id]
	}), current.Revocations(""), unread)
}

// ExportSource is Export for the permissions that one source has.
func ExportSource(ctx context.Context, cluster Cluster, source string, out io.Writer) error {
	current, err := newSession(cluster, nil).readPermissions(ctx, withSources)
	if err != nil {
		return err
	}
	own := current.From(source)
	slices.SortFunc(own, rules.CompareRules)
	return writeExport(out, current, own, current.Revocations(source), nil)
}

// writeExport keeps a row's source only for the files in unserved.
func writeExport(out io.Writer, current *rules.State, sorted, revocations []rules.Rule, unserved map[string]bool) error {
	sorted = current.AsRows(sorted)
	rows := slices.Concat(current.KnownRows(sorted, revocations), revocations, sorted)
	for i, r := range rows {
		if id, isFile := strings.CutPrefix(r.Object, "doc:"); !isFile || !unserved[id] {
			rows[i].Source = ""
		}
	}
	return rules.WriteCSV(out, rows)
}
