package importer

import (
	"context"
	"io"
	"slices"

	"larkmoor.example/picket/internal/admin/importer/rules"
)

// Export writes the permissions of one revision, sorted, as Import and Sync read them. It leaves out the walls-only
// parents that only mirror a file's place: in a feed, such a row would keep the file closed once it has text.
func Export(ctx context.Context, cluster Cluster, out io.Writer) error {
	current, err := newSession(cluster, nil).readPermissions(ctx, withSources)
	if err != nil {
		return err
	}
	return writeExport(out, current, slices.DeleteFunc(current.Sorted(), current.OnlyMirrors))
}

// ExportSource is Export for the permissions that one source has.
func ExportSource(ctx context.Context, cluster Cluster, source string, out io.Writer) error {
	current, err := newSession(cluster, nil).readPermissions(ctx, withSources)
	if err != nil {
		return err
	}
	own := current.From(source)
	slices.SortFunc(own, rules.CompareRules)
	return writeExport(out, current, own)
}

func writeExport(out io.Writer, current *rules.State, sorted []rules.Rule) error {
	return rules.WriteCSV(out, slices.Insert(sorted, 0, current.KnownRows(sorted)...))
}
