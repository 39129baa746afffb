package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// standardInput is what messages call the path "-".
const standardInput = "standard input"

// spools has, by name, the files that pipes have been copied to, since a load reads its input more than once.
// Each is unlinked before it has any text, so that a kill leaves nothing behind.
type spools map[string]*os.File

func (s spools) pathOf(name string) string {
	if file, ok := s[name]; ok {
		return fmt.Sprint("/proc/self/fd/", file.Fd()) // each opening of it has its own position
	}
	return name
}

func (s spools) remove() {
	for _, file := range s {
		_ = file.Close()
	}
}

// spool copies the pipes among some paths, and returns the names of all. The copies must be removed even after an error.
func spool(ctx context.Context, paths []string, stdin io.Reader) (names []string, copies spools, err error) {
	copies = spools{}
	for _, name := range paths {
		if name == "-" && stdin != nil {
			name, err = standardInput, copies.add(ctx, standardInput, stdin)
		} else if info, _ := os.Stat(name); info != nil && info.Mode()&os.ModeNamedPipe != 0 {
			err = copies.addNamed(ctx, name)
		}
		if names = append(names, name); err != nil {
			return nil, copies, fmt.Errorf("%s: %w", name, err)
		}
	}
	return names, copies, nil
}

func (s spools) addNamed(ctx context.Context, name string) error {
	pipe, err := os.Open(name)
	if err != nil {
		return err
	}
	defer pipe.Close()
	return s.add(ctx, name, pipe)
}

// add dates the copy by when the pipe was opened, which is about when its export began, or by the file that it really is.
func (s spools) add(ctx context.Context, name string, from io.Reader) error {
	if s[name] != nil {
		return errors.New("it is given twice")
	}
	date := time.Now()
	if file, ok := from.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			date = info.ModTime()
		}
	}
	to, err := os.CreateTemp("", "picket-sync-")
	if err != nil {
		return err
	}
	s[name] = to
	if err := os.Remove(to.Name()); err != nil {
		return err
	}
	path, copied := s.pathOf(name), make(chan error, 1)
	go func() {
		_, err := io.Copy(to, from)
		copied <- err
	}()
	select {
	case err := <-copied:
		return errors.Join(err, os.Chtimes(path, date, date))
	case <-ctx.Done():
		return ctx.Err()
	}
}

// holdsDocuments reports whether a sync's files have documents, and not rules. An empty one goes by its name, or else by what
// its source has had.
func (s *session) holdsDocuments(ctx context.Context, names []string, copies spools) (bool, error) {
	var documents, rules []string
	for _, name := range names {
		file, err := os.Open(copies.pathOf(name))
		if err != nil {
			return false, err
		}
		kind, _ := formatOf(file) // whoever reads it says what is wrong with it
		info, err := file.Stat()
		if err = errors.Join(err, file.Close()); err != nil {
			return false, err
		}
		if kind == jsonLines || kind == parquetTable {
			documents = append(documents, name)
		} else if info.Size() > 0 || slices.Contains([]string{".csv", ".tsv", ".txt"}, strings.ToLower(filepath.Ext(name))) {
			rules = append(rules, name)
		}
	}
	switch {
	case len(documents) > 0 && len(rules) > 0:
		return false, fmt.Errorf("%s has documents and %s has not, and a sync takes one kind; "+
			"to show no document before its walls, sync the permissions first", documents[0], rules[0])
	case len(documents)+len(rules) > 0:
		return len(documents) > 0, nil
	}
	_, roster, _ := s.readRosterPage(ctx, "0") // a key for permissions alone may not ask
	if len(roster) == 0 {
		return false, nil
	}
	if current, err := s.readPermissions(ctx, onlyNotes); err == nil && len(current.Notes[s.sourceName()]) > 0 { // nor one for documents alone this
		return false, fmt.Errorf("%s is empty, and the source %q has both permissions and documents; to remove all of either, "+
			"sync a .csv with only its header, or an empty .jsonl", names[0], s.sourceName())
	}
	return true, nil
}

// syncDocuments imports a full export, and withdraws the documents of its source that it lacks.
func syncDocuments(ctx context.Context, cluster Cluster, names []string, options SyncOptions) (*SyncReport, error) {
	if options.Authoritative {
		return nil, errors.New("--authoritative is for permissions, and these are documents")
	}
	load := options.Documents
	load.Source, load.AsOf, load.AllowUnknown, load.Zone = options.Source, options.AsOf, options.AllowUnknown, options.Zone
	load.IgnoredColumns, load.Progress, load.Tree.MaxRemovals = options.IgnoredColumns, options.Progress, options.MaxRemovals
	load.export, load.spools = &fullExport{isDryRun: options.DryRun, isComplete: options.Complete}, options.spools
	report, err := Import(ctx, cluster, names, load)
	if report == nil {
		return nil, err
	}
	return &SyncReport{Documents: report, Refusal: err}, nil
}
