package filetree

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
)

// A localCopy has the server's files on this machine, for the importer. That reads a file more than once, fails if one changes
// meanwhile, and follows a file or folder by its inode. So what is renamed at the server is renamed here.
//
// Its records name inodes and no paths, so they hold wherever a kill has left the files.
type localCopy struct {
	dir string
	// found has what lies in the folders files and aside, by its path from dir.
	found map[string]localFile
	// retracted has the paths whose documents are retracted whole, as every purged one is. Their files are kept empty.
	retracted map[string]bool

	mu      sync.Mutex
	state   copyState
	isDirty bool
	savedAt time.Time
}

const (
	filesFolder = "files"
	// asideFolder has what is on its way to a place.
	asideFolder = "aside"
	stateFile   = "copy.json"
	stateFormat = 1
)

// copyState is a stored format. If it can't be read, every file is fetched again.
type copyState struct {
	Format int
	// Records is by the entries' identities.
	Records map[string]record
	// Fetches counts the files that have been written, since one may keep its size and date.
	Fetches uint64
	// Import is the last, or nil.
	Import *imported
}

type record struct {
	Inode uint64
	Stamp Stamp
}

type localFile struct {
	inode          uint64
	isDir          bool
	size, modified int64
}

func describe(info fs.FileInfo) localFile {
	return localFile{info.Sys().(*syscall.Stat_t).Ino, info.IsDir(), info.Size(), info.ModTime().UnixNano()}
}

// matches guards against an inode that has been used again, and a write that was cut short. A file that was erased matches.
func (r record) matches(f localFile, isDir bool) bool {
	return r.Inode == f.inode && isDir == f.isDir && (isDir || (r.Stamp.Size == f.size || f.size == 0) && r.Stamp.Modified == f.modified)
}

func openCopy(dir string) (*localCopy, error) {
	c := &localCopy{dir: dir, savedAt: time.Now()}
	stored, err := os.ReadFile(c.at(stateFile))
	if err != nil || json.Unmarshal(stored, &c.state) != nil || c.state.Format != stateFormat || c.state.Records == nil {
		c.state = copyState{Format: stateFormat, Records: map[string]record{}}
	}
	if _, err := os.Stat(c.at(filesFolder)); err != nil {
		c.state.Import = nil
	}
	return c, errors.Join(os.MkdirAll(c.at(filesFolder), 0o700), os.MkdirAll(c.at(asideFolder), 0o700))
}

func (c *localCopy) at(name string) string { return filepath.Join(c.dir, name) }

func placeOf(name string) string { return filesFolder + "/" + name }

func (c *localCopy) save() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.saveLocked()
}

func (c *localCopy) saveLocked() error {
	if !c.isDirty {
		return nil
	}
	stored, _ := json.Marshal(c.state) // these types always encode
	err := renameio.WriteFile(c.at(stateFile), stored, 0o600, renameio.WithTempDir(c.at(asideFolder)))
	c.isDirty, c.savedAt = err != nil, time.Now()
	return err
}

// note records that an entry lies in its place. A kill forgets a few seconds of these.
func (c *localCopy) note(name string, e *Entry, f localFile) error {
	const savedEvery = 3 * time.Second
	c.mu.Lock()
	defer c.mu.Unlock()
	c.found[placeOf(name)] = f
	if r := (record{f.inode, e.Stamp}); c.state.Records[e.Identity] != r {
		c.state.Records[e.Identity], c.isDirty = r, true
	}
	if time.Since(c.savedAt) < savedEvery {
		return nil
	}
	return c.saveLocked()
}

