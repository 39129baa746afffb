package tracecache

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// format is raised whenever the keys, their values or the meaning of a trace change. A cache of another is emptied.
const format = 1

// Each key begins with one of these.
const (
	stateKey   = 's' // the state, as JSON
	recordKey  = 'r' // and an id: its picket.v1.StoredDocument
	entryKey   = 'e' // and an id: the file's number, and the traces of its text
	numberKey  = 'n' // and a file's number: its id
	postingKey = 'p' // and a trace's rank, and a file's number: its traces.Role
	lackKey    = 'l' // and an id: the file lacks the traces of its text
	offerKey   = 'o' // and an id: a digest, and the traces that go with it
	fileKey    = 'f' // and an id: its Reading
	noteKey    = 'w' // and a name: its Note, as JSON
)

// errDatabase marks the failures of the cache itself, and not of the cluster.
var errDatabase = errors.New("the cache of traces")

func failure(err error) error {
	if err == nil || errors.Is(err, errDatabase) {
		return err
	}
	return fmt.Errorf("%w: %w", errDatabase, err)
}

// A state says what the records are as of.
type state struct {
	Format int
	Cursor string
	// Roots has the roots whose records are complete as of the cursor, and whether each is a single file.
	Roots map[string]bool
	// HasUnrecorded says that there are records of other roots too, which no cursor speaks for.
	HasUnrecorded bool
	// Listing counts how often the cache has had to start over.
	Listing uint64
}

// A database has no write-ahead log. So after a crash it is as it was at some flush: older, and still consistent.
type database struct {
	// dir is empty for a database in memory.
	dir    string
	lock   *pebble.Lock
	pebble *pebble.DB
	state  state
	// lastNumber is the highest that a file has.
	lastNumber uint32
	// isEmptied says that it has replaced one that failed.
	isEmptied bool
	// fault is set by whichever of Pebble's goroutines meets damage or a full disk.
	fault atomic.Pointer[error]
	// failed is closed then.
	failed chan struct{}
}

// openDatabase never fails, since a database in memory will do.
func openDatabase(dir string) *database {
	if dir == "" || os.MkdirAll(dir, 0o700) != nil {
		return inMemory()
	}
	lock, err := pebble.LockDirectory(dir, vfs.Default)
	if err != nil { // another import has it
		return inMemory()
	}
	d := &database{dir: dir, lock: lock}
	if d.unseal() != nil || d.open() != nil {
		return d.replace()
	}
	return d
}

func inMemory() *database {
	d := &database{}
	if err := d.open(); err != nil {
		panic(fmt.Sprint("an empty database in memory can't be opened: ", err))
	}
	return d
}

// tables is the folder of Pebble's files. The lock lies beside it, so that it can be held while they are deleted.
func (d *database) tables() string { return filepath.Join(d.dir, "tables") }

func (d *database) open() (err error) {
	d.failed = make(chan struct{})
	options := &pebble.Options{
		DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 64 << 20, Logger: quiet{d},
		// Each import leaves a small table that spans all traces, and merging one rewrites much of the rest.
		L0CompactionThreshold: 16, L0StopWritesThreshold: 1000,
		FormatMajorVersion: pebble.FormatNewest,
		EventListener: &pebble.EventListener{
			BackgroundError: d.fail,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { d.fail(info.Details) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	if d.dir == "" {
		options.FS = vfs.NewMem()
	}
	if d.pebble, err = pebble.Open(d.tables(), options); err != nil {
		return err
	}
	saved, err := d.get([]byte{stateKey})
	if d.state.Format = format; err == nil && saved != nil {
		err = json.Unmarshal(saved, &d.state)
	}
	if err == nil && d.state.Format != format {
		err = errors.New("it is in another format")
	}
	if err == nil {
		err = d.findLastNumber()
	}
	if err != nil {
		return err
	}
	return d.saveState()
}

func (d *database) fail(err error) {
	if d.fault.CompareAndSwap(nil, &err) {
		close(d.failed)
	}
}

// check returns the first failure in the background, or else err.
func (d *database) check(err error) error {
	if fault := d.fault.Load(); fault != nil {
		return failure(*fault)
	}
	return failure(err)
}

// quiet keeps Pebble from writing to the terminal, and from ending the import.
type quiet struct{ d *database }

func (quiet) Infof(string, ...any)  {}
func (quiet) Errorf(string, ...any) {}

func (q quiet) Fatalf(format string, args ...any) { q.d.fail(fmt.Errorf(format, args...)) }

// replace deletes a database that has failed, and returns an empty one.
func (d *database) replace() *database {
	if d.pebble != nil {
		_ = d.pebble.Close() // it has failed already
	}
	if os.RemoveAll(d.tables()) == nil && !d.isEmptied {
		empty := &database{dir: d.dir, lock: d.lock, isEmptied: true}
		if empty.open() != nil {
			return empty.replace()
		}
		return empty
	}
	_ = d.lock.Close()
	return inMemory()
}

// close loses nothing that matters if it fails, so it reports nothing.
func (d *database) close() {
	if d.dir == "" {
		_ = d.pebble.Close()
		return
	}
	if flushed, err := d.pebble.AsyncFlush(); err == nil {
		select {
		case <-flushed:
		case <-d.failed: // Pebble would try for ever
		}
	}
	if d.check(d.pebble.Close()) != nil || d.seal() != nil {
		_ = os.RemoveAll(d.tables())
	}
	_ = d.lock.Close()
}

func (d *database) saveState() error {
	encoded, _ := json.Marshal(d.state) // these types always encode
	return d.write(func(b *pebble.Batch) error { return b.Set([]byte{stateKey}, encoded, nil) })
}

// write commits all that fill adds to a batch, or none of it.
func (d *database) write(fill func(*pebble.Batch) error) error {
	b := d.pebble.NewBatch()
	if err := d.check(fill(b)); err != nil {
		return err
	}
	// A write waits for flushes, which never end on a full disk.
	done := make(chan error, 1)
	go func() { done <- b.Commit(pebble.NoSync) }()
	select {
	case err := <-done:
		return d.check(errors.Join(err, b.Close()))
	case <-d.failed:
		return d.check(nil)
	}
}

// get returns nil for a key that is absent.
func (d *database) get(key []byte) ([]byte, error) {
	value, closer, err := d.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, d.check(nil)
	} else if err != nil {
		return nil, d.check(err)
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

// iterate gives visit an iterator over the keys that begin with a prefix. No prefix ends in the byte 0xff.
func (d *database) iterate(prefix []byte, visit func(*pebble.Iterator) error) error {
	end := append([]byte{}, prefix...)
	end[len(end)-1]++
	iter, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
	if err != nil {
		return d.check(err)
	}
	return d.check(errors.Join(visit(iter), iter.Close()))
}

// scan visits the keys that begin with a prefix, without their first byte. Their bytes are valid only during the visit.
func (d *database) scan(prefix []byte, visit func(name, value []byte) error) error {
	return d.iterate(prefix, func(iter *pebble.Iterator) error {
		for iter.First(); iter.Valid(); iter.Next() {
			value, err := iter.ValueAndErr()
			if err == nil {
				err = visit(iter.Key()[1:], value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *database) dropAll(kind byte) error {
	return d.write(func(b *pebble.Batch) error { return b.DeleteRange([]byte{kind}, []byte{kind + 1}, nil) })
}

func keyOf(kind byte, id string) []byte { return append([]byte{kind}, id...) }
