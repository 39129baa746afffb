package filetree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const fetchers = 8

// follow brings the copy up to a listing, as far as the files can be read.
func (p *pass) follow(ctx context.Context, l listing) (err error) {
	c := p.copy
	if p.moved, err = c.arrange(l); err != nil {
		return err
	}
	var lacking []string
	for _, name := range slices.Sorted(maps.Keys(l)) {
		switch e := l.file(name); {
		case e == nil:
		case !c.has(name, e):
			lacking = append(lacking, name)
		default:
			err = errors.Join(err, c.note(name, e, c.found[placeOf(name)]))
		}
	}
	gone := c.gone(l)
	if problem := p.guard(l, gone, lacking); problem != "" {
		p.report.Problems, p.isPartial, gone = append(p.report.Problems, problem), true, nil
	}
	p.removed = len(gone)
	if err := errors.Join(err, c.remove(gone)); err != nil {
		return err
	}
	return errors.Join(p.fetchAll(ctx, l, lacking), c.save())
}

// fewFiles may always go at once, as long as some stay.
const fewFiles = 10

// guard describes removals that look like a disk that isn't mounted, or returns "".
func (p *pass) guard(l listing, gone, lacking []string) string {
	held, lost, added := p.copy.files(), map[string]int{}, 0
	for _, place := range gone {
		for name := strings.TrimPrefix(place, placeOf("")); !p.copy.found[place].isDir && name != "."; {
			name = path.Dir(name)
			lost[name]++
		}
	}
	for _, name := range lacking {
		if !held[name] {
			added++
		}
	}
	isFilled := map[string]bool{}
	for name := range l {
		isFilled[path.Dir(name)] = true
	}
	var cause string
	switch all := lost["."]; {
	case all == 0 || p.MaxRemovals != nil && all <= *p.MaxRemovals:
		return ""
	case p.MaxRemovals != nil, all == len(held) && added == 0, all-added > max(fewFiles, len(held)/4):
		cause = fmt.Sprintf("%d of %d files are gone", all, len(held))
	}
	for _, folder := range slices.Sorted(maps.Keys(lost)) {
		if cause == "" && lost[folder] >= fewFiles && l[folder] != nil && !isFilled[folder] {
			cause = fmt.Sprintf("%s is there, but empty", path.Join(p.Name, folder))
		}
	}
	if cause == "" {
		return ""
	}
	return fmt.Sprintf("%s; is a disk not mounted? The missing files are closed, and not deleted. If they are really gone, pass --max-removals %d", cause, lost["."])
}

func (p *pass) fetchAll(ctx context.Context, l listing, names []string) error {
	advance, queue := p.Progress("reading files", len(names)), make(chan string, len(names))
	for _, name := range names {
		queue <- name
	}
	close(queue)
	var mu sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	for range min(fetchers, len(names)) {
		workers.Go(func() error {
			reader, err := p.server.Open(ctx)
			if err != nil {
				return err
			}
			defer reader.Close()
			for name := range queue {
				err := p.copy.fetch(ctx, reader, name, l[name])
				why, isUnreadable := errors.AsType[Unreadable](err)
				if err != nil && !isUnreadable {
					return fmt.Errorf("%s: %w", l[name].Path, err)
				}
				mu.Lock()
				if isUnreadable {
					p.unread[name] = why
				} else {
					p.fetched++
				}
				mu.Unlock()
				advance(1)
			}
			return nil
		})
	}
	return workers.Wait()
}

func (c *localCopy) fetch(ctx context.Context, reader Reader, name string, e *Entry) error {
	arriving, err := os.CreateTemp(c.at(asideFolder), "new-")
	if err != nil {
		return err
	}
	defer os.Remove(arriving.Name()) //nolint:errcheck // the next pass clears the folder
	defer arriving.Close()
	if err := reader.Read(ctx, e, arriving); err != nil {
		return err
	}
	c.mu.Lock()
	there, isThere := c.found[placeOf(name)]
	r := c.state.Records[e.Identity]
	isEdit := isThere && r.matches(there, false) && r.Stamp.isOf(e.Stamp)
	c.state.Fetches++
	c.mu.Unlock()
	place := c.at(placeOf(name))
	if isEdit { // the file keeps its inode, in case it has moved too
		err = overwrite(place, arriving)
	} else {
		err = errors.Join(arriving.Sync(), os.RemoveAll(place), os.Rename(arriving.Name(), place))
	}
	if err != nil {
		return err
	}
	if err := os.Chtimes(place, time.Time{}, time.Unix(0, e.Stamp.Modified)); err != nil {
		return err
	}
	info, err := os.Lstat(place)
	if err != nil {
		return err
	}
	return c.note(name, e, describe(info))
}

func overwrite(name string, from *os.File) error {
	if _, err := from.Seek(0, io.SeekStart); err != nil {
		return err
	}
	to, err := os.Create(name)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	return errors.Join(err, to.Sync(), to.Close())
}
