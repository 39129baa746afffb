package filetree

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/ingest/tree"
)

// A localCopy has the server's files on this machine, for the importer. That reads a file more than once, and fails if one
// changes meanwhile. It is only a cache: a file counts if it has the hash of its record, and a record only for the path, stamp and
// rules that its bytes were read under. So the copy may be lost, old or damaged. It is safe for concurrent use.
type localCopy struct {
	dir string

	mu      sync.Mutex
	state   copyState
	isDirty bool
	savedAt time.Time
	// isInUse says that an import is reading the files.
	isInUse bool
}

const (
	filesFolder = "files"
	// asideFolder has what is on its way to a place.
	asideFolder = "aside"
	stateFile   = "copy.json"
	stateFormat = 2
)

// copyState is a stored format. If it can't be read, every file is fetched again.
type copyState struct {
	Format int
	// Files is by path.
	Files map[string]record
	// Import is the last, or nil.
	Import *imported
	// Former is that of tree.Share, until an import has given the cluster the server's identities.
	Former map[string]string `json:",omitempty"`
	// FormerStamps has, for as long, those of the files that release 0.4.0 had read, by their numbers.
	FormerStamps map[string]Stamp `json:",omitempty"`
}

type record struct {
	// Number, Stamp and Gates are the entry's, as the walk before the reading had it.
	Number string
	Stamp  Stamp
	Gates  uint64
	// Hash is that of the bytes. Status is that of the local file when it was last found to have them.
	Hash   []byte
	Status uint64
	Fate   fate
}

// A fate says what the cluster has made of a record's bytes.
type fate uint8

const (
	// unknown may be any of the others.
	unknown fate = iota
	// newer bytes have replaced those that were imported.
	newer
	loaded
	// erased bytes are loaded, and have left the copy, since their document is retracted whole.
	erased
)

func openCopy(dir string) (*localCopy, error) {
	c := &localCopy{dir: dir, savedAt: time.Now()}
	stored, err := os.ReadFile(c.at(stateFile))
	if err != nil || json.Unmarshal(stored, &c.state) != nil || c.state.Format != stateFormat || c.state.Files == nil {
		c.state = copyState{Format: stateFormat, Files: map[string]record{}}
		c.state.Former, c.state.FormerStamps = readFormat1(stored, c.at(filesFolder))
		c.isDirty = true
	}
	if err := errors.Join(os.MkdirAll(c.at(filesFolder), 0o700), os.MkdirAll(c.at(asideFolder), 0o700)); err != nil {
		return nil, err
	}
	return c, c.save()
}

func (c *localCopy) at(name string) string { return filepath.Join(c.dir, name) }

func (c *localCopy) placeOf(name string) string { return filepath.Join(c.dir, filesFolder, name) }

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

// records returns a copy of them all.
func (c *localCopy) records() map[string]record {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.state.Files)
}

// note records a file. A kill forgets a few seconds of these.
func (c *localCopy) note(name string, r record) error {
	const savedEvery = 3 * time.Second
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state.Files[name], c.isDirty = r, true; time.Since(c.savedAt) < savedEvery {
		return nil
	}
	return c.saveLocked()
}

// isReadFor reports whether the bytes were read under all that a first walk says of a file. A tool may keep a file's size and
// date, and Samba then tells of no write. So no new path or rule is trusted with old bytes.
func (r record) isReadFor(e *Entry) bool {
	return r.hasBytesOf(e) && r.Stamp.Setting == e.Stamp.Setting && r.Gates == gates(e.Rule.Gates).hash()
}

// hasBytesOf reports whether a walk after the reading has seen no other file, and no write.
func (r record) hasBytesOf(e *Entry) bool {
	return r.Hash != nil && r.Number == e.Number && r.Stamp.showsNoWrite(e.Stamp)
}

// isOutdatedBy reports whether a file may have other text than its document. mayBeEdited decides if no import has had the record's bytes.
func (r record) isOutdatedBy(e *Entry, mayBeEdited func(*Entry) bool) bool {
	return r.Hash != nil && (r.Fate == newer || !r.Stamp.isAsLong(e.Stamp)) || r.Fate == unknown && mayBeEdited(e)
}

// editedSince returns what judges a file without a record, from the start of the last whole pass by the cluster's clock.
// Shutting them all would close a share for the whole of each upgrade.
func (c *localCopy) editedSince(lastRead time.Time) func(*Entry) bool {
	const skew = 5 * time.Minute // as much as a domain lets its servers' clocks differ
	c.mu.Lock()
	defer c.mu.Unlock()
	former := c.state.FormerStamps
	return func(e *Entry) bool {
		if was, isKnown := former[e.Number]; isKnown {
			return !was.isAsLong(e.Stamp)
		}
		return !lastRead.IsZero() && max(e.Stamp.Modified, e.Stamp.Changed, e.Stamp.Born) > lastRead.Add(-skew).UnixNano()
	}
}

