package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/schema/wire"
)

// A command whose calls are slow would lose every race for the next number to a shipper. So it leaves an empty object
// in yieldFolder, for which the shipper adds nothing for a while.
const (
	yieldFolder = "yield"
	// The shipper looks for requests before one entry in yieldEvery, and heeds each for yieldFor, since its writer may be dead.
	yieldEvery = 3
	yieldFor   = 20 * time.Second
	// mostRaces ends the race against a shipper of an earlier release, which doesn't yield.
	mostRaces = 30
)

// append writes the entry that next makes of the head, unless that is nil.
func (l archiveLog) append(ctx context.Context, next func(head *wire.ArchiveEntry) *wire.ArchiveEntry) error {
	var head *wire.ArchiveEntry
	race := func() (err error) {
		if head, err = l.end(ctx, head); err != nil {
			return err
		}
		if e := next(head); e != nil {
			return l.write(ctx, logFolder, e)
		}
		return nil
	}
	if err := race(); !errors.Is(err, archive.ErrExists) {
		return err
	}
	request := yieldFolder + "/" + rand.Text()
	if err := l.Put(ctx, request, nil); err != nil {
		return err
	}
	defer func() { _ = l.Delete(ctx, request) }() // or else a shipper does
	for range mostRaces {
		if err := race(); !errors.Is(err, archive.ErrExists) {
			return err
		}
	}
	return fmt.Errorf("a gateway added to %s first, %d times running: run picket archive hand-over in its cluster, or stop that", l.URL, mostRaces)
}

// mustYield reports whether a command is waiting to add an entry.
func (a *archiving) mustYield(ctx context.Context) (must bool, _ error) {
	requests, err := a.log.List(ctx, yieldFolder, "")
	for _, name := range requests {
		if _, isKnown := a.yielded[name]; !isKnown {
			a.yielded[name] = time.Now()
		}
		if time.Since(a.yielded[name]) < yieldFor {
			must = true
		} else if a.log.Delete(ctx, name) == nil {
			delete(a.yielded, name)
		}
	}
	return must, err
}
