// Package disk opens a replica's Pebble databases, and sorts out what can go
// wrong beneath them: damage, a disk that is full or failing, and files of another release.
package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// LogName names the database of the Raft log.
const LogName = "log"

// ErrDamaged marks files that can't be trusted, and that no retry will mend.
var ErrDamaged = errors.New("damaged data")

// Damaged returns an error that wraps ErrDamaged.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}

// IsDamage reports whether an error comes from damaged files.
func IsDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || pebble.IsCorruptionError(err)
}

// A Disk is where one replica keeps its files.
type Disk struct {
	FS  vfs.FS
	Dir string
	Log *slog.Logger
	// OnFault hears, on any goroutine, of an error that the replica can't go on
	// after. It must not block.
	OnFault func(error)
}

// Path returns the path of a name in the directory.
func (d Disk) Path(name string) string { return d.FS.PathJoin(d.Dir, name) }

// Open opens or creates the named database.
func (d Disk) Open(name string, options *pebble.Options) (*pebble.DB, error) {
	options.FS = d.FS
	// The first format that both tells a damaged write-ahead log from a torn one, and has a checksum on
	// a table's footer. Without that, one flipped bit has a table read as another format, which panics.
	options.FormatMajorVersion = pebble.FormatTableFormatV6
	options.Logger = Logger{d.Log}
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			d.OnFault(Damaged("%s: %w", info.Path, info.Details))
		},
	}
	if err := checkMarkers(d.FS, d.Path(name)); err != nil {
		return nil, err
	}
	db, err := pebble.Open(d.Path(name), options)
	switch {
	case err == nil:
		return db, nil
	case IsDamage(err) || errors.Is(err, fs.ErrNotExist) || contradictsManifest(d.Path(name), options):
		return nil, Damaged("open %s: %w", d.Path(name), err)
	default:
		return nil, fmt.Errorf(
			"can't open %s, and left it as it is (does it need a newer release, or other permissions?): %w",
			d.Path(name), err)
	}
}

// checkMarkers finds a database that has lost a marker file. Pebble would take it
// for a new one, and delete its tables.
func checkMarkers(fsys vfs.FS, dir string) error {
	names, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !anyMatches(names, "*.sst") && !anyMatches(names, "OPTIONS-*") {
		return nil // its creation was interrupted
	}
	if !anyMatches(names, "marker.manifest.*") || !anyMatches(names, "marker.format-version.*") {
		return Damaged("%s has lost a marker file", dir)
	}
	return nil
}

// CheckWhole finds a replica's directory that has lost its log, and would pass for an empty one.
func CheckWhole(fsys vfs.FS, dir string) error {
	names, err := fsys.List(dir)
	if err == nil && !slices.Contains(names, LogName) && anyMatches(names, "state-*") {
		return Damaged("%s has a state and no log", dir)
	}
	return err
}

func anyMatches(names []string, pattern string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		matches, _ := path.Match(pattern, name) // the patterns are constants
		return matches
	})
}

// Logger gives Pebble's and Raft's lines to slog. Their chatter is debugging
// detail, and their fatal errors are broken invariants, which stop the process.
type Logger struct{ Log *slog.Logger }

func (Logger) Debug(...any)                  {}
func (Logger) Debugf(string, ...any)         {}
func (l Logger) Info(v ...any)               { l.Infof("%v", v) }
func (l Logger) Infof(f string, v ...any)    { l.Log.Debug("library", "line", line{f, v}) }
func (l Logger) Warning(v ...any)            { l.Warningf("%v", v) }
func (l Logger) Warningf(f string, v ...any) { l.Log.Warn("library", "line", line{f, v}) }
func (l Logger) Error(v ...any)              { l.Errorf("%v", v) }
func (l Logger) Errorf(f string, v ...any)   { l.Log.Error("library", "line", line{f, v}) }
func (l Logger) Fatal(v ...any)              { l.Panic(v...) }
func (l Logger) Fatalf(f string, v ...any)   { l.Panicf(f, v...) }
func (Logger) Panic(v ...any)                { panic(fmt.Sprint(v...)) }
func (Logger) Panicf(f string, v ...any)     { panic(fmt.Sprintf(f, v...)) }

// line is formatted only if it is logged.
type line struct {
	format string
	args   []any
}

func (l line) LogValue() slog.Value { return slog.StringValue(fmt.Sprintf(l.format, l.args...)) }

// MakeDir creates a directory, and syncs it into those above, so that a power
// loss can't take synced files with it.
func MakeDir(fsys vfs.FS, dir string) error {
	parent := fsys.PathDir(dir)
	if _, err := fsys.Stat(dir); err == nil || parent == dir {
		return err
	}
	if err := errors.Join(MakeDir(fsys, parent), fsys.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	above, err := fsys.OpenDir(parent)
	if err != nil {
		return err
	}
	return errors.Join(above.Sync(), above.Close())
}
