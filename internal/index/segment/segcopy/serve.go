package segcopy

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	pieceSize = 2 << 20
	// longestErasureDelay is how long readers may keep erased rows on this replica's disk.
	longestErasureDelay = 2 * time.Minute
)

var (
	errBusy = refusal.Overloaded("the replica is sending segments to another, or erasing rows from them")
	// errStale refuses a copy that has not begun, so it costs the reader no attempt. errGone ends one that has.
	errStale = refusal.Overloaded("the segment has changed since it was offered")
	errGone  = refusal.Unavailable(refusal.CatchingUp, "the segment has changed or been merged")
)

// Offer replaces the segments that peers may copy. It is given the live rows of each, by its name.
func (e *Exchange) Offer(liveRows map[string]int) {
	e.mu.Lock()
	unchanged := e.offers
	if e.withdrawn {
		unchanged = nil
	}
	e.mu.Unlock()

	offers := map[string]*wire.SegmentOffer{}
	for name, rows := range liveRows {
		e.attempts[name] = maxAttempts
		offer := &wire.SegmentOffer{Name: name, LiveRows: uint64(rows)}
		if old := unchanged[name]; old != nil {
			offer.Edition, offer.Files = old.Edition, old.Files
		} else {
			offer.Edition, offer.Files = rand.Uint64(), e.filesOf(name)
		}
		offers[name] = offer
	}

	e.mu.Lock()
	defer e.mu.Unlock()
	e.offers, e.withdrawn = offers, false
}

// filesOf leaves out a file that it can't look at. The reader then finds the segment damaged.
func (e *Exchange) filesOf(name string) (files []*wire.SegmentOffer_File) {
	entries, _ := os.ReadDir(e.Dir)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), name+".") {
			continue
		}
		if info, err := entry.Info(); err == nil {
			files = append(files, &wire.SegmentOffer_File{Suffix: entry.Name()[len(name):], Size: info.Size()})
		}
	}
	return files
}

// Withdraw reports whether the files may be changed in place, from now until the next Offer. If a peer is reading
// them it lets that one finish, within longestErasureDelay, and takes no other.
func (e *Exchange) Withdraw() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.eraseWanted.IsZero() {
		e.eraseWanted = time.Now()
	}
	if e.hasReaders() && time.Since(e.eraseWanted) < longestErasureDelay {
		return false
	}
	clear(e.readers)
	e.eraseWanted, e.withdrawn = time.Time{}, true
	return true
}

// hasReaders forgets those that have fallen silent. It needs e.mu.
func (e *Exchange) hasReaders() bool {
	maps.DeleteFunc(e.readers, func(_ string, heard time.Time) bool { return time.Since(heard) > stallTimeout })
	return len(e.readers) > 0
}

// List answers wire.MethodListSegments.
func (e *Exchange) List() *wire.SegmentOffers {
	e.mu.Lock()
	defer e.mu.Unlock()
	return &wire.SegmentOffers{Offers: slices.Collect(maps.Values(e.offers)), Merging: e.merging}
}

// Read answers wire.MethodReadSegment.
func (e *Exchange) Read(reader string, req *wire.ReadSegmentRequest) ([]byte, error) {
	path, size, err := e.admit(reader, req)
	if err != nil || req.Done {
		return nil, err
	}
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errGone
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	end := min(size, req.Offset+pieceSize)
	if info.Size() < end || end <= req.Offset { // the piece is still on its way here
		return nil, nil
	}
	piece := make([]byte, end-req.Offset)
	if _, err := f.ReadAt(piece, req.Offset); err != nil {
		return nil, err
	}
	return piece, nil
}

// admit notes the reader, and returns the file that it names.
func (e *Exchange) admit(reader string, req *wire.ReadSegmentRequest) (path string, size int64, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if req.Done {
		delete(e.readers, reader)
		return "", 0, nil
	}
	taken := e.hasReaders() && req.Alone
	_, reading := e.readers[reader]
	if !reading && (taken || e.withdrawn || !e.eraseWanted.IsZero()) {
		return "", 0, errBusy
	}
	for _, offer := range e.offers {
		for _, file := range offer.Files {
			if offer.Edition == req.Edition && file.Suffix == req.Suffix && req.Offset >= 0 {
				e.readers[reader] = time.Now()
				return filepath.Join(e.Dir, offer.Name+file.Suffix), file.Size, nil
			}
		}
	}
	if !reading {
		return "", 0, errStale
	}
	return "", 0, errGone
}