// statusOf changes with every write, and no program can put it back.
func statusOf(info fs.FileInfo) uint64 {
	status := source.StatusOf(info)
	return xxh3.HashString(fmt.Sprint(status.Device, status.Inode, status.Changed.UnixNano(), info.Size(), info.ModTime().UnixNano()))
}

// tidy deletes all but the files that the server may still have, and forgets those that lack their records' bytes.
// An erased file's record lasts as long as its document is retracted.
func (c *localCopy) tidy(mayHave func(name string) bool, retracted map[string]bool) error {
	records, sound, folders := c.records(), map[string]record{}, map[string]bool{}
	for name, r := range records {
		if !mayHave(name) {
			delete(records, name)
			continue
		}
		if r.Fate == erased && retracted[name] {
			sound[name] = r
		}
		for folder := path.Dir(name); !folders[folder]; folder = path.Dir(folder) {
			folders[folder] = true
		}
	}
	err := fs.WalkDir(os.DirFS(c.at(filesFolder)), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." || entry.IsDir() && folders[name] {
			return err
		}
		if r, isSound := c.check(name, entry, records[name]); isSound {
			sound[name] = r
			return nil
		}
		if err := os.RemoveAll(c.placeOf(name)); err != nil || !entry.IsDir() {
			return err
		}
		return fs.SkipDir
	})
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	isSame := func(a, b record) bool { return a.Status == b.Status && a.Fate == b.Fate }
	c.isDirty = c.isDirty || !maps.EqualFunc(sound, c.state.Files, isSame)
	c.state.Files = sound
	return errors.Join(os.RemoveAll(c.at(asideFolder)), os.Mkdir(c.at(asideFolder), 0o700))
}

// check reads a file only if something has touched it, such as a restore.
func (c *localCopy) check(name string, entry fs.DirEntry, r record) (_ record, isSound bool) {
	info, err := entry.Info()
	if err != nil || r.Hash == nil || r.Fate == erased || !info.Mode().IsRegular() {
		return r, false
	} else if statusOf(info) == r.Status {
		return r, true
	}
	file, err := os.Open(c.placeOf(name))
	if err != nil {
		return r, false
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil || string(hash.Sum(nil)) != string(r.Hash) {
		return r, false
	}
	r.Status, err = c.date(name, r.Stamp)
	return r, err == nil
}

// date gives a file the server's date, and returns its status.
func (c *localCopy) date(name string, s Stamp) (status uint64, _ error) {
	info, err := os.Lstat(c.placeOf(name))
	if err == nil && info.ModTime().UnixNano() != s.Modified {
		if err = os.Chtimes(c.placeOf(name), time.Time{}, time.Unix(0, s.Modified)); err == nil {
			info, err = os.Lstat(c.placeOf(name))
		}
	}
	if err != nil {
		return 0, err
	}
	return statusOf(info), nil
}

// erase deletes the files of the documents that are retracted whole, as every purged one is. Bytes that no import has seen
// stay for one, which carries the retraction to them.
func (c *localCopy) erase(retracted map[string]bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	anyErased := false
	for name := range retracted {
		r := c.state.Files[name]
		if r.Fate != loaded || c.isInUse {
			continue
		}
		if err := os.Remove(c.placeOf(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		r.Fate = erased
		c.state.Files[name], c.isDirty, anyErased = r, true, true
	}
	if !anyErased {
		return nil
	}
	return c.saveLocked()
}

// use keeps erase from the files for as long as some work takes.
func (c *localCopy) use(work func() error) error {
	set := func(isInUse bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.isInUse = isInUse
	}
	set(true)
	defer set(false)
	return work()
}

// noteImport takes an import that has ended, and the share that it was given, whose ids begin with root.
func (c *localCopy) noteImport(last *imported, root string, share *tree.Share) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isWhole := true
	for id, f := range share.Files {
		name := strings.TrimPrefix(id, root+"/")
		if r := c.state.Files[name]; f.Copy == tree.Copied {
			r.Fate = loaded
			c.state.Files[name] = r
		}
		isWhole = isWhole && f.Copy != tree.Unread
	}
	if c.state.Import, c.isDirty = last, true; isWhole && len(share.Unlisted) == 0 {
		c.state.Former, c.state.FormerStamps = nil, nil
	}
}
