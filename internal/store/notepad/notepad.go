// Package notepad keeps a replica's note in its machine's memory, where it outlasts the process and nothing else.
package notepad

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// A file has a CRC of the rest, the format, the boot's id and time, and the note's size. The note follows, and then
// perhaps the end of a longer one. A link beside the file names the replica's directory.
const (
	format                       = 1
	formatAt, bootIDAt, bootedAt = 4, 5, 21
	sizeAt, noteAt               = 29, 33
	linkSuffix                   = ".dir"
)

// A directory is missing for a while when its disk is put back, which is just when its note is needed. So an empty file
// beside the note marks when the directory was first missed, and the note stays for this long after.
const (
	missedSuffix         = ".missed"
	keptWithoutDirectory = 24 * time.Hour
	// Beyond mostNotes, as on a machine that runs tests, it stays a minute, so that running replicas have room for theirs.
	mostNotes = 1000
)

// mostClockStep is how far the wall clock may be stepped between a note and its use. A machine that was restored, cloned
// or suspended has missed some time, so setting its clock moves the time at which it seems to have booted.
const mostClockStep = time.Second

// A boot is one run of a machine.
type boot struct {
	id [16]byte
	// began returns the wall clock less the time for which the machine has run, in nanoseconds.
	began func() int64
}

// A Pad implements replica.Notepad. It belongs to one goroutine, of the process that has locked the replica's directory.
type Pad struct {
	boot boot
	file *os.File // nil once a write has failed
}

// Open returns the pad of the replica in a directory. It fails if the machine has no safe place for one.
func Open(dataDir string) (*Pad, error) {
	dir, err := memoryDir()
	if err != nil {
		return nil, err
	}
	thisBoot, err := currentBoot()
	if err != nil {
		return nil, err
	}
	return open(dir, dataDir, thisBoot)
}

// Erase does to a stopped replica's note what a reboot would.
func Erase(dataDir string) error {
	pad, err := Open(dataDir)
	if err != nil {
		return nil //nolint:nilerr // the replica can't read one either
	}
	defer pad.Close()
	return pad.Write(nil)
}

func open(dir, dataDir string, thisBoot boot) (*Pad, error) {
	dataDir, err := filepath.Abs(dataDir)
	if err != nil {
		return nil, err
	}
	sweep(dir, time.Now())
	path := filepath.Join(dir, fmt.Sprintf("note-%.16x", sha256.Sum256([]byte(dataDir))))
	if err := os.Symlink(dataDir, path+linkSuffix); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return &Pad{boot: thisBoot, file: file}, nil
}

// sweep frees the memory of notes whose replicas' directories are long gone. What it can't remove does no harm.
func sweep(dir string, now time.Time) {
	links, _ := filepath.Glob(filepath.Join(dir, "note-*"+linkSuffix))
	for _, link := range links {
		note := strings.TrimSuffix(link, linkSuffix)
		if _, err := os.Stat(link); !errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(note + missedSuffix)
		} else if missed, err := os.Stat(note + missedSuffix); err != nil {
			_ = os.WriteFile(note+missedSuffix, nil, 0o600)
		} else if away := now.Sub(missed.ModTime()); away > keptWithoutDirectory || len(links) > mostNotes && away > time.Minute {
			_ = errors.Join(os.Remove(note), os.Remove(note+missedSuffix), os.Remove(link))
		}
	}
}

// Read returns nil unless the note is whole, and the machine has run without a break since it was written.
func (p *Pad) Read() []byte {
	if p.file == nil {
		return nil
	}
	return p.read(p.file.Name())
}

// DropOthers removes the notes of this machine's other directories that pass a test.
func (p *Pad) DropOthers(test func(note []byte) bool) (err error) {
	if p.file == nil {
		return nil
	}
	links, _ := filepath.Glob(filepath.Join(filepath.Dir(p.file.Name()), "note-*"+linkSuffix)) // the pattern is sound
	for _, link := range links {
		if path := strings.TrimSuffix(link, linkSuffix); path != p.file.Name() && test(p.read(path)) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func (p *Pad) read(path string) []byte {
	data, err := os.ReadFile(path)
	if err != nil || len(data) < noteAt {
		return nil
	}
	end := noteAt + int(binary.BigEndian.Uint32(data[sizeAt:]))
	if end > len(data) || crc32.ChecksumIEEE(data[formatAt:end]) != binary.BigEndian.Uint32(data) || data[formatAt] != format {
		return nil
	}
	step := time.Duration(p.boot.began() - int64(binary.BigEndian.Uint64(data[bootedAt:])))
	if !bytes.Equal(data[bootIDAt:bootedAt], p.boot.id[:]) || step.Abs() > mostClockStep {
		return nil
	}
	return data[noteAt:end]
}

// Write replaces the note. If it can't, it removes the file and keeps no more notes, and fails only if that does.
func (p *Pad) Write(note []byte) error {
	if p.file == nil {
		return nil
	}
	data := append(make([]byte, formatAt, noteAt+len(note)), format)
	data = append(data, p.boot.id[:]...)
	data = binary.BigEndian.AppendUint64(data, uint64(p.boot.began()))
	data = binary.BigEndian.AppendUint32(data, uint32(len(note)))
	data = append(data, note...)
	binary.BigEndian.PutUint32(data, crc32.ChecksumIEEE(data[formatAt:]))
	if _, err := p.file.WriteAt(data, 0); err == nil {
		return nil
	}
	defer p.Close()
	return os.RemoveAll(p.file.Name())
}

// Close leaves the note for the next process.
func (p *Pad) Close() {
	if p.file != nil {
		_ = p.file.Close() // memory has nothing to flush
		p.file = nil
	}
}
