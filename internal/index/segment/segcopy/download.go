package segcopy

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// askAgain is the pause before asking again for bytes that the peer has yet to receive itself.
	askAgain = 10 * time.Millisecond
	// piecesAhead keeps the network busy while both ends use their disks.
	piecesAhead = 3
	// syncEvery keeps the unwritten pages few, since the syncs of puts would wait behind them.
	syncEvery = 16 * pieceSize
)

var (
	segmentName = regexp.MustCompile(`^[\w-]+$`)
	fileSuffix  = regexp.MustCompile(`^\.[\w-]+$`)

	errStalled = errors.New("the peer has stopped receiving it")
)

// A download copies one segment from one peer.
type download struct {
	*Exchange
	peer  string
	offer *wire.SegmentOffer
	// chained makes this replica the peer's only reader, and lets another read from this one meanwhile.
	chained bool
}

// run leaves either all of the segment's files or none.
func (d download) run(ctx context.Context) (err error) {
	began := time.Now()
	if err := d.checkNames(); err != nil {
		return err
	}
	// The first call finds out whether the peer is free, before anything is made here.
	if _, err := d.read(ctx, d.offer.Files[0].Suffix, d.offer.Files[0].Size); err != nil {
		return err
	}
	d.downloads.Add(1)
	defer d.finish(ctx)
	defer func() {
		if err != nil {
			d.Discard(d.offer.Name)
		}
	}()
	if err := d.createFiles(); err != nil {
		return err
	}
	if d.chained {
		d.passOn()
	}
	for _, file := range d.offer.Files {
		if err := d.copyFile(ctx, file); err != nil {
			return err
		}
	}
	d.Log.Info("copied a segment", "from", d.peer, "rows", d.offer.LiveRows, "took", time.Since(began))
	return nil
}

// checkNames keeps the files inside the directory.
func (d download) checkNames() error {
	sound := segmentName.MatchString(d.offer.Name) && len(d.offer.Files) > 0
	for _, file := range d.offer.Files {
		sound = sound && fileSuffix.MatchString(file.Suffix)
	}
	if !sound {
		return fmt.Errorf("the offer of %q is malformed", d.offer.Name)
	}
	return nil
}

func (d download) path(file *wire.SegmentOffer_File) string {
	return filepath.Join(d.Dir, d.offer.Name+file.Suffix)
}

func (d download) createFiles() error {
	if err := os.MkdirAll(d.Dir, 0o700); err != nil {
		return err
	}
	d.Discard(d.offer.Name) // an earlier copy, which the shard found damaged
	for _, file := range d.offer.Files {
		if err := os.WriteFile(d.path(file), nil, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// passOn offers the files while they grow.
func (d download) passOn() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.offers[d.offer.Name] = &wire.SegmentOffer{
		Name: d.offer.Name, Edition: rand.Uint64(), LiveRows: d.offer.LiveRows, Files: d.offer.Files,
	}
}

func (d download) copyFile(ctx context.Context, file *wire.SegmentOffer_File) (err error) {
	f, err := os.OpenFile(d.path(file), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	var syncing errgroup.Group
	syncing.SetLimit(1)
	defer func() { err = errors.Join(err, syncing.Wait(), f.Sync(), f.Close()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var coming []<-chan piece
	for written, asked := int64(0), int64(0); written < file.Size; coming = coming[1:] {
		for ; asked < file.Size && len(coming) < piecesAhead; asked += pieceSize {
			coming = append(coming, d.askFor(ctx, file.Suffix, asked))
		}
		next := <-coming[0]
		if next.err != nil {
			return next.err
		}
		if int64(len(next.data)) != min(pieceSize, file.Size-written) {
			return fmt.Errorf("the peer sent a piece of %d bytes", len(next.data))
		}
		if _, err := f.Write(next.data); err != nil {
			return err
		}
		if written += int64(len(next.data)); written%syncEvery == 0 {
			syncing.Go(f.Sync)
		}
	}
	return nil
}

// A piece is pieceSize bytes of a file, or its end.
type piece struct {
	data []byte
	err  error
}

func (d download) askFor(ctx context.Context, suffix string, offset int64) <-chan piece {
	arrived := make(chan piece, 1)
	go func() {
		data, err := d.awaitPiece(ctx, suffix, offset)
		arrived <- piece{data, err}
	}()
	return arrived
}

// awaitPiece waits for bytes that the peer is still receiving.
func (d download) awaitPiece(ctx context.Context, suffix string, offset int64) ([]byte, error) {
	for giveUp := time.Now().Add(stallTimeout); time.Now().Before(giveUp); clock.Sleep(ctx, askAgain) {
		if data, err := d.read(ctx, suffix, offset); err != nil || len(data) > 0 {
			return data, err
		}
	}
	return nil, errStalled
}

func (d download) read(ctx context.Context, suffix string, offset int64) ([]byte, error) {
	req := &wire.ReadSegmentRequest{Edition: d.offer.Edition, Suffix: suffix, Offset: offset, Alone: d.chained}
	return d.send(ctx, req, stallTimeout)
}

// finish frees the peer, which otherwise waits for stallTimeout.
func (d download) finish(ctx context.Context) {
	_, _ = d.send(ctx, &wire.ReadSegmentRequest{Done: true}, askTimeout)
}

func (d download) send(ctx context.Context, req *wire.ReadSegmentRequest, timeout time.Duration) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, _ := req.MarshalVT() // it never fails
	return d.Call(ctx, d.peer, wire.MethodReadSegment, body)
}

// Discard removes a segment that has been copied, or was being, and is of no use.
func (e *Exchange) Discard(name string) {
	e.mu.Lock()
	delete(e.offers, name)
	e.mu.Unlock()
	for _, file := range e.filesOf(name) {
		if err := segfile.Remove(filepath.Join(e.Dir, name+file.Suffix)); err != nil {
			e.Log.Warn("cannot remove a copied segment", "error", err)
		}
	}
}
