package protocol

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/schema/wire"
)

// The record is in the names of empty files, which can be neither torn nor damaged. The highest number counts.
const (
	inForcePrefix  = "protocol-in-force-"
	promisedPrefix = "protocol-promised-"
)

// A Record is what a node's data directory says of protocols. It is safe for concurrent use.
type Record struct {
	dir     string
	speaks  Range
	current *atomic.Uint32

	mu sync.Mutex
	// Each is 0 until it has been written.
	inForce, promised uint32
}

// Open reads the record of this process's node, and fails if the binary must not run on its data. It writes nothing.
func Open(dir string) (*Record, error) { return open(dir, Own, &current) }

func open(dir string, speaks Range, current *atomic.Uint32) (*Record, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	r := &Record{dir: dir, speaks: speaks, current: current}
	for _, file := range files {
		r.inForce = max(r.inForce, numberAfter(inForcePrefix, file.Name()))
		r.promised = max(r.promised, numberAfter(promisedPrefix, file.Name()))
	}
	if newest := max(r.promised, r.inForce); newest > speaks.Newest { // data of any earlier protocol opens
		return nil, speaks.Check(newest)
	}
	current.Store(r.inForce)
	return r, nil
}

func numberAfter(prefix, name string) uint32 {
	digits, found := strings.CutPrefix(name, prefix)
	number, err := strconv.ParseUint(digits, 10, 32)
	if !found || err != nil {
		return 0
	}
	return uint32(number)
}

// Promise returns once no binary that lacks the protocol can start on this data. It puts nothing in force.
func (r *Record) Promise(protocol uint32) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.raise(promisedPrefix, &r.promised, protocol)
}

// Adopt puts in force a protocol that both stores have reached. The disk knows first, so that an older binary never
// starts on data in a newer format.
func (r *Record) Adopt(protocol uint32) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := r.raise(inForcePrefix, &r.inForce, protocol)
	r.current.Store(r.inForce)
	return err
}

func (r *Record) raise(prefix string, recorded *uint32, protocol uint32) error {
	if protocol <= *recorded {
		return nil
	}
	if err := r.speaks.Check(protocol); err != nil {
		return err
	}
	path := filepath.Join(r.dir, fmt.Sprint(prefix, protocol))
	if err := errors.Join(os.WriteFile(path, nil, 0o600), durable.SyncDir(r.dir)); err != nil {
		return err
	}
	*recorded = protocol
	return nil
}

// Describe says what the node speaks, uses and has promised.
func (r *Record) Describe() *wire.Protocols {
	r.mu.Lock()
	defer r.mu.Unlock()
	inForce := max(r.inForce, r.speaks.Oldest)
	return &wire.Protocols{Oldest: r.speaks.Oldest, Newest: r.speaks.Newest, InForce: inForce, Promised: max(r.promised, inForce)}
}
