package filetree

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const fetchers = 8

// follow brings the copy up to the first walk, as far as the files can be read.
func (p *pass) follow(ctx context.Context) error {
	l := p.walks[0]
	p.mu.Lock()
	share, retracted := p.survey().Share, p.view.retracted
	p.mu.Unlock()
	mayHave := func(name string) bool {
		return share.MayHave(p.idOf(name)) && (l[name] == nil || !l[name].IsDir) && !l.isBelowFile(name)
	}
	return p.copy.use(func() error {
		if err := p.copy.tidy(mayHave, retracted); err != nil {
			return err
		}
		records := p.copy.records()
		lacking := slices.DeleteFunc(slices.Sorted(maps.Keys(l)), func(name string) bool {
			e := l.file(name)
			return e == nil || records[name].isReadFor(e)
		})
		return errors.Join(p.fetchAll(ctx, l, lacking), p.copy.save())
	})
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
	hash := sha256.New()
	if err := reader.Read(ctx, e, io.MultiWriter(arriving, hash)); err != nil {
		return err
	}
	c.mu.Lock()
	was := c.state.Files[name]
	c.mu.Unlock()
	r := record{Number: e.Number, Stamp: e.Stamp, Gates: gates(e.Rule.Gates).hash(), Hash: hash.Sum(nil), Fate: min(was.Fate, loaded)}
	isSame := string(r.Hash) == string(was.Hash)
	if !isSame && was.Hash != nil {
		r.Fate = newer
	}
	if !isSame || was.Fate == erased {
		place := c.placeOf(name)
		if err := errors.Join(arriving.Sync(), os.MkdirAll(filepath.Dir(place), 0o700), os.RemoveAll(place), os.Rename(arriving.Name(), place)); err != nil {
			return err
		}
	}
	if r.Status, err = c.date(name, e.Stamp); err != nil {
		return err
	}
	return c.note(name, r)
}
