package rules

import (
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/ingest/age"
)

// A digest is the sum of some rules' hashes, so their order doesn't count. It is a stored format.
type digest uint64

func (d *digest) add(r Rule) {
	seed := xxh3.HashStringSeed(r.Object, uint64(r.Relation)<<8|uint64(r.Value)) + uint64(r.Until)
	*d += digest(xxh3.HashStringSeed(r.Subject, seed))
}

func (d digest) String() string { return fmt.Sprintf("%016x", uint64(d)) }

func digestOf(rules []Rule) (d digest) {
	for _, r := range rules {
		d.add(r)
	}
	return d
}

// writtenAt returns when a file was last written. What is no regular file, such as a pipe, is of now.
func writtenAt(r io.Reader) time.Time {
	if file, ok := r.(fs.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return info.ModTime()
		}
	}
	return time.Now()
}

// Load describes the files that the set was read from. One without rows says nothing, and so has no age.
func (s *Set) Load(note Note, asOf time.Time, mode Mode) age.Load {
	load := age.Load{Digest: age.Digest(s.digest.String()), AsOf: asOf, Whole: mode == Drop}
	load.LacksEnd = slices.ContainsFunc(note.Last, func(t Tail) bool { return s.lacks(t, 1) })
	hadLineEnds := slices.ContainsFunc(note.Last, func(t Tail) bool { return t.Terminated })
	for _, end := range s.ends {
		if len(end.tail) > 0 || mode == Drop && s.Len() == 0 {
			load.Files = append(load.Files, age.File{
				Name: end.file, Modified: end.written, Digest: age.Digest(end.digest.String()), Damaged: end.damaged,
				Prefixes: end.prefixes, EndsMidRow: end.unterminated && hadLineEnds && len(end.prefixes) > 0,
			})
		}
	}
	return load
}

// WithStored returns the note of a source that has never synced under this release, with its stored rules
// as its last whole load. They stand in for the file that brought them, whose digest nobody kept.
func (n Note) WithStored(own []Rule) Note {
	if len(n.Whole) == 0 && len(own) > 0 {
		n.Whole = []age.Digest{age.Digest(digestOf(own).String())}
	}
	return n
}

// Repeats reports whether a file's rows ask only for what the store has, or has listed as held back.
// An empty name stands for all the files.
func (d *Diff) Repeats(file string) bool {
	isNews := func(s Step) bool {
		place, _, wanted := d.wanted.find(s.slot())
		if !wanted || d.wanted.rules[place].Source != "" || file != "" && d.wanted.from[place].File != file {
			return false
		}
		_, waiting := d.current.wish(s.Rule, d.source)
		return !waiting || !d.HoldsBack(s)
	}
	isNewClaim := func(s Step) bool { return !s.Restricts() && (!s.Remove || !s.Relayed) && isNews(s) }
	return !slices.ContainsFunc(d.Steps, isNews) && !slices.ContainsFunc(d.claims, isNewClaim)
}

// OnlyRemoves is Repeats for all the files, if their closings alone would leave each row applied or listed.
func (d *Diff) OnlyRemoves() bool {
	isUnlisted := func(s Step) bool {
		wish, _ := d.current.wish(s.Rule, d.source)
		member, _ := s.entering()
		isApplied := s.Remove && (member != "" || d.closes(s)) // the removal of a restriction is no closing
		return !isApplied && wish.Reason == 0
	}
	return d.Repeats("") && !slices.ContainsFunc(d.Steps, isUnlisted)
}
