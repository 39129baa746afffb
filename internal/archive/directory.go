package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"larkmoor.example/picket/internal/base/durable"
)

// A directory keeps each object in a file. It is usually another site's disk, mounted here.
type directory string

func (d directory) path(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

func (d directory) make() error { return durable.MakeDir(string(d)) }

// within runs an operation on the directory, unless that is gone: making it again would hide that its disk isn't mounted.
// It stops waiting when the context ends, since a network file system may hang.
func within[T any](ctx context.Context, d directory, operation func() (T, error)) (T, error) {
	var result, none T
	done := make(chan error, 1)
	go func() {
		_, err := os.Stat(string(d))
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w: this host has no directory %s", ErrNoArchive, d)
		} else if err == nil {
			result, err = operation()
		}
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

func (d directory) create(ctx context.Context, name string, data []byte) error {
	_, err := within(ctx, d, func() (any, error) {
		if err := durable.MakeDir(filepath.Dir(d.path(name))); err != nil {
			return nil, err
		}
		top, err := os.Stat(string(d))
		if err != nil {
			return nil, err
		}
		for folder := path.Dir(name); folder != "."; folder = path.Dir(folder) {
			giveToOwner(top, d.path(folder))
		}
		return nil, createFile(d.path(name), string(d), data, top)
	})
	return err
}

// giveToOwner gives what root has made to the owner of the archive's directory, or the gateways couldn't read it.
// A file system that refuses has its own rules for that, and a gateway takes an entry that it can't read for a fence.
func giveToOwner(top fs.FileInfo, file string) {
	if owner, ok := top.Sys().(*syscall.Stat_t); ok && os.Geteuid() == 0 {
		_ = os.Lchown(file, int(owner.Uid), int(owner.Gid))
	}
}

const (
	unfinishedPrefix = ".unfinished-"
	// abandonedAfter is far longer than any write may take.
	abandonedAfter = time.Hour
)

// createFile writes a file in a scratch folder, and gives it its name only once it is durable. Unlike a rename, a link replaces nothing.
// top is the archive's directory, if the file is one of its objects.
func createFile(name, scratch string, data []byte, top fs.FileInfo) error {
	file, err := os.CreateTemp(scratch, unfinishedPrefix)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // listings pass over any that is left
	if top != nil {
		giveToOwner(top, file.Name())
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err = os.Link(file.Name(), name); errors.Is(err, fs.ErrExist) {
		return ErrExists
	} else if err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(name))
}

func (d directory) read(ctx context.Context, name string) ([]byte, error) {
	data, err := within(ctx, d, func() ([]byte, error) { return os.ReadFile(d.path(name)) })
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrNoArchive) {
		err = ErrMissing
	}
	return data, err
}

func (d directory) list(ctx context.Context, folder, after string, most int) ([]string, error) {
	return within(ctx, d, func() (names []string, _ error) {
		top := path.Clean(folder)
		err := fs.WalkDir(os.DirFS(string(d)), top, func(name string, entry fs.DirEntry, err error) error {
			switch {
			case len(names) == most:
				return fs.SkipAll
			case errors.Is(err, fs.ErrNotExist): // it is yet to be made, or has just been emptied
			case err != nil || name == top:
				return err
			case entry.IsDir() && (entry.Name() == "lost+found" || name+"/" < after && !strings.HasPrefix(after, name+"/")):
				return fs.SkipDir
			case !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") && name > after:
				names = append(names, name)
			}
			return nil
		})
		slices.Sort(names)
		return names, err
	})
}

func (d directory) remove(ctx context.Context, name string) error {
	_, err := within(ctx, d, func() (any, error) {
		if err := os.Remove(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if strings.Count(name, "/") > 1 {
			_ = os.Remove(filepath.Dir(d.path(name))) // which fails until the folder is empty
		}
		return nil, d.removeAbandoned()
	})
	return err
}

// removeAbandoned deletes what writers that crashed have left. That may have purged text, and no retention would list it.
func (d directory) removeAbandoned() error {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), unfinishedPrefix) {
			continue
		}
		if info, gone := entry.Info(); gone == nil && time.Since(info.ModTime()) > abandonedAfter {
			err = errors.Join(err, os.RemoveAll(d.path(entry.Name())))
		}
	}
	return err
}
