package filetree

import (
	"encoding/json"
	"io/fs"
	"path/filepath"
	"strings"

	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/ingest/tree"
)

// readFormat1 reads a state of release 0.4.0, which told the cluster the identities of the copy's own files and folders.
// It returns the server's for each, so that what is moved during the upgrade is still followed. None of its bytes is trusted.
func readFormat1(stored []byte, files string) (former map[string]string, stamps map[string]Stamp) {
	var state struct {
		Format  int
		Records map[string]struct {
			Inode uint64
			Stamp Stamp
		}
	}
	if json.Unmarshal(stored, &state) != nil || state.Format != 1 {
		return nil, nil
	}
	byInode := map[uint64]string{}
	former, stamps = map[string]string{}, map[string]Stamp{}
	for number, r := range state.Records {
		if !strings.HasPrefix(number, "/") { // which stood for a file without one
			byInode[r.Inode], stamps[number] = identityOf(number, r.Stamp), r.Stamp
		}
	}
	_ = filepath.WalkDir(files, func(name string, entry fs.DirEntry, err error) error { // what can't be read is known by its text
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil && byInode[source.StatusOf(info).Inode] != "" {
			former[tree.IdentityAt(name)] = byInode[source.StatusOf(info).Inode]
		}
		return nil
	})
	delete(former, "")
	return former, stamps
}
