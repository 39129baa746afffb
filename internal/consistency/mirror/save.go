package mirror

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"reflect"
	"runtime"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// A saved mirror is some parts, then a manifest that lists them, and then a trailer that finds the manifest. Each
// has its checksum in the next, so a file that is cut, damaged or mixed with an older one is refused as a whole.
//
// Most parts are slices as they lie in memory. What those mean depends on the code that made them, so the
// checksums are seeded with a digest of the program, and only the very same program reads the file.

const savedFormat = 3

type trailer struct {
	Manifest part
	Program  uint64
	Format   uint64
}

type part struct {
	Offset, Size int64
	Sum          uint64
}

type manifest struct {
	// Pair is what the tables are at. Proofs are points of the same logs, with their terms, and no earlier.
	Pair   token.Pair
	Proofs [2]proof
	Seed   uint64
	Rows   int
	// Tables is in the order of state.tables. Empty shards and retractions are left out.
	Tables      [][]savedShard
	Retractions map[int]part
	Departures  part
}

type proof struct{ Revision, Term uint64 }

type savedShard struct {
	Number, InUse                           int
	Entries, Names, References, Arena, Wide part
}

// Save writes the tables as they are at the call, while the mirror moves on. program is a digest of this program.
// seen returns the newest point that a store has shown, which is called after the pair is chosen, and so covers it.
func (m *Mirror) Save(to io.Writer, program uint64, seen func(token.Store) *wire.Point) error {
	unsaved := m.unsaved.Load()
	c, err := m.checkpoint(token.Pair{})
	if err != nil {
		return err
	}
	defer c.close()
	all := manifest{Pair: c.pair, Seed: m.state.principals.seed, Rows: m.rows(), Retractions: map[int]part{}}
	for _, s := range token.Stores {
		point := seen(s)
		if point.GetTerm() == 0 || point.History != c.pair[s].History || point.Revision < c.pair[s].Revision {
			return ErrBehind
		}
		all.Proofs[s] = proof{point.Revision, point.Term}
	}
	w := &partWriter{to: to, seed: program}
	for _, t := range c.tables {
		all.Tables = append(all.Tables, t.write(w))
	}
	for i, r := range c.retractions {
		if r.shared = false; !reflect.ValueOf(r).IsZero() {
			all.Retractions[i] = w.encode(r)
		}
	}
	all.Departures = w.encode(&c.departures)
	last := trailer{Manifest: w.encode(all), Program: program, Format: savedFormat}
	if w.err != nil {
		return w.err
	}
	m.unsaved.Add(-unsaved)
	return binary.Write(to, binary.LittleEndian, last)
}

func (m *Mirror) rows() (count int) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, t := range m.state.tables() {
		count += t.rows()
	}
	return count
}

func (c *tableCheckpoint[Row]) write(w *partWriter) (saved []savedShard) {
	var s shard[Row]
	for number := 0; number < len(c.live.shards) && w.err == nil; number++ {
		if !c.copyShard(&s, id(number)) || s.inUse == 0 {
			continue
		}
		c.live.rebuild(&s, id(number), 0, 0)
		one := savedShard{
			Number: number, InUse: s.inUse, Entries: w.write(bytesOf(s.entries)), Names: w.write(s.names),
			References: w.write(bytesOf(s.references)), Arena: w.write(bytesOf(s.arena)),
		}
		var wide [][]access.Principal
		for _, subjects := range s.wide {
			wide = append(wide, subjects.Members)
		}
		if wide != nil {
			one.Wide = w.encode(wide)
		}
		saved = append(saved, one)
	}
	return saved
}

