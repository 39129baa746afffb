package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/durable"
	"larkmoor.example/picket/internal/wire"
)

const (
	// traceBytes is the size at which a write takes no more traces.
	traceBytes = 256 << 10
	// queuedTraceBytes is the size at which the queue takes no more. Each trace counts for traceOverhead more than it has.
	queuedTraceBytes, traceOverhead = 32 << 20, 160
	// traceFileFormat is followed by records, each with a length and a checksum: traceQueue.since, and then traces.
	traceFileFormat = "picket traces 1\n"
)

// A traceQueue has the traces that are still to be written. It is safe for concurrent use.
type traceQueue struct {
	path string
	// added has room for one signal.
	added chan struct{}

	mu      sync.Mutex
	waiting []queuedTrace
	size    int
	// since is the time after which no trace has been lost, with a disk or for lack of room.
	since int64
	// saved counts the first of the waiting traces, which are all that the file has, unless it isStale.
	saved   int
	isStale bool
	// savedSince is the file's value of since.
	savedSince int64
}

type queuedTrace struct {
	trace   []byte
	written chan struct{}
}

// open takes up what an earlier process has left. A file that is missing or damaged counts as a loss.
func (q *traceQueue) open(dir string) {
	q.path, q.added = filepath.Join(dir, "traces"), make(chan struct{}, 1)
	data, _ := os.ReadFile(q.path)
	records, isWhole := parseTraceFile(data)
	for _, trace := range records[min(1, len(records)):] {
		q.add(trace)
	}
	if q.saved = len(q.waiting); isWhole {
		q.savedSince = int64(binary.BigEndian.Uint64(records[0]))
		q.since = max(q.since, q.savedSince)
		return
	}
	q.since, q.isStale = time.Now().UnixMicro(), true
	_ = q.save() // or else the next start counts as a loss too
}

func parseTraceFile(data []byte) (records [][]byte, isWhole bool) {
	data, isWhole = bytes.CutPrefix(data, []byte(traceFileFormat))
	for isWhole && len(data) > 0 {
		record, _ := protowire.ConsumeBytes(data)
		data, isWhole = bytes.CutPrefix(data, appendTraceRecord(nil, record))
		if isWhole = isWhole && len(record) > 0; isWhole {
			records = append(records, record)
		}
	}
	return records, isWhole && len(records) > 0 && len(records[0]) == 8
}

func appendTraceRecord(data, record []byte) []byte {
	return binary.BigEndian.AppendUint32(protowire.AppendBytes(data, record), crc32.ChecksumIEEE(record))
}

// add returns nil if the queue is full.
func (q *traceQueue) add(trace []byte) (written chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size >= queuedTraceBytes {
		q.since = max(q.since, time.Now().UnixMicro())
		return nil
	}
	written = make(chan struct{})
	q.waiting, q.size = append(q.waiting, queuedTrace{trace, written}), q.size+len(trace)+traceOverhead
	select {
	case q.added <- struct{}{}:
	default:
	}
	return written
}

// next waits for the traces of one write. It returns nil if ctx ends first.
func (q *traceQueue) next(ctx context.Context) (batch [][]byte) {
	for ctx.Err() == nil {
		q.mu.Lock()
		for size := 0; size < traceBytes && len(batch) < len(q.waiting); {
			trace := q.waiting[len(batch)].trace
			batch, size = append(batch, trace), size+len(trace)
		}
		q.mu.Unlock()
		if batch != nil {
			break
		}
		select {
		case <-q.added:
		case <-ctx.Done():
		}
	}
	return batch
}

// done drops the first n traces, which the permission store has.
func (q *traceQueue) done(n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range q.waiting[:n] {
		q.size -= len(t.trace) + traceOverhead
		close(t.written)
	}
	if q.waiting = slices.Delete(q.waiting, 0, n); q.saved == 0 {
		return
	}
	if q.saved, q.isStale = max(0, q.saved-n), true; q.saved == 0 {
		_ = q.saveLocked() // a trace that stays in the file is only written twice
	}
}

// save makes the queue outlast the process.
func (q *traceQueue) save() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.saveLocked()
}

func (q *traceQueue) saveLocked() (err error) {
	head := func(since int64) []byte {
		return appendTraceRecord([]byte(traceFileFormat), binary.BigEndian.AppendUint64(nil, uint64(since)))
	}
	encode := func(traces []queuedTrace) (data []byte) {
		for _, t := range traces {
			data = appendTraceRecord(data, t.trace)
		}
		return data
	}
	if dir := filepath.Dir(q.path); q.isStale {
		data := append(head(q.since), encode(q.waiting)...)
		err = errors.Join(durable.MakeDir(dir), renameio.WriteFile(q.path, data, 0o600, renameio.WithTempDir(dir)), durable.SyncDir(dir))
	} else if q.saved < len(q.waiting) || q.savedSince != q.since {
		err = extendFile(q.path, head(q.since), encode(q.waiting[q.saved:]))
	}
	if q.isStale = err != nil; q.isStale {
		return errors.Join(err, extendFile(q.path, head(time.Now().UnixMicro()), nil)) // so that the next process knows of a loss
	}
	q.saved, q.savedSince = len(q.waiting), q.since
	return nil
}

// extendFile overwrites the start of a file, and adds to its end.
func extendFile(path string, head, tail []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err = file.Write(head); err == nil {
		_, err = file.Seek(0, io.SeekEnd)
	}
	if err == nil {
		_, err = file.Write(tail)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func (q *traceQueue) report(status *wire.NodeStatus) {
	q.mu.Lock()
	defer q.mu.Unlock()
	status.OwesTraces, status.TracesSince = len(q.waiting) > 0, q.since
}
