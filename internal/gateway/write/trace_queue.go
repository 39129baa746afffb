package write

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// traceBytes is the size at which a write takes no more traces.
	traceBytes = 256 << 10
	// queuedTraceBytes is the size at which the queue takes no more. Each trace counts for traceOverhead more than it has.
	queuedTraceBytes, traceOverhead = 32 << 20, 160
	// traceFileFormat is followed by traces, each with a length and a checksum.
	traceFileFormat = "picket traces 2\n"
)

// A traceQueue has the traces that are still to be written. It is safe for concurrent use.
type traceQueue struct {
	path string
	// added has room for one signal.
	added chan struct{}
	// fileMu is held while the file is written. mu never is, since the disk may hang.
	fileMu sync.Mutex
	disk   durable.Watchdog

	mu      sync.Mutex
	waiting []queuedTrace
	size    int
	// since is the time after which no trace has been lost. It is never before the process began, because an older
	// copy of the file looks like the latest.
	since int64
	// retired counts the removed gateways that since allows for.
	retired int
	// saved counts the first of the waiting traces, which are all that the file has after the running save, unless it isStale.
	saved   int
	isStale bool
	// nextSave waits for its turn at the file, or is nil.
	nextSave *traceSave
}

// A traceSave is one write of the file. err is set before ended is closed.
type traceSave struct {
	ended chan struct{}
	err   error
}

type queuedTrace struct {
	trace   []byte
	written chan struct{}
}

// open takes up what an earlier process has left.
func (q *traceQueue) open(dir string) {
	q.path, q.added, q.since = filepath.Join(dir, "traces"), make(chan struct{}, 1), time.Now().UnixMicro()
	data, _ := os.ReadFile(q.path)
	records, isWhole := parseTraceFile(data)
	for _, trace := range records {
		q.add(trace)
	}
	q.saved, q.isStale = len(q.waiting), !isWhole
	_ = q.save() // the next one tries again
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
	return records, isWhole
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
	if q.waiting = slices.Delete(q.waiting, 0, n); q.saved == 0 && !q.isStale {
		return
	}
	if q.saved, q.isStale = max(0, q.saved-n), true; q.saved == 0 {
		q.beginSave() // a trace that stays in the file is only written twice
	}
}

// save makes the queue outlast the process.
func (q *traceQueue) save() error { return q.saveUnless(nil) }

// saveUnless is save, but waits no longer once needless is closed.
func (q *traceQueue) saveUnless(needless <-chan struct{}) error {
	q.mu.Lock()
	save := q.beginSave()
	q.mu.Unlock()
	select {
	case <-save.ended:
		return save.err
	case <-q.disk.Hung():
		return durable.ErrHung
	case <-needless:
		return nil
	}
}

// beginSave returns a save that has yet to look at the queue. It needs q.mu.
func (q *traceQueue) beginSave() *traceSave {
	if q.nextSave == nil {
		q.nextSave = &traceSave{ended: make(chan struct{})}
		go q.runSave(q.nextSave)
	}
	return q.nextSave
}

func (q *traceQueue) runSave(save *traceSave) {
	defer close(save.ended)
	q.fileMu.Lock()
	defer q.fileMu.Unlock()
	q.mu.Lock()
	unsaved, isStale := q.waiting[q.saved:], q.isStale
	if isStale {
		unsaved = q.waiting
	}
	var records []byte
	for _, t := range unsaved {
		records = appendTraceRecord(records, t.trace)
	}
	q.nextSave, q.saved, q.isStale = nil, len(q.waiting), false
	q.mu.Unlock()
	if save.err = q.disk.Do(func() error { return q.writeFile(records, isStale) }); save.err != nil {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.isStale = true
	}
}

func (q *traceQueue) writeFile(records []byte, anew bool) error {
	switch dir := filepath.Dir(q.path); {
	case anew:
		if len(records) == 0 {
			_ = os.Truncate(q.path, 0) // this works on a full disk too
		}
		data := append([]byte(traceFileFormat), records...)
		return errors.Join(durable.MakeDir(dir), renameio.WriteFile(q.path, data, 0o600, renameio.WithTempDir(dir)), durable.SyncDir(dir))
	case len(records) > 0:
		return extendFile(q.path, records)
	}
	return nil
}

func extendFile(path string, tail []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(tail)
	return errors.Join(err, file.Sync(), file.Close())
}

func (q *traceQueue) report(status *wire.NodeStatus) {
	q.mu.Lock()
	defer q.mu.Unlock()
	status.OwesTraces, status.TracesSince = len(q.waiting) > 0, q.since
}
