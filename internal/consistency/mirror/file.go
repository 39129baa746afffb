package mirror

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/base/space"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// FileName is that of the saved mirror, in a gateway's data directory.
const FileName = "mirror"

const (
	// A save is due once a restart would fetch an op for every rowsPerUnsaved rows, or mostUnsaved, which take seconds.
	rowsPerUnsaved, mostUnsaved = 16, 1_000_000
	checkDueEvery               = 2 * time.Second
	// The audit trail is on the same disk, and every read waits for that. So a save writes slowly, in small pieces,
	// then rests for saveRest times as long, and gives up rather than leave less than spareBytes.
	bytesPerSecond, pieceBytes = 64 << 20, 256 << 10
	saveRest                   = 3
	spareBytes                 = 1 << 30
	failedSavePause            = 10 * time.Minute
)

// programDigest is a hash of the running program. Linux has that even after an upgrade has replaced its file.
var programDigest = sync.OnceValues(func() (_ uint64, err error) {
	path := "/proc/self/exe"
	if runtime.GOOS != "linux" {
		if path, err = os.Executable(); err != nil {
			return 0, err
		}
	}
	program, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer program.Close()
	digest := xxh3.New()
	_, err = io.Copy(digest, program)
	return digest.Sum64(), err
})

// keepSaved saves the current mirror whenever that is due, until ctx ends.
func (f *Follower) keepSaved(ctx context.Context) {
	unfinished := f.File + ".new"
	_ = os.Remove(unfinished) // only a crash leaves one
	_, _ = programDigest()    // before an upgrade can replace the program's file; a save reports the error
	for rest := checkDueEvery; clock.Sleep(ctx, rest); {
		rest = checkDueEvery
		m, began := f.current.Load(), time.Now()
		if m == nil || m.unsaved.Load() <= int64(min(mostUnsaved, m.rows()/rowsPerUnsaved)) {
			continue
		}
		err := f.save(ctx, m, unfinished)
		if err == nil {
			err = f.replaceSaved(m, unfinished)
		}
		if rest += saveRest * time.Since(began); err == nil {
			f.log.Debug("saved the mirror", "took", time.Since(began))
			continue
		}
		_ = os.Remove(unfinished) // it may not have been made
		if ctx.Err() == nil && m.Progress().Err == nil && !errors.Is(err, ErrBehind) && refusal.ReasonOf(err) != refusal.Held {
			f.log.Warn("can't save the mirror, so a restart will take longer", "cause", err)
			rest += failedSavePause
		}
	}
}

func (f *Follower) save(ctx context.Context, m *Mirror, path string) error {
	program, err := programDigest()
	if err != nil {
		return err
	}
	created, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer created.Close()
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified) // which would let everyone read a new one
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: pieceBytes})
	paced := pacedWriter{ctx: ctx, mirror: m, file: file, dir: filepath.Dir(path), pace: rate.NewLimiter(bytesPerSecond, pieceBytes)}
	buffered := bufio.NewWriterSize(paced, pieceBytes)
	if err = m.Save(buffered, program, func(s token.Store) *wire.Point { return f.stores[s].Seen() }); err == nil {
		err = buffered.Flush()
	}
	return errors.Join(err, file.Close())
}

// A pacedWriter also stops when its mirror has failed, or that would stay in memory beside the next.
type pacedWriter struct {
	ctx    context.Context
	mirror *Mirror
	file   io.Writer
	dir    string
	pace   *rate.Limiter
}

func (w pacedWriter) Write(data []byte) (written int, _ error) {
	disk, err := space.Of(w.dir)
	if err == nil && disk.AvailBytes < spareBytes+uint64(len(data)) {
		err = fmt.Errorf("it would leave less than %d MiB free in %s", spareBytes>>20, w.dir)
	}
	if err = errors.Join(err, w.mirror.Progress().Err); err != nil {
		return 0, err
	}
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := w.pace.WaitN(w.ctx, len(piece)); err != nil {
			return written, err
		}
		n, err := w.file.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
