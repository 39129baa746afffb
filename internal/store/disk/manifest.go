package disk

import (
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// contradictsManifest looks into a database that won't open, for a file that disagrees with the manifest, which has
// checksums. Pebble doesn't mark those errors in any way, so the files themselves are compared. Whatever can't be
// read is no evidence: it may be of a newer release, or lack a permission.
func contradictsManifest(dir string, options *pebble.Options) bool {
	options = options.Clone()
	options.EnsureDefaults()
	return hasForeignOptions(dir, options) || hasResizedTable(dir, options)
}

// hasForeignOptions reports whether the options file, which has no checksum, names another order of keys.
func hasForeignOptions(dir string, options *pebble.Options) bool {
	found, err := pebble.Peek(dir, options.FS) // it refuses the format of a newer release
	if err != nil || found.OptionsFilename == "" {
		return false
	}
	file, err := options.FS.Open(found.OptionsFilename)
	if err != nil {
		return false
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	return err == nil && options.CheckCompatibility(dir, string(text)) != nil
}

// hasResizedTable reports whether a table has another size than the manifest gives it.
func hasResizedTable(dir string, options *pebble.Options) bool {
	options.ReadOnly, options.DisableConsistencyCheck, options.DisableTableStats = true, true, true
	db, err := pebble.Open(dir, options)
	if err != nil {
		return IsDamage(err)
	}
	defer db.Close()
	levels, _ := db.SSTables() // without properties, it reads nothing
	return slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool {
		info, err := options.FS.Stat(options.FS.PathJoin(dir, table.BackingSSTNum.String()+".sst"))
		return err == nil && !table.Virtual && uint64(info.Size()) != table.Size
	})
}