func (t *table[Row]) read(r *partReader, saved savedShard) {
	s := &t.shards[saved.Number]
	s.entries, s.names = readSlice[entry[Row]](r, saved.Entries), readSlice[byte](r, saved.Names)
	s.references, s.arena = readSlice[int32](r, saved.References), readSlice[access.Principal](r, saved.Arena)
	var wide [][]access.Principal
	if saved.Wide.Size > 0 {
		r.decode(saved.Wide, &wide)
	}
	if r.err != nil {
		return
	}
	for _, members := range wide {
		s.storeWide(indexed(members))
	}
	s.inUse, s.changes = saved.InUse, 1
	t.index(s, id(saved.Number), 0)
}

// A Saved is a file that Save wrote. Nothing in it may be used until the stores have confirmed its Proof.
type Saved struct {
	manifest
	from    io.ReaderAt
	program uint64
}

var errDamaged = errors.New("it is damaged")

// OpenSaved reads a file's manifest.
func OpenSaved(from io.ReaderAt, size int64, program uint64) (*Saved, error) {
	var last trailer
	end := size - int64(binary.Size(last))
	if end < 0 {
		return nil, errDamaged
	}
	switch err := binary.Read(io.NewSectionReader(from, end, size-end), binary.LittleEndian, &last); {
	case err != nil:
		return nil, err
	case last.Format != savedFormat || last.Manifest.Offset < 0 || last.Manifest.Size < 0 || last.Manifest.Offset+last.Manifest.Size != end:
		return nil, errDamaged
	case last.Program != program:
		return nil, errors.New("another build of picket wrote it")
	}
	saved, r := &Saved{from: from, program: program}, &partReader{from: from, seed: program}
	r.decode(last.Manifest, &saved.manifest)
	return saved, r.err
}

// readState reads the shards side by side.
func (saved *Saved) readState() (*state, error) {
	s := newState(saved.Seed)
	s.documents.loaded = nil
	var readers errgroup.Group
	readers.SetLimit(2 * runtime.GOMAXPROCS(0))
	begin := func(read func(*partReader)) {
		readers.Go(func() error {
			r := &partReader{from: saved.from, seed: saved.program}
			read(r)
			return r.err
		})
	}
	for i, t := range s.tables() {
		for _, one := range saved.Tables[i] {
			begin(func(r *partReader) { t.read(r, one) })
		}
	}
	for i, one := range saved.Retractions {
		begin(func(r *partReader) { r.decode(one, &s.retractions[i]) })
	}
	begin(func(r *partReader) { r.decode(saved.Departures, &s.departures) })
	return s, readers.Wait()
}

// A partWriter does nothing after its first error, and nor does a partReader.
type partWriter struct {
	to      io.Writer
	seed    uint64
	written int64
	err     error
}

func (w *partWriter) write(data []byte) part {
	p := part{Offset: w.written, Size: int64(len(data)), Sum: xxh3.HashSeed(data, w.seed)}
	if w.written += p.Size; w.err == nil {
		_, w.err = w.to.Write(data)
	}
	return p
}

func (w *partWriter) encode(value any) part {
	var encoded bytes.Buffer
	if w.err == nil {
		w.err = gob.NewEncoder(&encoded).Encode(value)
	}
	return w.write(encoded.Bytes())
}

type partReader struct {
	from io.ReaderAt
	seed uint64
	err  error
}

func readSlice[T any](r *partReader, p part) []T {
	if r.err != nil || p.Size == 0 {
		return nil
	}
	length := int(p.Size) / int(unsafe.Sizeof(*new(T)))
	all := make([]T, length, withRoom(length))
	if _, err := r.from.ReadAt(bytesOf(all), p.Offset); err != nil {
		r.err = err
	} else if xxh3.HashSeed(bytesOf(all), r.seed) != p.Sum {
		r.err = fmt.Errorf("%w after byte %d", errDamaged, p.Offset)
	}
	return all
}

func (r *partReader) decode(p part, into any) {
	if encoded := readSlice[byte](r, p); r.err == nil {
		r.err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(into)
	}
}

// bytesOf returns a slice's own memory. T must have no pointers, which a test checks of every row.
func bytesOf[T any](all []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(all))), len(all)*int(unsafe.Sizeof(*new(T))))
}