func (c *localCopy) scan() error {
	c.found = make(map[string]localFile, len(c.found))
	for _, top := range []string{filesFolder, asideFolder} {
		err := fs.WalkDir(os.DirFS(c.dir), top, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || name == top {
				return err
			}
			info, err := entry.Info()
			if err == nil {
				c.found[name] = describe(info)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// has reports whether a file's place has the bytes that an entry stands for, or needn't have them.
// So a file that was erased is fetched again if it moves, and the import can carry its retraction.
func (c *localCopy) has(name string, e *Entry) bool {
	r, isKnown := c.state.Records[e.Identity]
	f := c.found[placeOf(name)]
	return isKnown && r.matches(f, false) && r.Stamp.hasBytesOf(e.Stamp) && (f.size == r.Stamp.Size || c.retracted[name])
}

// erase empties the files of the retracted documents. Each keeps its inode and date, by which it is still known.
func (c *localCopy) erase(retracted map[string]bool) error {
	c.retracted = retracted
	for name := range retracted {
		f, place := c.found[placeOf(name)], c.at(placeOf(name))
		if f.isDir || f.size == 0 {
			continue
		}
		if err := errors.Join(os.Truncate(place, 0), os.Chtimes(place, time.Time{}, time.Unix(0, f.modified))); err != nil {
			return err
		}
		f.size = 0
		c.found[placeOf(name)] = f
	}
	return nil
}

// files returns the paths that an import would find.
func (c *localCopy) files() map[string]bool {
	names := make(map[string]bool, len(c.found))
	for place, f := range c.found {
		if name, ok := strings.CutPrefix(place, placeOf("")); ok && !f.isDir {
			names[name] = true
		}
	}
	return names
}

// arrange renames what the server has renamed, and makes the new folders. It returns how many things have moved.
func (c *localCopy) arrange(l listing) (moved int, err error) {
	if err := c.scan(); err != nil {
		return 0, err
	}
	names := slices.Sorted(maps.Keys(l))
	for _, isDir := range []bool{true, false} {
		ofKind := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return l[name].IsDir != isDir || l[name].Refused != "" })
		n, err := c.move(l, ofKind)
		if moved += n; err == nil && n > 0 {
			err = c.scan()
		}
		if err != nil {
			return moved, err
		}
	}
	return moved, nil
}

// move takes paths in order, of only files or only folders. All leave before any arrives, since two may have swapped.
func (c *localCopy) move(l listing, names []string) (moved int, _ error) {
	places := make(map[uint64]string, len(c.found))
	for place, f := range c.found {
		places[f.inode] = place
	}
	leaving := map[string]string{}
	for _, name := range names {
		r := c.state.Records[l[name].Identity]
		if from, ok := places[r.Inode]; ok && from != placeOf(name) && r.Stamp.isOf(l[name].Stamp) && r.matches(c.found[from], l[name].IsDir) {
			leaving[from] = name
		}
	}
	arriving := map[string]string{}
	for _, from := range slices.Backward(slices.Sorted(maps.Keys(leaving))) {
		aside, err := c.putAside(from)
		if err != nil {
			return moved, err
		}
		arriving[leaving[from]] = aside
		moved++
	}
	for _, name := range names {
		if aside, isArriving := arriving[name]; isArriving {
			if _, err := c.putAside(placeOf(name)); err != nil {
				return moved, err
			}
			if err := errors.Join(os.MkdirAll(c.at(path.Dir(placeOf(name))), 0o700), os.Rename(c.at(aside), c.at(placeOf(name)))); err != nil {
				return moved, err
			}
		}
		if l[name].IsDir {
			if err := c.makeFolder(name, l[name]); err != nil {
				return moved, err
			}
		}
	}
	return moved, nil
}

// putAside clears a place, and returns where its occupant is now, if it had one.
func (c *localCopy) putAside(place string) (string, error) {
	info, err := os.Lstat(c.at(place))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	aside := fmt.Sprint(asideFolder, "/", describe(info).inode)
	if aside == place {
		return aside, nil
	}
	return aside, os.Rename(c.at(place), c.at(aside))
}

func (c *localCopy) makeFolder(name string, e *Entry) error {
	place := c.at(placeOf(name))
	info, err := os.Lstat(place)
	if err != nil || !info.IsDir() {
		if _, err := c.putAside(placeOf(name)); err != nil {
			return err
		}
		if err := os.Mkdir(place, 0o700); err != nil {
			return err
		}
		if info, err = os.Lstat(place); err != nil {
			return err
		}
	}
	return c.note(name, e, describe(info))
}

// gone returns the places of the files and folders that the server no longer has, in order.
func (c *localCopy) gone(l listing) (places []string) {
	for place, f := range c.found {
		name, ok := strings.CutPrefix(place, placeOf(""))
		if e := l[name]; ok && (e == nil || e.IsDir != f.isDir) && !l.isRefused(name) {
			places = append(places, place)
		}
	}
	slices.Sort(places)
	return places
}

// remove deletes some places, whatever has been left aside, and the records of all that is not there.
func (c *localCopy) remove(places []string) error {
	for _, place := range places {
		if err := os.RemoveAll(c.at(place)); err != nil {
			return err
		}
		delete(c.found, place)
	}
	inodes := make(map[uint64]bool, len(c.found))
	for place, f := range c.found {
		inodes[f.inode] = strings.HasPrefix(place, filesFolder)
	}
	before := len(c.state.Records)
	maps.DeleteFunc(c.state.Records, func(_ string, r record) bool { return !inodes[r.Inode] })
	c.isDirty = c.isDirty || len(c.state.Records) < before
	// An inode that is used again must find no record.
	return errors.Join(c.save(), os.RemoveAll(c.at(asideFolder)), os.Mkdir(c.at(asideFolder), 0o700))
}
